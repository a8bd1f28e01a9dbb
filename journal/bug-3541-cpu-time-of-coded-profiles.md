# Bug 3541: profiles `reference` and `small` use more CPU time than `384b76a`

**Found by.** The [comparison of releases](gains-0.3.0.md#the-other-profiles), which measured 14 to 15% more.

**Result.** `reference` now uses 0.89 times the CPU time of `384b76a`, and `small` 0.92 times. The waits and the links' bytes did not change.

## Where the time went

`experiments/compare_releases.py OLD NEW --profiles small reference` on an otherwise idle Zen 3 with 32 vCPUs. The figures are vCPUs. `384b76a` has the median of three runs, and each other column **one run** between them.
"Before" and the first run of `384b76a` had 0.25 vCPUs of steal time in `reference`, and the others at most 0.04.

| `reference`, 20,480 slots/s | `384b76a` | Before | After | After, without send threads |
|---|---|---|---|---|
| Workers' scans | 10.51 | 11.59 | 10.07 | 10.48 |
| Workers' link and send threads | 4.37 | 4.20 + 1.39 | 2.19 + 1.05 | 3.04 |
| Frontends' link and send threads | 3.35 | 3.34 + 0.90 | 2.34 + 0.49 | 2.57 |
| Stores' link threads | 0.46 | 0.57 | 0.33 | 0.34 |
| All | 18.78 (18.52 to 19.49) | 22.16 | **16.64** | 16.62 |
| All of `small`, 1,280 slots/s | 1.58 (1.57 to 1.60) | 1.64 | **1.45** | 1.53 |

Alternating runs on 6 vCPUs of a busy Zen 5 agree:

| All servers' vCPUs | `384b76a` | After |
|---|---|---|
| `reference`, 4 clients | 4.11; 4.45; 4.32 | 2.90; 3.51; 2.44 |
| `reference`, 2 clients and datagrams of 1,400 bytes | 3.08; 2.65; 2.57 | 2.35; 2.29; 2.43 |
| `small`, 4 clients | 0.82; 0.80; 0.83 | 0.69; 0.69; 0.49 |

**Cause.** The guess was that the links had grown. They carry at most 5% more bytes, and AES is under 5% of the samples of a store or frontend.
Context switches and wake-ups are a third or more of them, and the rest runs on cold caches. The nodes woke for nearly every datagram, although they act only at their ticks.
Two changes since `384b76a` made each wake-up dearer. Send threads add one for every large batch, which is two thirds of the growth in `reference`. And a store does more in each of its timeouts, such as the search for conflicts.

**Fix.** The driver could already let frequent datagrams wait in their socket. The nodes now ask for longer intervals, and each role's gain is its row above.

| Role | Before | Now | In `reference` |
|---|---|---|---|
| Coded worker | A fiftieth of the batch tick | Half | 12.5 ms |
| Frontend of a coded cell | A fiftieth | An eighth, as in a pool | 3.1 ms |
| Store, in every profile | 0.5 ms | An eighth of the control tick | 12.5 ms |

A tick first drains the sockets, so it sees the same datagrams as before. The intervals need the receive buffer of 4 MB that the package's `60-blindlist.conf` permits.

## Options that were left

- **No send threads at low rates.** Turning them off saved nothing in total once the receivers slept longer, as the last column shows.
- **A whole tick for a coded worker** would save one of its two wake-ups in a tick. The tick would then have to drain all keys within the driver's 0.5 ms, or they would wait for another.
- **Fewer offsets for a store's links,** or less work at each. The stores are now 2% of `reference` and 7% of `small`.

**Test.** The command above. Speed targets have no test in CI. Of these changes only the store's affects profile `fleet`, where its gain was not measured.

**Cost.** A coded worker counts a key's timeout from up to half a tick later, so it may scan a key that is then late.
