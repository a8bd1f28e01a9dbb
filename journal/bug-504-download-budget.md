# Bug 504: The download budget turned protection off for days

**Found by.** Independent testers of the client, of the stores and of the product's contracts with HTTP; the mirror without ranges was a known limit.

**Symptom.** A client was `off` with `budget_exhausted` beside a healthy mirror: at the third start on a nearly full disk, after two interruptions at
a mirror with chunked 206 responses, after one version signed with a wrong clock, and after a mirror without ranges had failed twice.

**Cause.** Four causes.
- A verified snapshot stayed charged although the disk had not kept it.
- A 206 without `Content-Length` was taken for a compressed one and discarded.
- A snapshot's manifest was verified only after the download, and the same snapshot was chosen again.
- That a source ignores ranges was remembered for all sources, so the healthy one needed budget for the whole file.

**Fix.** The stored budget omits verified snapshots. A 206 is accepted if its `Content-Range` names the file's size. The manifest is verified first,
and a rejected snapshot gives way to an earlier one and its deltas. Range support is kept for each source, and a source that has not failed may
overdraw by a sixteenth of a snapshot to finish one.
One case remains by design: if the only mirror has no ranges and has wasted two snapshots, the client waits for the refill. It can learn that this
mirror has recovered only by another whole download, so any shorter wait gives up the bound on bytes.

**Test.** `verified_snapshots_that_the_disk_did_not_keep_leave_the_budget_of_the_next_start`,
`download_resumes_at_a_mirror_whose_partial_responses_are_chunked`, `snapshot_that_was_signed_with_a_wrong_clock_is_not_downloaded` and
`mirror_without_ranges_cannot_use_the_budget_that_another_needs_to_finish_the_snapshot`, which all failed before; the scenarios
`client/full_disk_exhausts_budget.py` and `contracts/chunked_range_is_not_resumed.py`.

**Cost.** A client whose disk keeps no snapshot downloads one at every start, like one without a state directory. The stored format is unchanged.
