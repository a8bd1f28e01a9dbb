# Bug 861: after a restore, a late mirror exhausted the download budget

**Found by.** An independent tester of the embedded client.

**How it showed.** A mirror copied the restored files 10 s late. An agent then reported `budget_exhausted` beside a healthy mirror.

**Cause.** It fetched the lost history's snapshot, and discarded it as older than its own prefilter.

**Fix.** A client with a prefilter fetches no snapshot from a pointer that leads only to an older one, or that a restore separates from the served version.

**Test.** The scenario `lagging_mirror_exhausts_budget`.

**Cost.** None.
