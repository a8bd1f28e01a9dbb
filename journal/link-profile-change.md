# A change of the link profile

**Problem.** The tick, the stripe count and `max_depth` fix the size and time of every client message, and were constant for a deployment's life. An upgraded `fleet` could not get
stripes, and a list could double only once. A second set of workers, or a new file in every browser, is what [one deployment](one-deployment.md) set out to end.
[The protocol](../docs/protocol.md#link-profiles) has the result, and [the runbook](../docs/operations.md#change-the-link-profile) the steps.

## Options

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the signed profiles are | `link-profiles.toml` at the nodes, and a lane object for clients | In `trust.toml`, as [planned](formats-0.3.0.md): every comparison of trust files would need an exception, and a client's first request would show the age of its file. That field and `LinkProfile`'s own signature are gone |
| Which group serves which | Two numbers in the topology, announced in a frame of each response | In the directory: each step would need the offline root, and a client needs several ticks to fetch one, so that it could not stop before its group does |
| Profiles of one frontend | One for the life of the process. A drained group restarts | Both at once would need no drain. But phases, leases, rate limits and worker links all depend on the tick, so it doubles the frontend's state. **Not built** |
| A deployment with one group | The group drains in place, and its clients wait without slots | A temporary second group needs keys, ports and two drains |
| When a drained group switches | When the operator states it | A timer in the frontend: its workers would need the same timer |
| Two stripe counts | `stripe_count = 5`, reached and left by replacing the table | Adding stripes to a table in place saves two downloads, and needs a second kind of patch. The price is up to 3.5 times the memory of whole records, by calculation |
| A client's first slot afterwards | At a random phase of the new tick | At once: after a doubled tick all clients would lie in half of the phases, whose batches have a quarter of spare room |
| Weights | One percentage. A client whose groups are all full takes the other profile | New weights for each group that moves: each needs the offline root |
| The size limit | A node checks a *peer's* file against its own profiles | Inside the verification of every manifest, as before: a client in the first profile, and `export`, would refuse every deeper table |
| Queued checks | Their timeout counts from their start, and has two ticks and two deadlines more during a move | A fixed extension for each move, which an operator could repeat without end |

## The slots of a move

[An independent check](independent-check-load.md#findings) had 78 to 88% of the *due* slots on time in the ticks of a drain. A client heard of the drain 2.4 s after its slot, waited for its next tick, joined instead of sending a slot,
and then drew a phase. That skips over half a slot in each move, and with four groups 44% of the clients move in each drain, since either operator's group counts.

| Option | Result |
|---|---|
| The move without a join, as when a machine leaves | It takes three ticks or more, which every drain would have to last, and cannot change the tick |
| The first slot when it is due, and the second at a random phase | After a longer tick, the first slots arrive faster than the new group's batches allow |
| **Join as soon as the slot is answered** | Built. A join takes about 2 s, and the client had 27 s of idle time. It keeps its phase if the tick stays, and draws one as before if it changes |

The time of the join follows from the responses alone, which are the same for real slots and dummies. A first version decided at each exchange with the queue, which a review showed to leak:
a held lock repeats the exchange, which could then find a withheld slot expired. In a change of the tick, a client's first slot is on average a third of a tick early, and at most a response and a join late.

| Slots on time, as a share of the due ones | Before | After |
|---|---|---|
| Simulator, 60 clients, four groups, 30 s to 20 s, 180 s | 363 of 433 | 465 of 452 |
| The same, to 40 s | | 346 of 314 |
| `load_check`, 1,530 sessions, four groups, 30 s to 20 s and twice the capacity: each of the five ticks | 78 to 88% in the drain | 99.9, 107.4, 104.3, 104.9 and 104.0% |

The real run had a Zen 4, build profile `dev`, 100,000 records, and the leader killed while the table was staged. No slot failed, and none of 3,731 checks was refused. Since early slots could hide missing ones in a sum,
`change_of_the_tick_leaves_no_due_slot_unsent` also bounds every gap of every client.
A second run, with a worker, a frontend and a store killed during the drain, had 50 to 99.7%. Its generator was up to 3.6 s late on an overloaded host, and its misses coincide with that, so it says nothing about the product.
Its repetition had 99.7, 107.3, 105.1, 105.4 and 102.3%, with 14 of 9,766 slots lost and the generator up to 0.3 s late. Three of 8,644 checks were refused with `service_full`, none of them of a harmless link.
The three groups that serve during a drain had 96% of their leases taken, which was the first guess. It was not examined, and [another cause](#refusals-in-a-drain) is possible.

**One group still skips slots.** Its last client hears of the drain after a tick and a deadline, and only then can the group restart, when the first clients' slots are already overdue. Clients without another group wait for their next tick as before.
At a tick of 5 s, a response and a join fill the tick: a second checker had 97.2% of the due slots with two groups.

## What failed

- **Diffs of a striped table dropped the whole records,** which no worker needed until now. With both layouts, a worker could then get no version but the newest, and lookups stopped after the freshness bound.
  The first run of real processes passed, since no version arrived at that step. The simulator found it.
- **Stores first refused to vote for a layout that lacked a profile's stripes.** A resize that was staged just before they reloaded then stopped all publication for ever (seed 334). They now check only the depth,
  and the publisher refuses a resize while a store has other profiles.
- **A restored backup has the stripes of its time.** The first version after a restore now takes those of the profiles.
- **A client joined again as soon as it heard of the drain,** which ends its responses. With a tick between 250 ms and the deadline that lost the slots in flight (seeds 164 and 171). It also sent slots to a restarted
  frontend that had not heard its workers (188).
- **In profile `small`, 11 of 416 checks timed out** while its only group moved, as their timeout is 3 s. That led to the longer timeout, and to probes that detect the restart at once.
- **The publisher's limit on an upload** came from the profile at its start, so it refused a large update after the depth had grown.

## Measurements

Zen 5, build profile `dev`, on loopback beside other load. `scenarios/lookups/profile_change_under_load.py`: 500 clients, 100 checks a second, a version every 15 s, one group, and the tick from 6 s to 5 s.

| Run | Slots on time | Refused or wrong | Wait for a listed URL, median and maximum |
|---|---|---|---|
| Stripes from 1 to 4, capacity from 20,000 to 40,000, a worker killed or the publisher killed | 5,396 of 5,396; 5,452 of 5,452 | 0 of 6,471 in each | 5.7 and 17.8 s; 5.5 and 17.9 s |
| 999,000 records, capacity from 1M to 2M, one stripe, a worker killed; 125 s on 8 vCPUs (`--records=1000000 --stripes=1 --duration-ms=125000`) | 11,717 of 11,717 | 0 of 12,427 | 5.1 and 16.4 s |

`load` counts no slot as due while its clients are in several profiles. With one group, each client misses about one slot, which shows in the waits.

Of the 2,500 new seeds from 21,000,000, the simulator ran the 332 that change the profile. They had 81 restores, and 85 of them also resize. One failed, and is [repaired](#later-repairs).

## Tests that changed

| Test | Change |
|---|---|
| `manifest_whose_table_exceeds_the_link_profile_is_refused` | Calls `check_table_size`, where the limit now is. The values are the same |
| `link_profile_needs_the_publishers_root_and_the_deployments_fixed_values` | Replaced by `link_profiles_need_...`, with its three cases and five more |
| The simulator's request checker | Exempts the gaps of a client from when it lacks a group of its profile until it has one. Sizes are still checked. These requests raised the exempt share to 4.8%, so they have their own count and bound, and the 2% hold for all others |
| Its response and server checkers | Expect the profile of each frontend process and group |
| Its queue checker | Allows the longest timeout that the client has had |
| One seed in five that is not intercepted | Also changes the profile, beside its faults, restores and resizes |

## Later repairs

**A drain that nobody ends.** With one group, a killed `resize`, or a runbook that stopped halfway, left the clients without slots for ever, although the draining frontends still answered. A client that finds no other group
now waits two ticks and two deadlines, which is the extra time that its checks have, and then treats the draining groups as serving until a listing changes. New links do the same, and draw the previous profile.
A signal handler in `resize` would not have covered a kill or a person. The price is the slots of one request when such a group restarts at last.

**Seed 21002082** lost three slots. The first guess, a client that enters a restarting group, was wrong: the client had been served there for 3.5 s. A restarted frontend lets tickets from before its start displace the leases that it has granted since,
so that its clients keep theirs. Another session presented one for the client's lease, the client got a new lease, and the answers to its request came back for the old one. After a change of the profile
the group's clients are others, so the ticket's key now includes the profile's serial.

**Seed 60000653** sent a handshake reply beside the responses of an admitted client. The client had left a frontend and returned, and a request of its first session arrived 3 s late. The frontend took that session for the successor
of the one in use, and closed the latter. It now compares the times of their handshakes, and closes the earlier one. Sequence numbers would not do, since a load generator restarts them under one route.

**A profile of a stolen root** [lasted until the links restarted](review-repairs-0.3.0.md). After each new statement of the publisher, a client in a later profile now fetches the profiles again, and draws anew if they lack its values.
Restarting the links would have been simpler, but every ordinary rotation would then make all clients join at once. The fetch yields to versions, so operators that still offer the retired root's file stop nothing.

**A malicious operator** now meets a change in one of five of its seeds, and has one more attack there: false listings of serials and draining groups.

## Refusals in a drain

An independent check changed the tick from 30 s to 36 s, with two groups of 3,545 leases and 3,008 clients. 27 slots were lost, 30 clients had no lease for up to 100 s, and 13 checks got `service_full`. Its repetition had none of that.

1. The load generator stalled for 0.4 s at the end of the first drain. A client skips a tick that is 250 ms late, and those that had just moved had no batch yet.
2. One tick later, near the end of the second drain, each frontend of the draining group found no batch for 27 requests. An address may place twice its *current* leases in a tick. The drain had removed four fifths of the generator's,
   so its new sessions got one slot of each batch. A session without a batch loses its lease at its first miss.
3. At its next tick such a client drew the new profile. It then counted the old group's refusal against the new profile's only group, took the service to be full, and backed off for one to two ticks.

The record shows the stall, the counters and the times. The mechanism is from the code and the simulator, which refuses no client without the pause, or with an address for each client.

The third step is repaired: a refusal counts only if the client may still use that group. `refusal_by_a_draining_group_does_not_count_as_a_full_service` fails without that. No run of real processes has the repair.

## Open

- A draining group can [refuse](#refusals-in-a-drain) clients of an address that had many leases. Each loses a slot, and moves a tick later.
- With one group, checks that need a slot wait about two ticks longer. Once only one operator has restarted that group, they are refused until the other has too.
- The second replacement of the table waits five ticks after the first, and so do publications.
- Lanes between servers keep their size, so a table with both layouts takes longer to reach the workers than `plan` assumed.
- With stripes and a tick below the deadline, a long detail can time out under frequent versions, long after the change (seed 588, which [now passes](review-repairs-0.3.0.md#open)).
- `plan`, and a worker's warning about its speed, read the first profile from `spec.toml`.
