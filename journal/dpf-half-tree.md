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
the 8 output blocks are hashed directly from the correlated leaf seed, under a second AES key. Each party's view is its
root, the words `H(s) ^ [H(s ^ Δ) ^ b·Δ]`, and the blocks `G(s, j) ^ [G(s ^ Δ, j)] ^ e_j`. The bracketed terms are
answers of the (circular) correlation robustness oracle at inputs that are distinct except with negligible probability,
so they are pseudorandom. The tweak `2j` leaves bit 0 alone, and `Δ` has bit 0 set, so the two parties' inputs never
coincide. This argument is the project's own and has had no outside review.

**One leaf key with tweaks, not one key per block.** The client encrypts all 16 leaf blocks in one call, and a kernel
keeps one key schedule in registers. An attacker's precomputation then has 8 times as many targets, which costs 3 bits
of multi-instance security. The keys change with every list version.

**Result.** A key pair takes 0.5 to 1.0 µs at 1M and 16M records (`examples/bench_coding.rs`). The test vectors come
from a second implementation, in Python on OpenSSL's AES.

**A mistake.** The first kernel hashed the parent again for each right child, which threw the half-tree's saving away.
Taking the sibling by XOR lowered the expansion at `k = 13` from 24.9% to 23.4% of the issue-limit time.
