# Bug 3541: profiles `reference` and `small` use more CPU time than `384b76a`

**Found by.** The [comparison of releases](gains-0.3.0.md#the-other-profiles), which measured 14 to 15% more.

**Cause.** About half of the samples in the links of stores and frontends are in context switches and wake-ups. The nodes woke for nearly every datagram, although they act only at their ticks.

**Fix.** Received datagrams wait for up to half a tick in a coded worker, and for an eighth in a frontend or store.

**Test.** `experiments/compare_releases.py OLD NEW --profiles small reference`. Speed targets have no test in CI.
