# Independent tests after a0def54

Each tester ran the real programs as separate processes. The finds have their own [entries](README.md).

| Tester of | Code | Finds | What held |
|---|---|---|---|
| The core, with a checked record of requests | a0def54 | 701 to 708 | 40,554 checks through 21 faults at the 30 s tick; 27,959 checks beside a misbehaving operator; 54 of 54 changes of address |
| Clients and connectors | a0def54 | 721 to 736 | 9,614 answers through 130 faults; 277 of 277 prefilter updates |
| The operator's tools | a0def54 | 741 to 756 | 774 confirmed writes through 72 faults; 3,000 mutated requests to the publisher's socket; the package, with an emulated unit |
| Fixes of the client and of recovery | 652ffff | 761 to 765 | About 45,000 checks under the history checker; constant requests of 23 agents at the 30 s tick |
| Fixes of restores, tools and revocation | 22f563f | 781 to 785 | 18 restores under load; 6 rolling upgrades from a0def54. Of 18 returns of old disks, 6 stalled without loss. |
| Fixes of the list | b6797e7 and the parser fixes | 801 to 806 | 3,060 answers over 81 random steps matched a model; ten feeds upgraded from each of the earlier releases that it tried |
| Fixes of the extension | 8da6d4b | 821 to 825 | Not recorded |
| The core, with a checked record of requests | 918f9d9 | 841 to 851 | No wrong or stale answer in about 369,000 checks, 271,286 of them through 73 faults at the 30 s tick; 72 of 72 rounds of store faults. One run in `small` had 43 violations of the timing rules, some at idle and busy agents at once, and was not repeated. |
| Clients and connectors | 918f9d9 | 861 to 871 | About 5,800 answers under faults; 19,294 mutated URLs; client state of 302496a and a0def54 |
| The operator's and the publisher's tools | 918f9d9 | 881 to 893 | 61 random operations under 46 faults matched a model; an upgrade from a0def54; 388 variants of the sample feeds, of which none was misread |
| Fixes of the extension | 4572787 | 941 to 947 | About 20 further ways to start a download; 10 kinds of false match |
| Fixes of restores and keys | 7a89537 | 961 to 964 | 3 partial upgrades from a0def54 |
| Fixes of the client | 7a89537 | 981 to 984 | 1,599 results through 24 moves between generations. Two runs of the history checker, with 50,596 checks and 148 faults, failed on timeouts of accepted checks (AVA7), and one on FRE5, which was not investigated. |
| Fixes of the list | 77993e1 | 1001 to 1007 | 62 random commands gave the same list in both generations; 43 confirmed changes through 12 faults |
| The core, with a checked record of requests | bcedb48 | 1021, 1022 | No wrong or stale answer in 385,813 checks at the 30 s tick; 1,942 confirmed versions through 208 rounds of faults. Four timing violations fell within an overload of the tester's CPUs, and two of the datagram count match drops of the capture. Two runs in `small` broke AVA1, PRI3 and PRI11, at least one on saturated CPUs, and were not repeated. |
| Clients and connectors | bcedb48 | 1041 to 1047 | 635 checks under random versions and moves; 64 double starts of publishers; 14 further pages. An overloaded run had 157 timeouts in 1,334 checks, which were not analyzed. |
| The operator's tools | bcedb48 | 1061 to 1069 | 694 random commands on two generations through 97 faults; an upgrade from a0def54 with restores and a move |
| Fixes of 1004 to 1007 and 1021 | 7cf7db7 | 1081 to 1085 | 18 random restores; 11 first starts under kills; 159 feed files and nine feeds' state, as with a0def54 |
| Fixes of 1045 to 1085 | e22bbf1 | 1101 to 1108 | A move between generations with rotation, revocation and retirement. Of 13 first starts under kills, 4 waited for a dead store. It only read the fixes of 1061 to 1065 and 1083. |
| Fixes of the extension | cd4c4c3 | 1121 to 1124 | 8 further downloads of listed pages, and 4 innocent ones |
| Fixes of 1101 to 1105 | 008352b | 1141 to 1146 | Every procedure of the keys, most of them repeated or interrupted |
| The core, with a checked record of requests | 865e882 | 1200, 1201 | No wrong or stale answer in about 530,000 checks, of which 301,000 at the 30 s tick broke no rule. `small` held on idle CPUs. Timeouts of accepted checks at a 1 s tick spanned several versions (bug 843). Two runs broke timing rules during up to 55% steal time; the one that was repeated then held. |
| The operator's tools, and the fixes of 1061 to 1146 | 865e882 | 1220 to 1225 | 4,423 lookups through a rolling upgrade from a0def54; four restores; 136 confirmed changes to two generations through 23 faults; 3,600 malformed requests |
| Clients and connectors | 865e882 | 1240 to 1244 | 311 sequences of faults on eight agents; 8,132 checks through the C ABI; eight proxy modes |
| Fixes of the list | c5ddd89 | 1400 to 1406 | 45 random commands gave the same list in both generations |
| Fixes of 1068, 1144, 1200, 1201, 1222 and 1244 | c5ddd89 | 1420 to 1424 | 74 random sequences of rotations, signatures and revocations signed no stolen key |
| Fixes of 889, 1022, 1108 and 785 | c5ddd89 | 1440 to 1443 | 129 cold starts with faults; 65 restores with returning disks; upgrades from a0def54 and 0.2.0 |
| Fixes of the extension | c5ddd89 | 1460 to 1464 | 15 kinds of listed download were deleted, and ten unlisted ones stayed |
| Fixes of the client, with a checked record of requests | bd2c9ea | 1480 to 1482 | All 35 rules in 126,936 checks at the 30 s tick; 835 changes of network. At a 1 s tick, accepted checks timed out in 2 of 4 runs with stalls, and in the one run before those fixes. |
| Fixes of 1400 to 1443 | b7383e3 | 1500 to 1505 | Four further cold starts without a mirror; 31,527 checks through 26 faults and restores. It only read the fixes of 1421, 1423 and 1441. |
| Fixes of 1342 and 1460 to 1504 | b77e469 | 1520 to 1527 | 12 agents beside retired frontends. It only read the fixes of 1500, 1503 and 1504, and did not test that of 1480. |
| The core, with a checked record of requests | b996226 | 1600 | No wrong, stale or lost answer in over 500,000 checks, with restores, a rolling upgrade from a0def54 and clocks an hour apart; about 225 episodes of store faults. Timing rules failed under overload. Two recoveries timed out on saturated CPUs, and were not repeated. |
| Clients and connectors, and the fixes of 866, 1240, 1243, 1480 and 1520 to 1524 | b996226 | 1620 to 1627 | 1,580 checks under faults; 32 catch-ups across jumps. It only read the fixes of 867 and 1360. |
| The operator's tools, and the fixes of 1421, 1441, 1500 and 1504 | b996226 | 1640 to 1647 | 503 random steps with 71 faults matched a model. It only read the fixes of 1423 and 1503. |
| Fixes of 307, 1624, 1640 and 1645 | d125670 | 1800 to 1803 | 200 random operations gave the same lists as b996226; 400,000 entries with deep paths. It only read the fixes of 1505 and 1641. |
| Fixes of 1523, 1525 and 1642 to 1647 | d125670 | 1820 to 1826 | 110 exports under faults |
| Fixes of 409, 1242 and 1627 | 3808d54 | 1840 to 1845 | About 203,000 concurrent checks |
| Fixes of the extension | f70a54b | 1860 to 1864 | No innocent file was deleted in 9 cases. It only read the fixes of 1620 to 1622 and 1625. |
| Fixes of 104, 117, 1300, 1442, 1443 and 1600, with a checked record of requests | 9a3eb3d | 1880 to 1884 | Every rule in 191,449 checks at the 30 s tick; 92 episodes of store faults |
| Fixes of 1800, 1803, 1821 to 1825 and 1840, for 20 minutes | dafbb20 | 1900 to 1905 | Every procedure of the keys. It only read the fixes of 1802, 1820 and 1826. |
| Fixes of 1860 to 1863, for 20 minutes | de3a977 | 1920 to 1924 | No false warning in 7 cases. It only read the fixes of 1620 to 1622, 1625 and 1864. |
| The fix of 1881, for 20 minutes | d9fab14 | None | 843 answers in 25 rounds of faults |
| The core, with a checked record of requests | e987cbe | 2000 to 2002 | No wrong or stale answer in about 209,000 checks at the 30 s tick; 400 rounds of store faults. Ten further runs failed like bug 2001, and seven timed out on a slow disk. Rolling restarts had 14 to 26 timeouts of accepted checks, which were not traced. `small` broke timing rules at a load average of 250 to 600. |
| Clients and connectors, and the fixes of 1620, 1621 and 1625 | e987cbe | 2020 to 2027 | 20,863 checks through 20 cold starts; client state of 0.2.0 and a0def54 |
| The operator's tools, and the fixes of 1505, 1641, 1802, 1820, 1826 and 1900 to 1905 | e987cbe | 2040 to 2046 | 119 random restores lost no data; 543 random changes left both generations equal; two upgrades from a0def54 |
| Fixes of 1803, 1901, 1904, 2000 and 2041 | d1cce07 | 2200 to 2206 | Nine second seeds; 25 combinations of old, empty and stopped nodes. It only read the change of the median. |
| Fixes of 1801, 2040, 2043, 2120, 2121 and 2140 to 2143, for 20 minutes | cee15c6 | 2220 to 2224 | 88 sample files, as with a0def54. It only read the fixes of 2121 and 2140. |
| Fixes of 1627, 2020, 2022, 2023 and 2026, for 25 minutes | cee15c6 | 2240 to 2242 | 24 agents beside four faults of a mirror; 22 forms of a request |
| Fixes of the extension, for 20 minutes | ef60556 | 2260 to 2266 | 12 innocent windows got no warning. It only read the fixes of 1923 and 1924. |
| Fixes of 2045, 2046 and 2200 to 2205 | c0131e4 | 2300 to 2306 | Three moves after an upgrade from a0def54; nine first seeds |
| A checked record of requests, and the fixes of 2001, 2002, 2221, 2223, 2224, 2240, 2280 and 2303 | a9b12a0 | 2340 to 2343 | Every rule in 293,062 checks at the 30 s tick, through faults, a rolling restart and two restores. In 188,133 checks at short ticks, 43 accepted ones timed out at overloaded agents, as in bug 843. The checker found 34 of 36 planted faults under their own rule, and missed "the previous version". The fixes of 2001 and 2002 got no targeted test. |

The fixes of 2027, 2263 and 2341 have had no new tester. The fixes of 406 to 409, 510 to 512, 515, 761 and 763 were read by a new tester, but got no targeted test.

## Leads

- Confirmed: a gzip cut between members, a mismatched feed state, bug 401 with other keys, the clock step, the read-only disk and odd Safe Browsing values. The navigation flood gave bug 734, and other leads bugs 901 to 905, 921, 922, 2000, 2023, 2046, 2100, 2120, 2121 and 2140 to 2143.
- Not reproduced: lost slots in a rolling restart (60,575 of 60,575 on time), until bug 2002; `too_many_lookups` after cold starts beside a current mirror, at a 5 s tick.
- Consecutive numbers reach a multiple of 65,536 after 227 days without a cold start. With that period patched to 256, simulated stores and a publisher passed it with a dead store, an empty disk and restarts. No test has clients there.
- At a round trip of 900 ms the checks at an agent's start are refused, after the documented 2.8 s. One caller's lookup ends all local answers from a retired prefilter, which is the cost of bug 202.
- Only read: concurrent `init push --seed` reports a running node;
  a restore in which one operator saves the jump and the other adopts a survivor's history; a restart of the extension's service worker relates all tabs.
- Seen by testers of b996226 and later: 26 of 27,632 late ticks on a stream in `small`;
  six stores from before a jump that the backup includes wait beside an intact publisher;
  a simulated pool lost 18 of 8,389 slots when workers paused at the shortest reply timeout.
- Only read there: since the fix of bug 104, every restore from a first seed file falls under bug 785.
- From testers of e987cbe and later, not tried: a restore of a backup from before an export may end the forwarding; an unseeded `g2` of a0def54 may fail every change after the upgrade;
  `--without-forwarding` skips the rule that an export seeds once; a revocation may skip a replaced key whose recorded address is old; missed keys that have expired count towards the statement's limit;
  Safe Browsing ignores a request's `Content-Encoding`, and one contrived gzip body lost its first URL; a client's socket may stay IPv4-only after a later directory;
  `status` ignores a frontend's clients that have joined within the last deadline.
- Not tried: systemd may create `/var/lib/blindlist/g1` as root; prefilter ranges before a jump never merge;
  a stream once sent three 50 ms ticks together; "Save page" may report another size than its file has; the Safe Browsing endpoint once closed a connection on saturated CPUs.
- Untested: an operator that forges protocol messages, and real systemd and SSH.

Once, three scenarios of the stores timed out in `publish` together, on a saturated machine that was also compiling. All three ended within 4 ms of each other, which suggests a stalled disk.
The traffic audit once missed its faults in the same way, beside four builds: no version was saved for 49 s. CI now flushes its build output before the real-time checks.
A scenario also failed because `faketime` found the semaphore of another PID namespace, so each now has its own `/dev/shm`.

`join_storm` failed once, while other builds and tests ran on the machine: 86.5% of the joining clients were on time after 120 s, where it requires 98%. Its limits are unchanged.
`shared_lookups_delay_requests` once reached its harness's timeout of 290 s: it analyzed its capture beside the running nodes, which have real-time priority. It now stops them first, and 16 concurrent runs took 63 to 68 s, where 10 had taken 138 to 173 s. Its measurement and limit are unchanged.
The extension's tests hung once at `replaces a suspected page that it cannot pause`. [Bug 1341](bug-1341-extension-suite-hangs.md) has the probable cause.
In one run beside other builds, at a load average of up to 120 on 32 CPUs, `.ci/checks/downloads` got its result before the prefilter had loaded, and `clients_start_during_outage` had late slots, with 87% on time.
Each then passed three times, the second on CPUs of its own and with the same figures as 865e882.
`download_in_new_tab_has_no_warning` once failed in its harness, which removed a file that the extension had just deleted. That scenario now only lists the files.
`every_slot_is_on_time_while_all_nodes_of_an_operator_restart` once missed 161 of 3,379 slots, all within 20 s in which the load generator's own links were up to 979 ms late. Steal time is suspected, but was not recorded. Its limits are unchanged.
`late_survivor_stops_restore --publisher` once left its publisher without a status, and `new_links_abandon_prefilter_version` passed where it should fail. They took two and four times their usual time, while the `operations` tests ran on the same CPUs.
They then gave their expected results in 5 of 5 and 2 of 2 runs, unchanged. The publisher's log was not kept, so a real race is not excluded.

## The testers' original scripts

The 130 scripts that showed the bugs of a0def54 ran unchanged on a debug build of a9b12a0: seven at a time, on 16 CPUs. 127 held.
Three of those first lacked `numpy`, and then held. The others are `response_size_after_restart`, `known_13_dead_store_beside_standby` and `cancel_ignored_after_move`, as below.
The controls of the first 103 ran on 0b9fd41, four at a time on six CPUs; the others were not run. Two failed in their harness and held when repeated: `faketime` found an existing semaphore, and `download_kept_after_second_check` got no warning within 20 s, for an unknown reason.
An earlier run on 008352b, nine at a time on 20 shared CPUs, had these five failures:

| Script | Result |
|---|---|
| `response_size_after_restart`, `known_13_dead_store_beside_standby` | The open bugs 409 and 508 |
| `reordered_requests_are_dropped` | 55 of 2,402 slots lost, where it allows 2%, and 198 refused. Its copy passes in CI, on CPUs of its own. |
| `cancel_ignored_after_move` | Its harness failed: it detects the move in a way that the fix of bug 765 has changed. Its copy passes. |
| `stream_responses_burst` | Its harness failed on a stream that was opened during the run. Its copy now handles that. |

## New simulator seeds

| Seeds | Code | Failures |
|---|---|---|
| 10,000 from 10,000,000 | 918f9d9 | One of bug 608, and three of bug 609 |
| 7,000 from 11,000,000 | 32b96ed with the fix of 609 | Two of bug 610 |
| 8,000 from 13,000,000 | 3261d0c | One of bug 612 |
| 6,000 from 17,000,000 | b996226 | None |
| 2,000 from 22,000,000 | cf5b174, before a rebase | None |

## The hourly rekey

200 clients of b996226 ran for 75 minutes in `fleet` at the 30 s tick, on two CPUs: 17,785 checks, none wrong or refused. No slot was missed between minutes 40 and 65.
215 of 29,558 slots were missed at other times, when other clusters shared those CPUs and the load generator was up to 1 s late.
That is the delay of the rolling restart above, which suggests that real-time threads starved the generator there, rather than steal time.

## Two cores

`cargo test --workspace` passed all 1,088 tests of b996226 on two CPUs, in 51 minutes.
