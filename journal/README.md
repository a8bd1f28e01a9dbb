# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and the choice.

## Measurements

- [Baseline](baseline.md)
- [Performance runs of releases 0.1.0 and 0.2.0](performance-runs.md)
- [Scan kernel results](scan-results.md)
- [Running the full list on many machines](fleet-runs.md)
- [Loss and failing machines under 180,000 sessions](fault-runs.md)
- [The scaling results of releases 0.1.0 and 0.2.0](scaling-runs.md)
- [Ten million sessions](ten-million.md)

## Trade-offs

- [Erasure coding, replication or no redundancy; the choice of k, m and partitions](erasure-coding.md)
- [Batch size against wait](batch-size.md)
- [One or two frontends per client](frontends-per-client.md)
- [Two, four or eight records per row](records-per-row.md)

## Scan

- [The DPF: a half-tree with 1,024-row leaves](dpf-half-tree.md)
- [The scan on all cores](scan-all-cores.md)
- [Loop order, prefetching and threads](scan-memory.md)
- [Where the time goes on narrow rows](scan-narrow-rows.md)
- [Using the execution ports that GFNI leaves idle](scan-overlap.md)
- [One table for all versions](scan-overlays.md)
- [A second level of Strassen's algorithm](scan-outer-level.md)
- [Whole rows on all cores](scan-panels.md)
- [The innermost loop of each backend](scan-register-tiles.md)
- [Strassen's algorithm in the scan](scan-strassen.md)
- [Three key vectors, and the table as streams](scan-streams.md)

## Table and feeds

- [Merkle hash function](table-merkle-hash.md)
- [Cuckoo placement and updates](table-placement.md)
- [Prefilter encoding](prefilter-encoding.md)
- [A prefilter that names the sub-table](prefilter-located.md)
- [Feed import](feed-import.md)
- [Stating a feed's columns instead of guessing them](feed-tables.md)
- [Where the state of the feeds lives](feed-state.md)
- [One guard for the list, and one version for all waiting changes](list-guard.md)
- [URLs as Chromium reads them, and text that is not a URL](url-parsing.md)

## Links and the lookup path

- [CPU time and memory of link cryptography](link-cryptography.md)
- [Where a handshake travels](link-handshake.md)
- [How a lane chooses what to send](link-lane.md)
- [The UDP driver: batching, wake-ups and priorities](runtime-driver.md)
- [Clients keep their own schedule, and frontends place them](schedules.md)
- [Admission without agreement between frontends](admission.md)
- [An admitted client can slow only itself](client-isolation.md)
- [A group that responds but does not serve](failing-groups.md)
- [A slot that survives the network](located-slots.md)
- [The pool of whole-table workers](worker-pool.md)
- [The pool near its limit](pool-capacity.md)
- [Paced links](paced-links.md)
- [A fleet client's bytes](client-bytes.md)
- [Returning from an outage](outage-recovery.md)
- [What survives a change of network](link-identity.md)
- [A second transport](stream-transport.md)
- [The client's CPU time and memory](client-cpu.md)
- [Keeping demand away from the sending thread](client-queue.md)
- [Consulting the prefilter before the queue](prefilter-of-any-age.md)
- [A memory-mapped prefilter, and downloads in the library](client-state-directory.md)
- [Immutable prefilter files behind a signed pointer](prefilter-downloads.md)
- [A client without polling, on any system and network](client-portability.md)

## Versions

- [Agreement between two operators](versions-agreement.md)
- [Old disks, false reports and stolen keys](versions-recovery.md)
- [Freshness without trusting a disk](versions-freshness.md)
- [More versions, and fewer waits after a restart](versions-window.md)
- [Storing and moving the history](versions-history.md)
- [A worker's table through versions, restarts and bit flips](worker-table.md)

## Tools

- [Long inputs through each interface](browser-batches.md)
- [Safe Browsing callers, timeouts and threat types](safe-browsing-callers.md)
- [The protection state, silent operators and the mode without links](protection-state.md)
- [The extension's transport and its warning page](browser-extension.md)
- [Moving an agent to a second generation](operations-generations.md)
- [One site directory per party, and a manual that is its own test](operations-sites.md)
- [From a plan to a running deployment, and the rehearsal of the runbook](operations-deployment.md)
- [Sizing profile `small`, and pacing `check`](small-profile-sizing.md)
- [Planning a pool, and moving to it](pool-planning.md)
- [Renewal, revocation and root rotation](key-lifecycle.md)
- [When a node is safe to stop](rolling-restart.md)
- [One alert for each fault](alerts.md)
- [Removing a false positive](false-positive-removal.md)

## Checks

- [Independent check on separate machines](final-check.md), and [its results](final-check-results.md)
- [Independent check of the changes since 0.2.0](promise-check.md)
- [Design errors and the tests that exclude them](design-errors.md)
- [Checks that claimed more than they checked](check-exemptions.md)
- [Second reading of changed tests and limits](test-changes.md)
- [Load generator: sessions, time stamps and expected answers](load-generator.md)
- [Independent check of the promises, on one machine](load-independent-check.md)
- [Independent review of the code](review-findings.md)
- [Review of the structure, and a second reading of the dependencies](structure-review.md)
- [A manual of half the size, and its caveats as test cases](manual.md)
- [A walk-through as a new user](new-user-review.md)
- [Fuzzing the state machines](review-fuzzing.md)
- [The traffic audit: from packets to ticks](runtime-audit.md)
- [The deterministic simulator](simulator.md)
- [Overlapping the steps of CI](ci-phases.md)
