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
- **The weight is (keys + 256) / rotation time.** Keys per second alone would starve a worker: a small batch is slow per key, which lowers the weight
  and so the next batch. With the constant, a worker whose rotations grow long reports less, whatever its true fixed cost.
- **Probes go to three workers at once.** Comparing client keys at two workers and asking a third on a mismatch costs the same scans per checked
  worker, and needs a second round. A probe is a random byte string, so it involves no client's data.
- **Only a worker's silence repeats keys,** never a timeout of one key, which would repeat many without any fault.
