# Bug 519: Four faults fired no alert, or a late one

**Found by.** An independent tester of the product's contracts with Prometheus; the late alert was known.

**Symptom.** No alert named a dead publisher beside another generation, damage that a store found at its start, or a dead mirror while updates were
small. An operator that listed other manifests was reported only after the version had expired.

**Cause.** Any scraped publisher counted as a successor, and joins on `node` mixed the generations. A counter's first sample is no increase. The
canary downloaded only when its own prefilter needed it. No rule compared the canary's version with the listed ones.

**Fix.** Targets have a `generation` label, the rules join on it, and a successor must have another name. `DamagedFiles` also fires for a young
process with a count above 0. `OperatorsDisagree` fires when the canary stays below what both operators listed two minutes earlier.
The canary fetches the pointer and the newest chunk list in each interval, and reports a fault if no source has current ones.

**Test.** Three cases in `deploy/prometheus/alerts_test.yml`, which failed before, and the scenarios `contracts/dead_publisher_fires_no_alert.py` and
`contracts/damaged_file_at_start_fires_no_alert.py`. `contracts/failing_mirror_fires_no_alert.py` covers the mirror.

**Cost.** Existing sites need `init configure` for the label, which starts new time series.
