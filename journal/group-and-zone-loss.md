# The loss of a group, a zone or an operator's frontends

All runs were on a Zen 5 virtual machine beside other load, with development builds.

## Both frontends of a group die

At commit 384b76a their clients missed every slot for 110 to 120 s. With 85% of the leases taken and a third of the groups dead, 22% of all clients got no slot until the
machines returned, and a group that returned stayed empty. No recovery may change the count, sizes or times of a client's datagrams, so only their destination is free.

### Moving

| Option | Result |
|---|---|
| Join at the pace of 250 ms | Not built: more datagrams because another process failed |
| A standby session with a second group | Not built: it would serve the second tick, for half as much traffic again |
| One request tries another group after the first missed tick, and no longer after the second | Chosen. Tick 1 is lost, tick 2 carries the hello, and tick 3 the slot. The displaced session is kept, so a tick without a network costs no lease |

**What failed.** Halving the timeout itself, so that a 5 s tick gains as much as a 30 s one, also made clients give up a member that only its partner answers for: 9 slots failed in an existing test.
A request is now *overdue* after one deadline, which starts only the trial.

A client that had been refused by a full group tried the dead one next, and then a random one, which could be the full one again. It now continues in turn.
If a third of the groups are dead, a third of the trials find a dead group, and each costs one more tick. Groups of one frontend still move a tick later.

### Leases

| Option | Result |
|---|---|
| `plan` leaves leases for a lost group | Does not help a deployment that is 85% full, and links are padded for every lease |
| Every group always admits twice its leases | Too many clients would then degrade those that are admitted, with no fault at all |
| A ticket of another group, or a flag, admits a client beyond the limit | Anybody can present those, and a client that wakes during the outage has no ticket |
| The stores report how many groups they hear, and the others share the missing leases | Chosen. It needs no change of the client protocol, and no client can trigger it |

The limit is twice a group's leases, since a frontend's thread is planned for 60% of a CPU. So with more than half of the groups dead, or half of them near full load, clients are still refused or late.
A group that the stores hear but the clients cannot reach gives up no leases. Erasure-coded cells share none, since their links cannot drop a slot.

The links to the workers keep their size, and already dropped slots by priority. With one of two groups dead at 85%, and links with the usual spare room, the simulated clients got 77% of their slots on
average, and the worst of 1,020 got 60% of 84. **Wrong guess:** that the priorities would keep every client within 15 points of the mean. Clients in a crowded batch lose more.

A client that moves reaches the second member a tick later. While the group offered only as many indices as its limit, a new client could take the same index there, and 2 of 102 clients then lost
ticks. A group that shares leases now offers from all its indices.

### Filling again

The frontends could tell surplus clients to leave, but that needs a field in every status and the other groups' counts. Instead a client remembers the group that its links drew first, and tries it with one of its
two requests, at intervals that grow with the absence. It moves only after a status that admits it and lists its version, so it loses no slot. In a tick with a trial only one member has the slot, which costs about 3% of such slots at 1% loss.

### Results

| 7,650 real sessions, 3 groups, 85% of the leases, 30 s tick, one run each | Ticks 1 and 2 | Tick 3 | Ticks 4 to 12 |
|---|---|---|---|
| Slots on time, with a lost slot counted a tick late | 68%, 67% | 76% | 100% |
| The same, with a lost slot counted in its own tick | 68%, 52% | 97.4% | 100% |

A slot counted as lost only at the next tick, so the series showed the losses of tick 2 in tick 3. A slot to an operator without a serving frontend is now given up after one and a half deadlines.
The 200 slots that remain in tick 3 were probably sent at the end of tick 2. No answer was wrong. A third run, beside other tests on the same CPUs, had only 96% on time before the fault, and was discarded.
At a 4 s tick the group had 95% of its leases again 33 s after its return.

## Bug 842

New links to a group that had lost its stores got no answer if the client already had a newer version.

| Option | Result |
|---|---|
| All clients of a group that lags behind the other operator try another | Not built. Every table rebuild would cause a handshake and a second lease for each client, and so could one operator at the other |
| A frontend without stores grants no lease | It would refuse every new client while all stores are down |
| The same, once its workers have got a version since | Chosen. All new clients are refused alike, so no device is marked ([bug 847](bug-847-withheld-version-marks-device.md)) |

That left a whole cell that has lost the stores, whose frontends cannot know of a newer version. The other operator lists it, though. **New links whose group has lagged behind the other operator since their start
try up to four other groups,** with the second request of the tick, and move only to one that lists a newer version. The objections to the first option do not apply:

- Links that have once been level make no trial, so a table rebuild costs handshakes only for the clients that join during it.
- An invented version moves nobody, because no group lists it. It costs four trials for each new link.
- The rule reads only the listings, and not the version that the device has kept, so it marks no device.

If the groups of both operators lag alike, the client still waits: to leave would show that it knows more than they list, which is bug 847. `client_leaves_a_cell_that_lacks_its_version` is the former
`known_issue_842_*`. `new_links_that_lack_the_clients_version_carry_only_dummies_and_are_degraded` now cuts the client off from the other cell, which would otherwise end the state that it checks.

## Zones

A pool in three zones at 85% load had 70 to 76% on time after the loss of one. `plan --zones` makes one zone's workers the spares, which also sizes the links to the others. Leases and frontends need no reserve, because each
group keeps a member, and a member serves all of its group's clients anyway. For the same reason `plan` no longer charges the frontends of the spare machines to the remaining ones.

`init` refuses two stores or a whole group in a zone, and more than half of the publishers. For a pool, "at most `parity_shards` in a zone" would refuse the 31st machine of a planned 30, although it adds capacity.
So a zone may also hold its equal share.

In the simulator, with six workers of which the remaining four are 85% busy, at least 99.9% of the slots are on time from the second tick. The scenario has real processes and the planned links, but its scan is not the limit.
While a zone is down, two thirds of the clients have one frontend, and 1% loss costs them 3% of their slots.

## One operator's frontends are away

The loader already followed the pointer once the client's version had expired, with the receipts verified. But its thread slept for up to one freshness bound, and then polled every 5 to 15 minutes.
Polling at the expiry would make all clients ask within one tick. The timer now runs all the time, with 2.5 to 7.5 minutes, and causes a request only while exactly one operator is silent or no version is served.
The files wait until the old prefilter expires. At 40 million clients an outage costs the mirrors 133,000 pointer requests a second, and about as many deltas.

[Bug 1480](bug-1480-new-links-abandon-prefilter-version.md) is not affected: its mirror lacks the files, so no timer helps.

## A total of failed downloads

[The planner's entry](download-planner.md) rejected every total, because it marks a device or keeps intact files out. Two rules avoid most of that:

- A client beyond the total requests nothing, from any source, and resumes at a random time. A total for each source would show the other sources that this client had skipped one.
- The total is checked only when a connection begins, and a catch-up that succeeds clears it. So within one network, or beside one healthy source, a damaged file delays nothing (bugs 867, 2021 and 2026).

Wakes that each waste 104 MB now cost three of them on the first day and one on each later day. The cost is that a client which has wasted over 128 MiB without success waits up to 25 hours, even on a good network.

## Changed tests

| Test | Change |
|---|---|
| `known_issue_842_client_leaves_a_group_that_lacks_its_version` | Replaced by `new_links_pass_over_a_group_that_has_lost_its_stores_and_lacks_the_clients_version`, and for a whole cell by `known_issue_842_client_leaves_a_cell_that_lacks_its_version` |
| `new_links_that_lack_the_clients_version_carry_only_dummies_and_are_degraded` | Also cuts off the cell's workers, since the group would otherwise refuse the client. Its assertions are the same |
| `redundant_nodes_may_not_share_a_host` | Moved to `redundancy.rs` |
| `every_chosen_layout_serves_its_clients_after_the_loss_of_any_machine` | Counts one host for each publisher |
