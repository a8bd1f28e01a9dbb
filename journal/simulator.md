# The deterministic simulator

**Problem.** Six promises must hold under combinations of faults that a test on real processes meets rarely and cannot
repeat.

## Decisions

- **Production nodes with real cryptography**, not models. A profile of a seed is flat: Ed25519 22%, scan 14%, AES-GCM
  12%, memory copies and allocation 12%, X25519 5%, the simulator and its checkers 5%. Stubs would gain at most half and
  would need switches in production code. A release build is 11% faster than the dev profile. The goal of 0.3 s a seed
  was missed: a seed is about 66 simulated seconds and 45,000 link ticks, and costs 1.1 s on a loaded machine. The
  smallest table still has 2 MB, which every worker must download through its lanes.
- **Separate random streams** for the network, each host's jobs and the workload. An idle and a busy run of one seed
  then have identical traces, so privacy of timing is an equality and needs no statistics. It catches a 20 µs shift.
- **A proxy with the frontend's keys** plays the curious or malicious operator. The alternative, a second listener fed
  with the same random stream to derive the same session keys, would depend on the order of `fork` calls.
- **The ledger reads the stores' disks and checks each version against the submitted updates.** Trusting the
  publisher's replies would leave a version unknown whenever the publisher dies first.
- **Freshness is checked per operator too.** The first checker looked only at answers. A client takes the lower of two
  validities, so that hid any fault of one operator: a code review found one (a witness with an old disk) that 2,000
  seeds had not.
- **Planted bugs** wrap a disk, generator or clock where that suffices (6), and otherwise replace text in a temporary
  copy of the source (11). All 17 are caught. Two of the source bugs show that a trap's scenario reaches its trap.

## Bugs found in the product

All but one were losses of availability. No seed has produced a wrong answer, a lost version or a leak.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| 2x overload scenario | 77 of 240 slots gave an answer | Each caller's queue share had a floor of 30 lookups, so two callers queued for the whole timeout, and slots went to checks that then expired | Only an idle caller may exceed its share; the scenario now requires over 192 of 240 |
| 1 seed in 2,000, tolerated | `no_fresh_version` with one faulty worker | A worker that is heard but receives nothing made each version wait for the whole rollout timeout, by when it had expired or retired | The wait ends when a successor exists, and is at most a quarter of the bound |
| 9 seeds in 2,000 | No version was ever saved again | A publisher with one corrupt old delta reported no snapshot, so stores did not ask it for its staged delta; a corrupt staged file was never rewritten | A staged delta is always requested, and is rewritten from memory |
| Up to 6 seeds in 2,000 | Every slot lost, also after the attack | A replayed status gave two clients one ticket, and each request displaced the other's session | A displaced session cannot use that ticket again |
| 1 seed in about 4,000, malicious | A client never saw a new version again | A status that acknowledged a future request stayed the newest | Such a status is ignored |
| 1 seed in 100,050 | A store stayed behind for over 90 s | A failed write is repeated after 8 times its duration, and that included a 12 s pause | The delay is at most 20 s |
| Seed 300,549, of 1,500 further ones | **A validity 8.7 s beyond the bound** at one operator; no stale answer was seen | All its stores restarted while all three of the other operator came back with old disks. They learned the successor again, counted from then, and passed that validity on | A store that recovers through the other operator alone vouches only for its newest version. That also hit rolling restarts, where the other operator often answers first, so a store now waits 2 s for its own peers. The fix was incomplete: see [versions-recovery.md](versions-recovery.md) |
| 3 seeds in 100,050 | A corrupt snapshot stayed on the disk for ever | The loader reported it, but the history did not need it, so nothing replaced it | It is removed at start |
| Seeds 26127, 41508 and 72373 of 100,000 | Up to a third of a client's slots lost without any fault | Its requests arrived at a batch boundary, and the deadline let none skip a batch, so jitter moved the session back and forth. After each move to the earlier batch, the request in flight was not yet due in one response and past its timeout in the next | A decoded share leaves in the last response before its timeout, even if that is early. The scripted test lost 34 slots before and loses none |
| Seed 75849 of 100,000 | A frontend could not decrypt a client's requests until the lease ended | A flood's altered copy of a probe started a new session. Its response travelled inside the old one, and the client took it for the rekey response | A rekey response must carry the session's connection ID |

The 1% loss scenario also failed at first, and passed once the reply backlog drained, a fault that `replay` had found
a few minutes earlier.

## Failures that were the simulator's

- The flood set the hello flag on ciphertext, so the frontend's reply depended on the keys and the idle run differed.
- The flood's copy of a datagram could overtake the original. That is an attack on the path, and it rightly suspends
  replies until the address is validated. The flood now replays only datagrams of earlier steps.
- The reply to a forged hello goes to an admitted client's address. It belongs to no link, and is allowed during floods.
- The same file was corrupted on all three stores of an operator, which notice that only in their daily scrub.
- 1+m coding needs a datagram of more than 1,400 bytes. The workers refused to start, with that reason.
- The per-operator freshness check first exempted an operator for one bound after it lost two disks. With three old
  disks it learns the forgotten version later and counts from then, which is a documented limit. The exemption now covers
  exactly the versions that were superseded before the loss.
- Refusals were forbidden 0.1 s after an overload had ended, while the queue was still full (1 seed in 10,000). The
  final phase now starts one check timeout after the overload.
- Restarted clients filled a group's six leases, were refused admission, and rightly stopped sending (2 seeds in 10,000).
  The traffic checker now observes full groups, where it had assumed that six leases always suffice.
- A flood replayed a datagram that a partition had dropped, which prolonged the session of a client's previous process.
  The new process had the same address, so two links looked like one (1 seed in 100,050).
- A snapshot was corrupted before its certificate had arrived, so the next start did not know the file (1 seed in
  100,050). Such a file is unused, and the start after that removes it; a run now restarts corrupt stores twice.
- The worker with wrong answers queued every key that it received, so two delayed batches overfilled its tick and tripped an
  assertion (seed 1,003,389). It now drops the excess.
- The response checker took a ticket that a client presented twice as proof of its lease (seeds 52,434 and 93,937). A replayed
  status had given two clients one ticket. The displaced client, whose copy the frontend ignores, held an offered lease, and
  lost that too when the other client presented a replayed ticket for it. The checker now records the tickets that may have
  displaced a link. While the client presents one of them, another client's new ticket may end the link; a renewal may not. A first attempt
  treated such a ticket as certainly ignored, which is wrong for a client that was only joining when the ticket appeared.
- The response checker ignored forged copies of a pending session's datagrams (seed 12,067). A flood delivered counter 11 from
  the forged address before counter 8 came from the client, so the session opened with its replies stopped, as
  [links.md](../docs/protocol.md#links) specifies. The checker now follows the newest datagram from the handshake on.

## Runs

| Seeds | Failed | Notes |
|---|---|---|
| 0 to 1,999 | 67 | First run: three bugs of the product, the rest the simulator's |
| 0 to 1,999 | 0 | After the fixes |
| 0 to 9,999 | 3 | All three were the checkers' |
| 10,000 to 27,999 | 0 | 92 to 211 s per 2,000 seeds on 28 shared vCPUs. The oldest answer was at 98.5% of the bound |
| 100,000 to 200,049 | 6 | On 47 machines. Two bugs of the product, two of the simulator |
| 300,000 to 301,499 | 1 | The validity beyond the bound, in the table above |
| 300,000 to 302,999 | 0 | After that fix |
| 1,000,000 to 1,003,999 | 1 | The simulated worker with wrong answers, above |
| 1,100,000 to 1,102,999 | 0 | With the [recovery rules](versions-recovery.md), and a third of the deployments without a standby publisher |
| 1,300,000 to 1,303,499 | 0 | With the publisher's full disk and the returning client's link fixed |

That campaign was a release build, so it ran without debug assertions and overflow checks:

| Seeds 1,000,000 to 1,099,999, at commit `cae6e35` | |
|---|---|
| Wrong answers; leaks | 0; 0 |
| Failed seeds | 3, each with all three stores of an operator restored to old disks. Two were [errors of the simulator](#a-certificate-that-outlives-three-disks), and pass with its corrections. **Seed 1083404 is a stale answer**: the other operator was malicious too, which is a [limit](../docs/versions.md) |
| Simulated time; faults; saved versions | 1,875 hours; 3,020,395; 622,764 |
| Answers checked; refusals | 7,544,876; 6,387,865, none in the 28,599 tolerated schedules |
| Link ticks sent, exempt ones included | 4.5 billion |
| Seeds compared with idle clients; slots with tested keys | 12,710; 13.6 million |

## A certificate that outlives three disks

Seed 1050125 failed in a run of 100,000 on `cae6e35`: "version 4 is saved, but durable at 0 stores of operator a".
Two stores of A had signed their receipts. All three were then restored to old disks and recovered from each other, and B, whose
datagrams were being dropped, completed the certificate from those receipts 2.7 s later. B cannot know of the loss, so no rule
prevents this; it is the loss of all of A's disks, one message earlier. A fetched the version from B.

The checkers were wrong. They excused a store only until it had caught up, and an operator's validities only for versions that
both had confirmed before the loss. Both now also excuse a version that this operator had confirmed before it lost two disks. It must
still export that version at the end of the run, and every answer is still checked.

## Three old disks that agree

Two more seeds of that run restored all three stores of an operator to old disks. They then recover from each other, and report that
they have caught up until they hear of the newer version.

- **Seed 1078603** did so at B and, 12 s later, at A, before B had fetched version 2 again. Every store's copy was gone, and the number was
  used twice. The schedule is meant to lose data at one operator only, but it took B to be repaired once B had caught up. It now waits until the
  disk has the version that it had before. No checker changed.

Seeds 300,000 to 305,999 then passed. **Two of the seeds 400,000 to 402,999 fail**, and their causes are not confirmed.
In 401548 a client without a session wakes from a pause and sends to both members without the stagger; the checker may have ended its join too early.
In 401675 a URL that the status's prefilter lists was not `suspected`, and was answered from version 1; the status may name the next prefilter before checks use it.
- **Seed 1083404** did so at A while B inflated its validities. A client used version 1 for 15.03 s of a 15 s bound. Neither operator then
  knew and told the truth, which was a documented limit. Waiting for B does not help against a B that hides
  the version, and waiting for the publisher would let its outage stop lookups. The violation was real, and led to the [vouching rule](versions-freshness.md).
  These three seeds are now scripted in `tests/simulation/backups.rs`, and the exemptions above are gone.

## A truncated probe, and a retry at the join pace

- **Seed 500922** differed between its busy and idle runs. The flood had truncated a sealed probe, so the listener read ciphertext as a hello
  and echoed part of it. The comparison leaves ciphertext out, and here it had come back as a cleartext header. The flood now overwrites it.
- **Seed 12348** joined for longer than the join timeout. The first retry had the join pace, got a session, and started a second join.
  The backoff now starts with that retry.
- **Seed 39758** kept backing off with a session, which had opened between the start of a tick and its send. The send now ends the backoff too.

The range 0 to 99,999 had 8 failures at `2376563`, one (39758) at `3cc1512`, and none at `7321fed`.

## Release 0.2.0

| Seeds 0 to 99,999, profile `checked` | |
|---|---|
| Failed seeds | 0 |
| Simulated time; faults; saved versions | 1,641 hours; 3,013,352; 594,049 |
| Answers checked; refusals | 7,707,487; 4,560,354, none in the 28,567 tolerated schedules |
| Ticks checked (and exempt): servers; requests; responses | 3,572M (33M); 53.3M (0.6M); 96.6M (1.6M) |
| Seeds with located slots; with a pool; compared with idle clients | 37,648; 38,781; 12,474 |

## Seeds with many and misbehaving clients

With two correct clients, the seeds missed four of seven bugs that a review planted.

| Bug | Why it was missed | What catches it, and the first seed |
|---|---|---|
| A dead worker's keys are never repeated | A check repeats a lost slot, so none was refused | A schedule in which every slot must be on time; 43 |
| Keys go to workers without the version | The same, and no worker was cut off from its stores alone | That schedule; 43 |
| Version tags are ignored | No operator listed another manifest under a saved number | That attack; 60 |
| A provisional result is missing or wrong | They were skipped | Their checker; 2 to 11 |

The seeds with one slot per tick found at once that a check with three lookups never ended if its client changed version every second tick (seed 152).
A client now keeps a version for four slots. Seed 66 found a deferred move of the responses that lost a slot, and seed 2112 that a frontend ignored
the slots that overtook the header of a session's first request.
Seed 51349 found a validity 2 ms past a freshness bound of 200 s: a store counted the bound on its own slow clock. At 15 s that error was below one step of the simulator.
A store now subtracts the same 0.4% as a frontend and a client.

Seeds 5298, 5393 and 6424 had the causes of 1961, 60167 and 2112. For 60167 the provisional checker now exempts each expression whose absence may be cached, not only a whole URL.

Seed 50720 lost one request's slots. A pool's worker holds two tables, and the publisher kept five client ticks between two replacements, counted from the save of the first.
But clients learn of that table only after its transfer to the workers (2.2 s) and, if a worker is cut off from its stores, the rollout timeout (5 s), so the second replacement dropped the table that they still named.
The first guess was that only the simulator's long rollout timeout allows this. The transfer alone may take a quarter of the freshness bound, 150 s in `fleet`, so a list of medium size had the same fault.

| Option | |
|---|---|
| The publisher adds both bounds | It knows neither operator's settings, so every second replacement would wait over 300 s, also in `small` |
| A store waits while frontends report the old table in use | One client could hold back updates for the whole freshness bound |
| A store counts the rollout timeout and the five ticks from the moment that its workers can serve the first table | Chosen. A restart forgets that moment, so the publisher's wait stays as the least one |

Seed 200618 never recovered, and the simulator was wrong: the operator's proxy dropped the first request of every session while it made its own handshake, also after the last fault.
A client that has had no status for a lease timeout gives each new session one request. The proxy now delays that request instead. No checker changed.

## Seeds with many clients

| Seeds 0 to 1,299 | |
|---|---|
| Failed seeds | 0 |
| Simulated time; faults; saved versions | 24 hours; 34,520; 8,051 |
| Answers; provisional results; refusals | 225,140; 93,376; 63,584 |
| Ticks checked (and exempt): servers; requests; responses | 49,977,018 (394,420); 1,376,619 (50,835); 1,963,022 (63,706) |
| Seeds with a 30 s tick; hundreds of clients; misbehaving sessions | 26; 39; 225 |

| Part | Behaviour |
|---|---|
| Deployment | A table of 4,000 or 12,000 records; paired or located slots; 1+1 to 3+1 and 2+2 coding, or a pool of 1 to 7 workers; 1 or 2 row ranges, cells and groups; datagrams of 1,200 to 16,000 bytes; with or without a prefilter and a standby publisher |
| Clients | One or two at a tick of 250 ms or 1 s, with a freshness bound of 15 or 20 s. One seed in 16 has the links of `fleet` at a tick of 3, 4 or 30 s, and half of those 200 to 300 clients |
| Misbehaving sessions | In one seed of six, up to 240 admitted sessions from one address move or send in every batch, crowd a few batches, claim the highest priority, open ever new sessions, present old tickets or send random requests |
| Updates | About every 5 s, or 25 s at the 30 s tick. Some force a reseed. With located slots they add records that share a row, or a row and a prefix, with checked ones |
| Network | Delay, loss, duplication and reordering per datagram; one-way and two-way partitions |
| Clocks | A random origin, which a power loss resets; drift up to 500 ppm; wall-clock steps up to 3 days |
| Disks | Only `sync_file` makes contents durable and only `sync_directory` makes names durable. A power loss keeps an arbitrary part of the rest |
| Jobs | Each ends after a seeded delay, plus a cost if the test sets one. A crash drops queued jobs, or interrupts one at a chosen disk operation |

| Schedule | Share | Faults |
|---|---|---|
| Tolerated | 25% | At most `m` workers per partition or pool, one frontend per group and one store per operator, and the publisher. A frontend may also be cut off from workers |
| Single worker | 11% | One worker of each operator is dead, paused, empty or cut off from the stores |
| Unrestricted | 25% | Any host, role or operator |
| Replication | 25% | Stores and publishers only, about one fault a second |
| Malicious | 14% | Attacks by one operator among other faults |

| Promise | Check | Planted bugs that it catches |
|---|---|---|
| P1 Privacy | One seed in eight runs again with idle clients: every send time, size and cleartext header must be identical, and where links are decrypted, every field outside the keys. No root seed repeats. No bit of one operator's keys or of their full evaluations correlates with a bit of the row or with being real. Dummies use both sub-tables alike | repeated seed; key bit that follows the row or the sub-table; send time, stagger or priority that depends on demand; dummies that prefer a sub-table |
| P2 Exact answers | Each answer equals the contents of the version that it names, and each version is its parent with one submitted update. A URL is `suspected` at once if the client's prefilter has it, and never without a match; a first match is exact | missing or wrong provisional result; skipped verification; one row for a prefix in both sub-tables; location from an older prefilter or version |
| P3 Durability | When a version is saved, it is durable at two stores of each operator. A reported version holds its update. At the end, each operator can export every version from its durable state, and no number has two versions | skipped file sync; skipped directory sync |
| P4 Freshness | No answer, and no validity that a frontend lists, reaches beyond the bound from the moment that four stores had signed the successor. Both operators have listed the manifest of each answer | ignored lease or version tag; longer of the two leases; receipt that starts no expiry; vouching from the disk; clock that stops in suspend |
| P5 Constant traffic | Every link of the topology has one shape and one send per tick, within 30 µs on server links. A forged address receives no more bytes than it sent | extra datagram under demand; silence towards a dead peer; response when another client leaves; extra datagram for repeated keys |
| P6 Overload | Each check gets exactly one result within its timeout, and queues stay within their bound | unbounded queue; check that never expires |
| Liveness | No refusal in a tolerated schedule, and no late slot if only a single worker fails. After any schedule, every node serves again within 90 s or eight ticks, an update is saved, and checks are answered | lease that needs every store; keys that are never repeated, or go to a worker without the version |
