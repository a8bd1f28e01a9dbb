# Three key vectors, and the table as streams

**Problem.** Two levels of Strassen's algorithm left the scan at 70 to 84% of the issue limit, against an ideal of 122%.

**Result.** A 3x8 register tile, table operands that are formed together from long streams, and fewer scalar instructions make a block of 1,536 keys 7% faster on Zen 5.
