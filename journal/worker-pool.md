# The pool of whole-table workers

## Problem

An erasure-coded cell pays three times in `fleet`: a quarter more scanning for parity, narrow slices that expand every key ten times, and the pace of
its eighth-fastest machine. Ten machines that each scan whole rows sum to nearly twice what they held as a cell. Past its capacity the cell also
collapsed, since its workers, and the two operators, dropped different keys.

## Decision

Each worker holds the whole table, and each key goes to one worker ([docs/protocol.md](../docs/protocol.md#frontend-and-worker)).

- **A rotation instead of passes.** With separate passes a key waits for up to one pass and then takes another, so a 2.4 s timeout allows passes of
  0.85 s. The table is four slices that a worker scans in turn, and a key joins at the next one. The same timeout then allows a rotation of 1.57 s,
  and so 1.8 times the batch. More slices would add little, and each adds a merge of all answers. A coded worker is the case of one slice, so both
  forms share the code.
- **The weight is the throughput that the worker expects at its longest rotation,** from an assumed fixed cost of 128 keys plus a tenth of that
  rotation's keys. Keys per second alone would starve a worker: a small batch is slow per key, which lowers the weight and so the next batch.
- **Probes go to three workers at once.** Comparing client keys at two workers and asking a third on a mismatch costs the same scans per checked
  worker, and needs a second round. A probe is a random byte string, so it involves no client's data.
- **Only a worker's silence repeats keys,** never a timeout of one key, which would repeat many without any fault. Workers now also [decline keys](slow-workers.md).

## In the simulator

Scan jobs there take a fixed time per rotation (0.1 s unless stated) and a time per key; everything else is production code. Loads are fractions of the
workers' summed speeds, of which 0.936 is the most that a rotation of 1.57 s sustains. Each figure is one seed.

| Weight | Workers of 1,200, 600, 600 and 300 keys/s |
|---|---|
| (keys + 256) / rotation time, the first version | 1.1% of slots fail at a load of 0.85, for ever. It equalizes the keys of a rotation and not its time, so the slowest worker saturates first |
| Throughput at the longest rotation | None fail at 0.88 once the weights have settled. A saturated worker publishes exactly its throughput and every other one more, so no equilibrium overloads one worker alone |

Fitting the fixed time and the time per key by regression was not built: a steady load gives one equation for the two, and a step's duration is known only to a tick.

- **A worker that suddenly halves its speed** (six of 600 at 0.7) cost 803 slots with a plain 3 s average. Discarding three quarters of the average after a
  slow step, and publishing at once, left none counted as failed. The price is a lower share for a worker that pauses for 200 ms in every second: 260 keys/s instead of 350.
- **Silence is not the only failure.** A worker whose scan hangs, or that receives nothing, keeps sending its status, and routing is stable, so the same
  clients would have lost every slot. It now reports a speed of 0, and neither fault costs a slot.
- **All ten workers stalling for 0.6 to 0.9 s** at 0.8 then cost 835 slots, since the first to recover got everything. More stalled workers than spares now keep
  their keys for 20 ticks. That leaves 287, a quarter of the slots that arrived in the stall.
- **A timeout of four batch ticks** left no time for a repeated key, so each tolerated fault cost its slots, and one seed lost a check to three in a row. A pool now needs seven.
- **A link is a queue too.** With more workers down than there are spares, a link in order of arrival made every key late. It now sends by priority.
- **Overload** at 1.5 times the summed speeds verifies 0.87 of them, which is 93% of the capacity. With independent priorities at the two operators it was 65% of the capacity.
- **Slices.** With 0.15 s fixed and one of ten workers killed at 0.8, the remaining load is 0.889 against a capacity of 0.877, 0.904 and 0.918 for 2, 4 and 8 slices.
  Of 77,000 slots in the next 16 s, 940, 19 and 0 failed. So eight slices do help at the limit, if their merges cost little.
- **Rekeys.** Both members' sessions began together and so were rekeyed in the same tick, in which each reply displaces a fragment. One lost datagram then
  lost the slot: by calculation 0.03% of all slots at 1% loss. A shorter interval for the second member was the first fix; the reply is now [split](located-slots.md#what-each-change-gains).
