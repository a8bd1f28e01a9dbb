# Bug 503: One delayed worker of a pool took every slot of a fixed share of the clients

**Found by.** An independent tester of the lookup path.

**Symptom.** With one worker's datagrams delayed by 3 s, up to 5 of 16 agents got no slot, while every node was ready and no worker was unusable.

**Cause.** A worker was unusable only if it was silent or reported a stall. Its delayed statuses still arrived in every tick, and probes that timed
out were ignored.

**Fix.** A worker that misses two probes which another worker answers in time is late, and gets only probes until it answers them in time again. It
shows in `unusable_workers` and `spare_shard_count`. A late worker is still used if no other is left.
Adding the sequence number to the routing hash was rejected: during a rolling upgrade the two members of a group would choose different workers, which
would nearly double the scans.

**Test.** `worker_whose_answers_arrive_late_is_left_out_until_they_are_on_time` (246 failed slots before, none now), and
`scenarios/lookups/delayed_pool_worker.py`.

**Cost.** That worker's slots are lost for two rounds of probes and one reply timeout, about 7 s. Their lookups are repeated.
