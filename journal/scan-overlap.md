# Using the execution ports that GFNI leaves idle

**Problem.** Zen 5 has four vector ports. The scan issues two `gf2p8affineqb` and one `vpternlogq` per cycle, so one
port is idle. At `k = 13` the DPF expansion runs separately and takes 23% of the issue-limit time.

**Measurement.** `experiments/side_work.rs` adds work to an iteration of 32 GFNI instructions, with all operands in the
L1 cache. The figures are cycles per iteration, in two runs on a shared host. The 5th percentile has an idle sibling
hyperthread and the 90th a busy one.

| Added to the iteration | 5th percentile | 90th percentile | Worth, if done separately |
|---|---|---|---|
| Nothing | 16.2, 16.1 | 26.0, 29.7 | |
| 2 Strassen sums of 2 terms | 16.3, 16.3 | 29.3, 35.0 | 2 cycles or more |
| 2 Strassen sums of 4 terms | 16.5, 16.5 | 33.5, 41.2 | 4 cycles or more |
| 1 leaf hash (10 AES rounds) | 19.0, 19.0 | 35.5, 40.9 | 5 cycles or more |
| 2 leaf hashes | 23.0, 23.1 | 44.6, 51.0 | 10 cycles or more |
| 8 Four Russians lookups in memory | 17.7, 17.6 | 35.1, 43.2 | 3 cycles |
| 16 lookups | 25.8, 26.0 | 47.8, 60.3 | 6 cycles |

**Choice.**

- **Strassen sums overlap**, since they are nearly free ([scan-strassen](scan-strassen.md)).
- **AES does not.** A hash costs 2.9 cycles instead of 5 or more, which would gain about 5% at `k = 13` with an idle
  sibling. With a busy sibling it costs 10 to 11 cycles and gains nothing. Servers run both hyperthreads, which overlap
  the two phases in hardware. It was not built into the kernel.
- **Lookups in memory do not.** The best case gains 9% before the tables are built and the indices extracted, and it
  loses with a busy sibling.
- **Lookups in registers cannot help.** `vpshufb` and `vpermb` use the same two ports as GFNI: either one paired with
  `gf2p8affineqb` issues at 3.1 G pairs/s, against 6.0 G/s for each alone.

**Also tried.** Forcing the AES rounds into an order of 4 or 8 interleaved blocks with inline assembly changed the
expansion from 23.4% to 23.9% and 22.4%, and the 8-block form was slower with AVX2. The plain intrinsics stay. Moving
the fold of the Merkle levels into the expansion shifted time between the phases and gained about 1%.
