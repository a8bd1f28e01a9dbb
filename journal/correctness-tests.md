# Independent tests after a0def54

Each tester ran the real programs as separate processes. The finds have their own [entries](README.md#bugs).

| Tester of | Code | Finds | What held |
|---|---|---|---|
| The core, with a checked record of requests | a0def54 | 701 to 708 | 40,554 checks through 21 faults at the 30 s tick; 27,959 checks beside a misbehaving operator; 54 of 54 changes of address |
| Clients and connectors | a0def54 | 721 to 736 | 9,614 answers through 130 faults; 277 of 277 prefilter updates |
| The operator's tools | a0def54 | 741 to 756 | 774 confirmed writes through 72 faults; 3,000 mutated requests to the publisher's socket; the package, with an emulated unit |
| Fixes of the client and of recovery | 652ffff | 761 to 765 | About 45,000 checks under the history checker; constant requests of 23 agents at the 30 s tick |
| Fixes of restores, tools and revocation | 22f563f | 781 to 785 | 18 restores under load; 6 rolling upgrades from a0def54. Of 18 returns of old disks, 6 stalled without loss. |
| Fixes of the list | b6797e7 and the parser fixes | 801 to 806 | 3,060 answers over 81 random steps matched a model; ten feeds upgraded from each of the earlier releases that it tried |
| Fixes of the extension | 8da6d4b | 821 to 825 | Not recorded |

No new tester has tried the fixes of 402, 403, 405 to 411, 507, 510 to 512, 515, 517, 518, 521 and 522, nor most fixes of the finds from 761 on.

## Leads

- Confirmed: a gzip cut between members, a mismatched feed state, bug 401 with other keys, the clock step, the read-only disk and odd Safe Browsing values. The navigation flood gave bug 734.
- Not reproduced: lost slots in a rolling restart (60,575 of 60,575 on time).
- Still open: at a round trip of 900 ms the checks at an agent's start are refused. A batch of checks that outlasts the freshness bound may return a stale result.
  A site outside its party's parent directory gets no forwarded revocation. Stored directories may show when a device was last online. One caller's lookup ends all local answers from a retired prefilter.
- Untested: the hourly rekey, an operator that forges protocol messages, and real systemd and SSH.

Once, three scenarios of the stores timed out in `publish` together, on a saturated machine that was also compiling. All three ended within 4 ms of each other, which suggests a stalled disk.
