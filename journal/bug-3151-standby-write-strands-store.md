# A write at a standby stranded a restarting store

**Found by** an independent test, stores 1.

**Symptom.** One store was dead. A command wrote at a standby within 1 s after a second store had stopped, or at any time while that store's disk had stalled.
No publisher led again, and every check was refused after `freshness_ms`, until the dead store returned.

**Cause.** The standby drew an epoch if it counted two voters of each operator, by reports of up to 20 ticks ago. The leader resigned for that fence. The candidate needed
the second store's promise, and that store could not vote after its restart without a confirmed leader.

**Fix.** `Turn::is_winnable`: a write deposes a working leader only if all six stores vote, hear the leader and hold the candidate's version. Every candidate also waits
for reports that arrive after its decision. A write that stays prevented for 10 s fails, and names the leader. [The options](current-replicas.md#a-takeover-for-a-write).

**Cost.** While a store is down, writes must run at the leader, and a feed's last importer cannot take over for a file that the leader lacks. Every election takes up to one tick longer.

**Tests.** `write_at_a_standby_deposes_no_leader_that_a_restarting_store_needs`, `stores_that_have_just_stopped_do_not_count_for_a_takeover`,
and `scenarios/versions/standby_write_strands_restarted_store.py`.
