# How a worker holds several versions

**Result.** With shared overlays alone, three large updates take a worker to 1.44 times its idle memory instead of over 3.2, within a bound that it enforces, and its table threads need half the CPU time.
At full size that gained no capacity, so [copies of slices](#copies-for-the-worst-minute) were added, for 2.25 times the idle memory.
**The speed target is missed:** through those updates a worker keeps 84 to 94% of its speed with one version, where 93% were required.

## The problem

In one run with 16M records on dade355c, a pool with several versions in use had 77 to 82% of its speed with one, and three updates of 300,000 changes took a worker from 5.9 to 18.2 GB.
Every version had an overlay of its whole difference from the base, and kept its compressed patches. So a version with one entry behind a large one cost as much as the large one, and each rebase built all overlays again.
A large version also got a copy of the table, which was made anew whenever the clients moved.

## The design

| Rule | Where |
|---|---|
| Each downloaded **step** has one overlay, built once. It is an XOR, so it serves the versions on either side. A version is the base plus the steps between them. | `difference.rs` |
| No patch stays in memory. Verification reads through the overlays, and a rebase encodes its patch, and the unchanged `.patches` file, from them. | `overlay/read.rs`, `table.rs` |
| The base is the version of the median key, which minimizes the steps that all keys cross. It crosses one large step at a time. | `base_selection.rs` |
| No patch is downloaded while the overlays exceed three quarters of the table. The oldest version goes once clients have had the follow time to leave it. | `held_versions.rs` |
| A change is **large** from 32 rows a leaf, summed over its steps. A store ends a patch there, unless a lane carries it in 40 ticks. | `get_large_row_count` |

At 16M records a large step takes about 0.8 GB beside a table of 5.4 GB. `plan` prints the table, the limit, one slice, and 0.4 tables for one more update with its download and patch file: 12.1 GB instead of 21.7, and one table more in a resize.
The limit is in bytes, so it covers medium updates too. The last term assumes updates of at most 2%.

`BULK_ENTRY_COUNT` and the threshold of dense nodes remain. They choose a representation, and no policy depends on them.

| Option | Why not |
|---|---|
| A second table for a large difference, from which later versions derive (`experiments/second_table.patch`) | Measured below. It is faster only while the clients are split across three large steps, and loses that to copying. The patch also lets a resize evict a table in use. |
| Pace a large update as a replacement | Small publications would wait up to 210 s. |
| Merge each version's small steps into one overlay | It needs the patches, and a rebuild at every rebase, and saves about 0.3% for each step by count. |
| A limit of 0.35 tables, for a bound near 1.6 times the idle size | A small version behind three large ones would wait for the follow time. With three quarters, only the seventh large update within that time waits. |
| Let a rare version wait for a fuller vector | Unnecessary, since [versions now share vectors](scan-phases.md). |

## Measurements

`experiments/version_mix.py`: 4M records with 200-byte details, three updates of 75,000 changes with a small one behind each, and a 10 s tick. Each operator has one overloaded worker of two vCPUs, with different builds, and they exchange their CPUs twice a second.
Up to six versions are in use. "Before" is `3f93c033`, which holds versions as dade355c does. The new build includes the kernel's changes. `load` reported no wrong answer in the Zen 5 runs, and the steal time stayed under 0.5%.

The Zen 5 host was shared, and its speed with one version drifted by 10 to 20% within a run. **So only the two figures of a row compare well,** and the percentages are rough.

| Zen 5, four stripes | Keys/s with one version | Through the updates | Peak MB, from 1,490 | CPU seconds on the table |
|---|---|---|---|---|
| Before; now | 17,392; 17,355 | 14,440 (83%); 14,528 (84%) | 4,832; 2,134 | 13.0; 6.0 |
| Second table; now | 16,777; 16,616 | 14,785 (88%); 14,725 (89%) | 3,318; 2,151 | 10.3; 5.7 |
| The same, with the operators exchanged | 14,136; 14,043 | 12,138 (86%); 12,378 (88%) | 3,309; 2,147 | 14.1; 7.1 |
| Whole records, from 1,204 MB: before; now | 5,315; 5,246 | 4,995; 4,963 | 2,201; 1,491 | 6.6; 4.5 |

In the first row `load` lagged, and kept 41% of its sessions on the first version while the others reached the last. Whole records are about 1% slower than before, with one version too, which one run cannot tell from noise.

On a quiet Zen 3, before the admission was fixed (below), six runs had 2,457 to 2,524 keys/s through the updates, against about 2,700 with one version: about 92%.
That was 3.1 to 3.8% more than "before" in three runs, and 2.6 to 3.2% more than the second table in the other three. Those runs were cut off before `load` gave its summary.

**The worst tick** has 60 to 72% of the speed on Zen 5, and 81% in one run on Zen 3. Clients skip versions, so they form two groups that are three large steps apart, and no base is near both. A second table has 71% in its worst tick.

**Memory** at 1M records (`experiments/role_memory.py`), from 370 MB: seven large updates peak at 667 MB of the planned 942, and 40 ticks later the worker has 374. A resize to 1.25M peaks at 834 of 1,547.
The newest three versions always stay live, so their steps are freed only after two more versions or renewals.

**Own effects.** Sharing the steps gives the memory and the table threads' time. [Fixing the allocator's threshold](bug-3510-worker-keeps-memory.md) gives the return to the idle size. The rebase without a throttle was not measured by itself.

## Failures and wrong guesses

- **That the copies and the table thread explain most of the loss.** Both are gone or halved, and the loss on Zen 5 is nearly the same. In a profile of the worst ticks, three functions of the kernel, presumably those of the overlays, rise from 3 to 17% of the samples, and the table threads have 0.4 to 5%.
- **Throttling the rebase.** In overload it took 8 s behind derivations of 8 s each, so the base lagged the clients by two steps, and a second table was 12 to 20% faster for three ticks. A rebase makes most keys cheaper, so it no longer waits.
- **That the allocator's threshold is free,** since the scan threads took no page faults. In overload the admission copied the whole queue into new vectors in each step: 4.5% of the worker, of which 2.5% in the kernel.
  The worker was 5.5% slower than before, under a profiler, and 2.6% with whole records. The admission now works in place, and the speeds are equal.
- An overlay of 3 MB took two huge pages, so those seven updates peaked at 848 MB. The end of a buffer now has small pages.
- Two runs were not overloaded, and showed 99% for every design. A worker here exceeds the rate of `bench scan` that was measured a minute earlier.

## Copies for the worst minute

The mean speed chose the design above, but the worst 30 s decide the capacity, since a worker queues only about a second. In [the run at full size](full-size-runs.md), clients formed two groups three large steps apart.
The pool then fell from 24,600 to 17,000 slots/s: about 13% as soon as any key crossed the three overlays, the rest with the share of such keys, and with three rebases at the moment when both groups were equal.

| Option | Result |
|---|---|
| Merge the steps between the two groups into one overlay | Not built. It would win mainly because this workload's updates cancel. Independent updates keep their rows, and any client on a version between keeps the single overlays in use |
| Rebase earlier or later, or at different times on each worker | Not built. By count it gains 2%, since every base costs the same when the groups are equal |
| `second_table.patch` | It copies at the first large step, where an overlay is as cheap, and the later steps are overlays on the copy |
| **Copy slices for the newest version once it is about two large steps from the base** (`slice_copies.rs`) | At 20,000 slots/s, 98.75% on time instead of 96.2%, and the worst 15 s have 19,400 slots/s instead of 17,100. One run each, on the same machines |

Each key uses the base or the copy, whichever is fewer overlay bytes away. A copy is made once, when no patch is in transfer. The base stays until its last clients have left, and then follows, which drops the copies.
Versions, files and the limit of the overlays know nothing of them, so a resize or another update takes their memory at any time.

Overlays and copies together are limited to 1.25 tables, for the required peak of 2.3 times the idle size. After three updates that leaves two or three of 16 slices without a copy, which by count costs 4 to 8% of the speed.
`plan`'s bound for a worker rises from 12.1 to 14.8 GB. Whole records and coded cells get no copies: that was not measured again. The copies were not measured with small workers either, where a copy's thread weighs more.

## What stands in the way

- A large step costs 6 to 9% of each key that crosses it, and 2 to 4% of a pass if any key does ([scan-phases](scan-phases.md)). With three steps and a mean distance of one, that is 12 to 21%.
- Giving the older versions to one of the two batches, and the newer ones to the other, would halve the fixed part. It is not built.
- Only routing each version to the workers whose base it is would remove the rest. That needs a control loop across the pool.
- The batch limit is not the cause of the gap to `bench scan`. A full batch of 6,144 keys rotates in about 0.5 s, and on Zen 3 a worker reached about 90% of that rate with its links on the same CPUs. At full size the scan had 6 of a machine's 8 vCPUs.
- A machine of the 40M plan with a store is bounded at 42 GB instead of 51, not 32: the store has 20 GB, and the frontends 5.
- No run measures coded cells with several versions. The wait at the limit has only a unit test.

**Tests.** In `worker/table/tests.rs`: `base_follows_the_median_client_and_frees_the_steps_behind_it`, which replaces the test of the copy, `overlays_beyond_their_limit_*` and `patch_file_with_several_versions_loads`.
Also `distant_version_has_copies_*`, `overlays_yield_the_differences_of_their_patches` and `patch_ends_where_medium_versions_add_up_to_a_large_change`.
