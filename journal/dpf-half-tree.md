# The DPF: a half-tree with 1,024-row leaves

**Problem.** The key format is part of the protocol, so it had to be fixed before any kernel was tuned. Every worker
expands every key, and at `k = 13` a worker holds only 79 bytes of a row. The expansion is then a sixth of its time, so the
number of AES calls per leaf matters.

**Options.** The counts are exact; only the chosen design was built.

| | AES blocks per leaf | Bytes per level | Assumption |
|---|---|---|---|
| Boyle-Gilboa-Ishai tree, 8-block leaves | 2 + 8 | 16 and two control bits | Correlation robust hash |
| **Half-tree (Guo et al. 2023), 8-block leaves** | 1 + 8 | 16 | Circular correlation robust hash |
| Half-tree inside the leaf too | 1 + 7 | 16 | Insecure: the leaf's blocks would XOR to its seed, so the leaf correction would reveal `Δ` and the row |
| 16-block leaves | 8.5 per 1,024 rows | 16, and 112 more per key | As chosen; 6% less AES for a 44% larger key |

**Why the half-tree.** It saves a tenth of the AES work and has no control-bit corrections, so a key is whole blocks
and every byte string is a valid key. Both assumptions hold in the same model, with AES as a random permutation.

**One deviation from the paper.** The paper spends one more level to decorrelate the leaves, then converts them. Here
the 8 output blocks are hashed directly from the correlated leaf seed, under a second AES key. The argument is below.

**One leaf key with tweaks, not one key per block.** The client encrypts all 16 leaf blocks in one call, and a kernel
keeps one key schedule in registers. An attacker's precomputation then has 8 times as many targets, which costs 3 bits
of multi-instance security. The keys change with every list version.

**Result.** A key pair takes 0.5 to 1.0 µs at 1M and 16M records (`examples/bench_coding.rs`). The test vectors come
from a second implementation, in Python on OpenSSL's AES.

**A mistake.** The first kernel hashed the parent again for each right child, which threw the half-tree's saving away.
Taking the sibling by XOR lowered the expansion at `k = 13` from 24.9% to 23.4% of the issue-limit time.

## Why one key is pseudorandom

This is a second derivation, from the code. Neither paper's text was available to compare with, and no outside
cryptographer has reviewed it.

**Assumption.** AES is an ideal cipher, so `AES_T` and `AES_L` are independent random permutations that the adversary can
evaluate in both directions. This is the usual model for fixed-key AES.

**Claim.** For any row, an adversary with `q` AES calls, precomputation included, tells one key of `n` levels from random
bytes with advantage at most about `(n + 8)(2q + 4(n + 8)) / 2^127`.

1. Each party's root is uniform and independent of `Δ`, which is uniform with bit 0 set. The parties are symmetric.
2. Given the row, the key determines the party's seeds `s_0..s_n` on the path. Give the adversary these seeds and
   `H(s_i)` and `G(s_n, j)` for free, and give it `Δ` after its last call. In the ideal case the key is random bytes and `Δ` is
   independent of it.
3. A key is the real one exactly if the permutations contain `n + 8` further pairs. With `b` for "the path goes left" and `e` for
   the row's bit:

   | | Input | Output |
   |---|---|---|
   | `AES_T`, level `i` | `σ(s_i) ^ σ(Δ)` | `CW[i] ^ H(s_i) ^ σ(s_i) ^ σ(Δ) ^ b·Δ` |
   | `AES_L`, block `j` | `s_n ^ 2j ^ Δ` | `LC[j] ^ e_j ^ G(s_n, j) ^ s_n ^ Δ` |

4. If these inputs and outputs differ from each other and from those that the adversary has seen, the pairs hold with
   probability at least `2^(-128(n + 8))`, which is the probability of the same key in the ideal case. By the
   H-coefficient technique, the advantage is at most the probability of a collision in the ideal case.
5. Every entry of the table is a known value plus `Δ`, `σ(Δ)` or `σ(Δ) ^ Δ`. All three maps are bijections, because `σ` is an
   orthomorphism. A known pair therefore meets a given entry with probability at most `2^-127`.
6. Two outputs collide with probability `2^-128`, since each has its own random correction word. The 8 leaf inputs always differ.
   Two tree inputs collide only if `s_i = s_k`. Each seed is a fresh permutation output or a correction word plus earlier
   values, so that has probability about `2^-127` too.

| Looked for | Result |
|---|---|
| Colliding inputs | The tweak `2j` does not touch bit 0, in which the parties' seeds differ. The tree and the leaves have different keys |
| The missing last level | The paper hashes the leaves to make them independent. Step 3 needs no independence: `G` is used as a correlation robust hash, and `e` does not depend on `Δ` |
| `G` feeds forward `s`, not `s ^ 2j` | That adds the public constant `2j` to the usual `AES(x) ^ x` |
| Control bits | Bit 0 of `CW[i]` is masked by a permutation output like any other bit. The fixed bit of `Δ` costs one bit of security |
| Linear relations | `tests/linear_relations.rs` computes the rank of `Δ`, the key and the party's hashes, for 2 levels, every path and every pattern of control bits. It finds only the control bits and bit 0 of `Δ` |
| A chosen AES key | The publisher, even with an operator, can only try manifests: the keys are BLAKE3 outputs, so it can choose neither `T = L` nor a related pair. Each try gives another random permutation, and knowing it early is covered by `q` |
| The caller | `prepare_keys` draws both seeds from the OS for each key of each slot, real or dummy |

**Many keys.** All `N` keys of one version share the permutations, and one AES call tests all of them, so the advantage grows
by a factor of `N`. At 333,000 slots/s and 16M records (`n = 11`), breaking some one key of a version takes about 2^94 calls
if the version lasts five minutes, 2^86 if it lasts a day, and 2^77 if an operator holds back new versions for a year. The
broken key is a random one, and most are dummies. A chosen key still takes 2^122. A random tweak in each key removes the
factor `N` only if it is that key's AES key, which costs 16 more bytes, a key schedule per DPF key and a new suite. A public tweak that
is XORed into the input of the shared permutation does not: one AES call still tests a guess against all `N` keys.
