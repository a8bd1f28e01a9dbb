# The planned topology

**Question.** Does the rate per core of one worker hold in a pool of 30, and through the loss of a zone? One machine of 32 vCPUs cannot answer that: it holds two tables of 16M records
and 7,000 slots/s, where the pool has 60 tables, 900 links in each operator, and 233,000 slots/s. Routing by weights over 30 workers of unequal speed, the release of one version
to all of them, and the move of a third of the keys within one tick exist only at that size.

**The smallest set of machines that answers it** is the topology itself: 30 machines of 8 vCPUs per operator and one to add, six stores, three publishers, and 45 client machines of 3 vCPUs,
since [earlier runs](ten-million.md) saturated a client machine's network near 220,000 sessions. It runs once, after a rehearsal of the same scripts with local processes.
