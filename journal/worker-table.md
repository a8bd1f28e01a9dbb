# A worker's table through versions, restarts and bit flips

## Problem

A pool's worker holds 4.4 GB at 16M records. The storage that coded cells had, a copy per version and one object for the download and the file, would take
18 GB for four versions and write 4.4 GB every five minutes. Nothing would notice a flipped bit. An update of 300,000 entries took 59 s to be saved in `reference`.

All times here come from 32 vCPUs under a load average of 90 to 150, so they are upper bounds.

## Memory

| Option | Result |
|---|---|
| A copy per version | 4 tables, and separate passes. Replaced. |
| A base and an overlay per version (built) | 4.6 GB steady; 5.1 GB with two overlays across 300,000 additions. |
| A base version for each slice | Not built. Patches would be four objects in turn, about 2 s of a 3 s rollout. |
| A reseed that replaces slice by slice | Not built. The worker would serve neither version meanwhile, and a pool split in two halves its capacity for each. |
| A second table for a reseed (built) | 2.45 GB at 4M records, against 1.23 GB steady: twice, not less. |
| Building the slices from the seed file in memory | Two tables and a slice, by calculation. Passing through the files took 6.1 GB. |

Keys in flight keep their version alive, and a rebase gives every such version a new overlay under the lock of the slice that it patches.
The first rule rebased to whichever version had the most keys. An idle worker then followed the frontends' probes, which draw a random version, and would have
written patch files for ever. A base now moves only forward, and under 1,024 keys count as none.

## Transfer and files

A record has 34 bytes and its detail in a cell of 256, and a patch has a whole row for each changed cell. LZ4 on both gives 0.85 GB for 15M synthetic records, and
85 MB for 300,000 additions, whose 700,000 rows or so would be 0.8 GB. It streams, so a worker never has an uncompressed copy. Over half of a patch is Merkle nodes, by calculation.
A pool's worker could compute those itself, but a coded one cannot, so that was not built.

## Verification

A stored node is the XOR of its children, so a leaf and its ancestors yield the root without any other leaf. That makes slices, leaves and single rows checkable alike.
A leaf took 2.6 ms. One pass in 2 minutes cost 8.8% of a vCPU, which is 1% of a machine of 8, so the period is 4 minutes; probes name the worker within seconds anyway.
The first scrubber made up for the time of the load and took 26% for that long. The first check of a new version covered its whole difference from the base,
so a small version behind a large one repeated that work. A checksum per leaf would cost a tenth, but would need its own update in each rebase.

## Lanes and large updates

Every lane had been sized for two links in 60% of the recovery time, and one rate served both recovery and updates.

| MB/s per link at 16M records | Before | Now | Sized for |
|---|---|---|---|
| Store to a pool's worker | 4.3 | 1.7 | The longest records from three stores in 90% of 15 minutes |
| Store to store or publisher | 3.8 | 1.7 | The same |
| Publisher to store | 3.8, or 1.0 at 1M records | 7.05 | 300,000 of the longest records in 10 s |

A store of 30 machines sends 72 MB/s instead of 160, and one of 10 machines 31 instead of 68. The workers' links are three quarters of the former, and constant traffic forbids sharing their rate.
Sizing them for short details would save three quarters of that, but a list of long ones would then take an hour to refill, and a large update would wait for the workers again.

A vote used to wait for the workers if the table was rebuilt or one lane needed 30 s, by an estimate that ignored compression. In `fleet` 300,000 additions were saved after 20.2 s that
way, with the wide lanes. They take 10.5 s without the wait, and `reference` 7 s instead of 59. Without any wait, three quick versions would retire everything that
the workers hold, so the vote for the third still waits. So does a second reseed: in one of 1,400 simulated seeds, one operator dropped the old table for it while the other had no newer one.
Saving sooner does not serve sooner: `reference` needs 29 s for that, in lanes of 0.26 MB/s.
With 200-byte details the delta alone takes 10 s, and two of three runs missed 20 s by up to 3 s. One run at 4M records, beside the start of another cluster, took 20.6 s with short ones.

A delta above one entry per 8 rows rebuilt the table, which made 300,000 entries a whole download for pools of up to 9M records. The limit is now one per 4 rows, so that
the pools that still download take under half of the freshness bound with short details.
