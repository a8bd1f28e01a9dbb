# Bug 3510: a worker keeps the memory of large updates

**Found by.** The run at full size (F2), and an independent test, serving 6.

**How it showed.** Three large updates took a worker from 5.9 to 18.2 GB, and twenty minutes later one still had 9.7 GB. At 1M records it kept 1.82 times its idle size.

**Cause.** Each version had an overlay of its whole difference, and nothing limited their sum. glibc raises its threshold for `mmap` after the first large buffer, so freed overlays and patches stayed in its arenas.

**Fix.** Versions [share the overlays of their steps](worker-versions.md), within a limit, and workers fix that threshold as stores do.

**Cost.** The seventh update of 2% within the follow time waits, with the versions behind it.

**Test.** `base_follows_the_median_client_and_frees_the_steps_behind_it`, `overlays_beyond_their_limit_*`, and for the allocator `experiments/role_memory.py`, which is too large for CI.
