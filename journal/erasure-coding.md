# Erasure coding, replication or no redundancy; the choice of k, m and partitions

## Problem

A slot needs an answer from every part of the table, and a retry would show which slots are real. What is the cheapest
way to ride out a straggler?

## Measurement

The machines of [baseline.md](baseline.md), with the baseline kernel. Profile `reference`, 1M records, 20,000 distinct
lookups/s for 30 s, an update every 10 s, and one worker of operator A stopped for 200 ms of every second. Each layout
ran once, on a fresh cluster, and the 13 + 3 row is from a 300 s run. CPU is vCPUs busy over both operators. The wait is
the worst p99 among the eight load processes. No answer was wrong.

| Partitions x (k + m) | Refused checks | Slots on time | Wait p99 | Scan CPU | Workers' links | Frontends | Sum |
|---|---|---|---|---|---|---|---|
| 2 x (13 + 0), none | 43,038 | 85.3% | 2,206 ms | 13.3 | 3.5 | 3.2 | 20.0 |
| 4 x (1 + 1), replication | 0 | 99.984% | 176 ms | 20.7 | 1.8 | 3.4 | 25.9 |
| 2 x (3 + 1) | 0 | 100% | 182 ms | 14.2 | 1.2 | 2.5 | 17.9 |
| 4 x (7 + 1) | 0 | 100% | 165 ms | 13.6 | 4.5 | 3.7 | 21.8 |
| 2 x (8 + 2) | 0 | 100% | 170 ms | 14.7 | 2.7 | 2.8 | 20.2 |
| 2 x (13 + 3) | 0 | 100% | 223 ms (163 in a 30 s run with kills too) | 16.7 | 4.4 | 3.5 | 24.6 |

## Reading

- Without redundancy the straggler cost 15% of all slots. The remaining slots could not carry the demand, so the queues
  filled.
- Replication survived it but lost 96 slots when the paused worker's only partner was late too. It scans twice the table.
- The scan cost is not just `(k + m) / k`. Every worker expands every key, so narrow slices pay more for AES: 13 + 3 scans
  fewer bytes than 3 + 1 and took more CPU. At 1M records the links matter as well, since each worker gets every key.
  At 16M they are 16 times less important.
- Splitting rows into ranges instead of columns halves the key expansion, but parity then protects fewer workers each:
  4 x (7 + 1) has the same 32 workers and tolerates only one straggler per partition.

Wrong guess: the widest code, with the least parity, would be the cheapest.

## Choice

`reference` keeps 13 + 3: it is specified with 32 shards, and it survives a lost machine and a straggler together.
`fleet` uses 8 + 2, the cheapest measured layout that tolerates two faults and can name a worker with wrong data.
`small` uses 2 + 1 to keep the number of processes low. All of these are settings (`data_shards`, `parity_shards`,
`row_ranges`); replication is `data_shards = 1`.
