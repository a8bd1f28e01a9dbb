# An independent check of the release

The checker wrote none of the code under test. [experiments/release_check](../experiments/release_check/README.md) repeats the check on any commit with one command, and imports no product code.
It starts from what [the previous check](independent-check-load.md#not-checked) left out.
**On b6011df7, none of 302,699 checks had a wrong, mixed, stale or regressing answer, no version was lost, and no test of the traffic showed a leak.**
The command still exits with 1, for [three promises about time](#what-was-missed).

## Promises

They come from the threat model, the manual, and the requirements for the service, for failover and for resizes.

| Promise | How the record shows it |
|---|---|
| exact | Each answer and each verified decision equals the model of its version, which the stores' exports confirm. Every update changes two entries of one URL, and all four stripes of a 200-byte detail |
| monotonic | No client returns to an older version, not even across a restore |
| fresh | Neither an answer nor its `valid_ms` ends later than the bound after the first sign of a successor |
| durable | All six stores export every version whole, with the confirmed changes, the allowlist and the leader's feed. The standbys hold an old copy of that feed |
| results | Each check gets one result within the documented timeout |
| client traffic | In the capture, each request of an agent is followed by the fourth next one after one tick, with the same size. No response is larger or more frequent. Phases with a documented join are exempt |
| server traffic | Each link has one size, no surplus and no silence of a second while its sender runs. Phases that change machines or the link profile are exempt |
| streams | With UDP blocked, lookups continue, and the TCP segments have one size and the requests' schedule |
| activity hidden | A Kolmogorov-Smirnov test of the intervals between requests, for four busy against four idle agents |
| lookups hidden | In the slots that operator b's frontends have decrypted, no key repeats, and no bit differs between busy and idle agents. No log has a checked URL |
| on time | Each phase's share of the *due* slots: 99.9%, or as stated below |
| service | In those phases no harmless link is refused. A new client starts without the leader, and a new entry is `suspected` without operator b |
| versions | An update is saved within 30 s, in every phase that promises it |
| fair | In overload every session is served, and the counts vary no more than by chance |
| runbook, recovery, no crash | The manual's blocks succeed, all nodes become ready by themselves, and no process exits |

`plant.py` plants 20 faults in a clean record, such as a mixed detail, a stale answer, a lost version, a missing or larger datagram, a marked key bit, and slots that were never sent.

## Method

Each scenario is a deployment in profile `fleet` that the blocks of docs/operations.md create: three zones, three publishers, three machines and two groups per operator, four stripes, 15,000 records, and a loopback address per host.
Most have a tick of 5 s, a freshness bound of 60 s, an update every 20 s, and 600 sessions on a plan for 700. The scenarios `real-*` have the 30 s tick, the bound of 10 minutes and 3,000 sessions.
The lanes are narrower than planned, a power loss is `SIGKILL`, and the scan is the limit only in `overload`, whose workers a patch slows to 300 slots/s.

| Scenario | Faults |
|---|---|
| `failover`, `real-failover` | The leader's zone dies, and a group. At 5 s also a paused leader, and a store that restarts beside a dead one |
| `cuts` | The operators' link is cut during a version, disks stall, workers hear no store, and all frontends of b die |
| `network` | A round trip of 70 ms, then 1% loss (99.8% required), a dead machine too (98%), 10% loss with reordering, and a round trip of 1.2 s |
| `streams` | The agents' UDP is blocked, two machines die, and all frontends restart |
| `machines` | The runbook adds two machines and a group, removes one, replaces one, and restarts all |
| `overload` | 4,000 sessions lose one of two groups, and then the workers have three quarters of the needed speed (50% required) |
| `disks`, `restore` | Old or empty disks of each party, and the death of all nodes. A rollback of every disk without a declaration, and then `init restore` |
| `resize`, `tick`, `tick-kills`, `real-tick` | Six resizes with 18 kills at random times, and changes of the tick, one of them with six kills (99% required) |
| `random` | Four minutes of overlapping kills, pauses, one-way cuts, stalls and disk losses |
| `bad-shares`, `bad-listings`, `real-freeze` | b's frontends flip or replay shares, forge, renumber or freeze their listing, and corrupt manifests and prefilter updates |
| `bad-workers`, `bad-stores` | One or all of b's workers corrupt answers. Its stores falsify reports, sign receipts for forged versions and corrupt every object, while nodes of all parties refill from empty disks |

**What failed.** The kernel has no netem, so a relay on NFQUEUE delays the packets. As a thread of the script it stalled, and one run had 92% on time at 1% loss; it is now a process that reports its stalls.
Eight deployments on four CPUs starved the clients for up to 60 s, since the nodes have real-time priority, and those runs were discarded. Workers that slept for each answer, at 25 slots/s, served 1.3% of the slots.
One vector of keys for each stripe probably outlasts the deadline at that speed, so the scenario now has faster workers and more sessions.

## Findings before b6011df7

These runs used 52e50f8b, a0423427, a9b1065d and 7eb7682a, on four CPUs of a Zen 4 with a load average of 60 to 370, of which the hypervisor withheld up to 70%. None had a wrong, stale or regressing answer, a lost version or a leak.
In seven of them, stalls of the generator of 0.4 to 8 s cost more slots than a phase allows.
After a stall of 0.3 s within a send, a worker's late packet and those of two current ticks left within 30 ms. The verifier called that a surplus, and now allows two ticks' worth instead of 1.6.

| Severity | Finding | State |
|---|---|---|
| Medium | After 43 s of corrupt slices, a worker stayed `catching_up` for minutes although its stores were correct again, in two runs of two. Each invalid object had doubled the turn of the lane's next source, and one source then kept it | Fixed in eeb781d0, after which it took 22 s |
| Low | One operator's false `lost_number` made `publish` state a rollback as a fact, and advise a restore | Fixed in bfcbaed8 |
| Low | A change of the tick from 5 s to 6 s had **97.2%** of the due slots on time, and 98.2% with kills. A response and a join fill so short a tick. Without free leases in the other group it had 71% | A limit, which docs/operations.md states. `tick` still requires 99%, and `tick-kills` now has a tick of 15 s |
| Low | A publisher that starts on an empty, stalled disk sends nothing until the disk responds. It logs its start only then | A limit, which docs/versions.md states. The verifier counts from that log line |

`load` hid slots that were due but never sent, because `on_time_share` divides by the ended slots and `missed_slots` rounds each session's ticks down.
Its summary now has `due_slots`, the sessions' time divided by their tick, and `due_on_time_share`. No limit uses them, since the sessions' phases move them in a short run. No existing test changed its assertions.

## Results on b6011df7

All 19 scenarios ran at once on 26 CPUs of a Zen 4, in 12 minutes after the builds, with seed 431739. The hypervisor withheld 13% in the second minute and 2% in the fifth, and a seed campaign ran at idle priority.
A second run with seed 2 repeated `network`, `streams`, `random`, `real-tick` and `tick-kills`. It does not replace the first. `plant.py` found 20 of 20 faults in the record of `bad-shares`.

| Promise | First run | Second run |
|---|---|---|
| exact, monotonic | 245,714 checks hold | 56,985 hold |
| fresh | Holds. A frozen listing was used for 595 of 600 s, and 57 of 60 s | Holds |
| durable | 1,752 exports hold | 480 hold |
| results | **9** of 143,768 were late | **3** of 32,012 |
| client traffic, server traffic | 57,612 and 13.5 million packets hold. Servers skipped 30 ticks | 13,844 and 3.2 million hold |
| streams | Sizes and requests hold. **24** intervals between responses deviate | **6** deviate |
| activity hidden, lookups hidden | Hold | Hold |
| on time | 80 of 85 phases hold | 18 of 20 |
| service, versions, runbook, recovery, no crash | Hold | Hold |
| fair | Holds | |

| Fault | Measured |
|---|---|
| The leader's zone, at the 30 s tick | A version after 7.0 s, and all 12,000 slots on time from the second tick |
| One of two groups, at the 30 s tick | All 9,000 slots on time from the third tick. The scenario had 525 checks refused with `no_response` |
| The same with every lease taken, at 5 s | 91.7% on time, with the generator up to 0.5 s late. Each of 400 observed sessions got 11 to 17 answers in 17 ticks |
| Then workers with 75% of the needed speed | 68.2% on time. Each session got 10 to 20 answers in 25 ticks, with a deviation of 1.6, where chance gives 2.3 |
| Machines added, removed, replaced and restarted | No slot missed |
| Six resizes with 18 kills | No slot missed |
| One worker corrupts all or a tenth of its answers | No slot missed from the third tick |
| Lying stores and corrupt objects | No slot missed from the third tick. The erased worker was ready 30 s after the attack |
| An undeclared rollback, and `init restore` | Refusals once the version had expired, and no slot missed from the fourth tick after all nodes were ready |
| Random faults | 92.4 and 92.0% on time, and full recovery |
| A round trip of 300 ms with 10% loss; one of 1.2 s | 84.0 and 83.5% on time; none on time, but over 99% verified late |
| UDP is blocked | Two agents had each answered over streams after 26 s, and 29 s after a restart of all frontends |

**From 1M to 2M records, and from 30 s to 20 s.** [load_check](../experiments/load_check/README.md) ran this beside the others, with 1,530 sessions, four groups of 800 leases, and the leader killed while a version was staged.
The command took 150 s and needed no repetition. Of 9,688 slots, 9,681 were on time, where 9,290 were due, and the five ticks had 99.9 to 106.1%. None of 9,205 checks was wrong or refused, and 14 exports were whole.
The kills of a store and a worker fell just after the command. Moving clients send early, so a share above 100% can hide a skipped slot, here and in `real-tick`.

### What was missed

| Severity | Finding | Cause |
|---|---|---|
| Medium | **`service_full` in a drain is not a lack of leases.** Each group had room for all clients. When the last old group of `real-tick` restarted, 30 of 3,008 clients had no lease for 55 to 95 s, 27 slots were lost, and 13 checks were refused. The second `tick-kills` had 19 such refusals, and the two other runs none. No harmless link was refused, and the phases kept their 99% | [Found, and in part repaired](link-profile-change.md#refusals-in-a-drain), after b6011df7 |
| Low | 12 checks of the long detail were refused up to 2.3 s after the doubled timeout of 100 s | Open. Probably the expiry is noticed only with the tick's next exchange |
| Low | `tick` had 97.6% instead of 99% | The known issue of short ticks |
| Low | With 1% loss and one of three machines dead, **97.8 and 97.0%** were on time, where the scenario requires 98% | Half of the clients then have one frontend at a, so a slot needs five datagrams without a spare, two of them within the operator. That gives about 97.5%. The README's 99.4% does not carry over to so small a pool |
| Unknown | With 1% loss alone, **96.5%** and 99.85% were on time. `streams` had **97.4%** and 99.8%, and once 99.5% with two dead machines. Its responses came up to 0.5 s late, for busy and idle agents alike | Nearly all of these slots were `late`. The relay stalled 12 times for up to 0.4 s in each first run, and once or twice in the second, in the seconds of those misses, except for the 99.5%. So these runs **do not show 99.9%** over a delayed network |

## The repetition on 735059e8

That commit has the release's code, which differs from b6011df7 by one condition in the client. The same scripts ran once, with seed 3 and without `real-freeze`.
**None of 222,290 checks had a wrong, stale or regressing answer, all 1,704 exports were whole, and the tests of hidden activity and lookups held. Its timing was much worse, and five promises were reported as broken.**

| Promise | Result |
|---|---|
| on time | 12 of 84 phases missed their share, with 51 to 99.5%. In all but one the generator was 0.4 to 2.3 s late. The scenarios with the 30 s tick held |
| client traffic | Three agents, two busy and one idle, sent at the pace of a join in `network` and `random`. Their logs show that UDP went unanswered and that they added streams, a documented exception that the verifier does not expect there |
| streams | Intervals deviate for busy and idle agents, and one agent's requests too. A few segments have other sizes, probably those of a new connection |
| fair | The deviation was 3.6 answers, where chance gives 2.4. Every session was served |
| results | Seven refusals of the long detail came late, as before |

Stalls of the host are the likely cause of the first four, but steal time was not recorded, and the run was not repeated. It therefore confirms the promises about answers and data, and not those about time.

## Not checked

Real machines, lists above 2M records, a power loss that drops unsynced writes, key rotation, cells, erasure-coded profiles, and a malicious publisher or mirror.
The timing test sees a change of the intervals' spread by a few milliseconds, but not a constant delay. The test of the keys sees a gross mistake, and is no cryptanalysis.
