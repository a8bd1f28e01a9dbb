# Fuzzing the state machines

**Problem.** Links drop everything that is not authentic, so random datagrams never reach a node's logic. Its interesting
states also need valid tickets, tags, ballots and certificates, which hand-written seeds would have to keep up with.

| Option | Result |
|---|---|
| Replace one node of a simulated cluster | Not built: every input would pay for starting the cluster. |
| Call the frame handlers directly | Not built: they are private, and it would skip the sessions. |
| One node against stand-ins with its peers' keys, with seeds recorded by connecting 24 such harnesses | Chosen. It needs no knowledge of the messages, other than dropping repeated reports. The first random value of every generator is fixed, so that incarnations match in a replay. |

**Speed.** Inputs per second on a shared machine, one run each. The second column also lowers `opt-level` from 3 to 2.

| Target | Everything instrumented | Cryptographic libraries not instrumented |
|---|---|---|
| `datagrams` | 78 | 415 |
| `client` | 59 | 202 |
| `frontend` | 22 | 89 |
| `worker` | 22 | 64 |
| `store` | 14 | 35 |
| `publisher` | 42 | 100 |

An instrumented build took 3 minutes on six cores, so CI runs only the seeded mutations of `cargo test`.

**Mutations.** A change of a frame's length shifts the rest of a script, and integers are varints, so half of the mutations
now change one step and may insert an extreme varint.

**Findings.** None. The decoders ran for 40 to 130 s each (20,000 to 2.5 million inputs), the state machines for at least 400 s each
(10,000 to 100,000 inputs), and `slice`, `shard_answers` and `worker` for 120 s under AddressSanitizer. Reading the code found
every bug in `review-findings.md`; the harness served as the test rig for one.

**Planted bugs** show how much that means:

| Bug | `cargo test` | 90 s of libFuzzer |
|---|---|---|
| The proof check ignores the first sub-table | Found by `answer`, and by `client` | Found |
| The worker accepts a short key | Missed | Found |
| An unchecked lease index in a foreign ticket | Missed | Missed |
| An overflow when a peer reports `saved = u64::MAX` | Missed | Missed |

So the state machine targets need hours, or mutations that know the fields, to reach a bug that takes one exact value or
two changes in one frame.
