# Bug 509: A client never left a group that responded but refused

**Found by.** The project's own fault runs; an independent tester of the lookup path reproduced it.

**Symptom.** With both frontends of a group cut off from their workers, its clients got no record for 75 ticks beside a healthy cell. Without their
stores, the clients' versions expired.

**Cause.** A client left only a silent or full group. [An earlier fix](failing-groups.md) was withdrawn because the simulator's checker reported the
end of the old group's responses.

**Fix.** A client releases its lease and joins another group after one to two times three ticks (at least 10 s) in which every slot was refused, or in
which no version was listed
([bug 764](bug-764-clients-leave-serving-group.md)). The wait doubles up to eight times while moves do not help. Its requests keep
their count, size and times throughout, and real and dummy slots are refused alike. The checker is unchanged by this fix: it already lets a link end
with its release, as in a drain.

**Test.** `client_leaves_a_group_that_is_cut_off_from_its_workers_or_stores` at the 30 s tick,
`moves_in_an_outage_of_the_whole_operator_slow_down_and_keep_the_requests_constant` (the same datagrams idle and busy),
`client_stays_in_a_group_while_one_member_serves`, and `scenarios/lookups/client_stays_with_refusing_group.py`.

**Cost.** A move ends one link and starts another, so a client gets no full response for two or three ticks. An observer can therefore see that a
group has failed, but nothing about a lookup. In an outage of a whole operator the moves do not help, and one that is under way delays the recovery by
up to three ticks.
