# The load that a pool holds through large updates, against dade355c

**Question.** What is the highest load with 99.9% of the due slots on time through three large updates? The target is 1.25 times that of dade355c.

**Result.** Commit 6abf364e **misses the target** at a quarter of the full size on Zen 3. The median of its highest passed load is 7,435 slots/s, and so is that of dade355c.
The best case that the brackets allow against dade355c's median is under 1.15 times. Updates reach the workers about four times as fast, and a worker's peak memory is less than half.
Later commits, among them c1453593, which changes the copies between versions, were not measured here.

## Method

The runs used a separate machine of 32 vCPUs (Zen 3: family 25, model 1, AVX2 kernel) that ran nothing else. The steal time was under 0.5% in every burst.
`experiments/update_run/one_machine.py` gave each operator four servers of two vCPUs, with 4M records, 200-byte details, four stripes, a 10 s tick and lanes three times as wide.
A burst is three updates of 75,000 changes and one of 300. It lasts until 99% of the clients use the last version, and their downloads are spread over three ticks.

The releases ran alternately, three times each, with new servers for each run and the `load` of 6abf364e. The loads are 7% apart, on one scale for both.
A run bisects them until its time limit, and starts from the previous run's result. A burst ends early once its missed slots exceed 0.1% of those of a 400 s burst.

```sh
export GLIBC_TUNABLES=glibc.malloc.hugetlb=1
# Half of its slots_per_second, 9,747, is the reference rate.
taskset -c 0-15 "$old" bench scan --records 4000000 --stripes 4 --threads 16 --seconds 8 --json

# Alternately. The limits were 535, 386, 542, 391, 617 and 750 s.
experiments/update_run/one_machine.py "$old" --load-binary "$new" --reference-rate 9747 --first-level -11 --history old.json --time-limit-seconds "$limit"
experiments/update_run/one_machine.py "$new" --load-binary "$new" --reference-rate 9747 --first-level -7 --history new.json --time-limit-seconds "$limit"
```

## The highest load

| Run | dade355c: highest passed | Lowest failed | 6abf364e: highest passed | Lowest failed |
|---|---|---|---|---|
| 1 | 6,069 | None before the time limit | 6,949 | 7,956 |
| 2 | 7,435 | 8,513 | 7,435 | 7,956 |
| 3 | 7,435 | 7,956 | 7,956 | 8,513 |

The first two runs of dade355c and the first of 6abf364e reached their time limit before the bracket was 7% wide. So 6,069 and 6,949 are only lower bounds.
`load` verified 369,322 answers of dade355c and 298,943 of 6abf364e, and found none wrong or stale. No server crashed.

## Every burst

The speed is the mean of the two pools' summed `speed`, in the 10 s before the burst and in it. Every missed slot was refused: none was late or lost.
The due slots are computed from the number of sessions, so a share can pass 100%, and is less exact in a burst that ended early.

| Release, run | Slots/s | Verdict | On time, of the due | Seconds | Speed before; in the burst | Seconds from the save until all workers hold each large update | The small one: until saved + until held | A worker's GB before; peak |
|---|---|---|---|---|---|---|---|---|
| dade355c, 1 | 4,630 | Passed | 99.988% | 90 | 13,789; 8,696 | 11.8, 23.0, 15.8 | 15.5 + 3.4 | 1.7; 4.3 |
| | 5,301 | Passed | 99.998% | 90 | 13,598; 9,974 | 9.2, 19.5, 13.7 | 12.8 + 3.0 | 3.0; 4.7 |
| | 6,069 | Passed | 100.000% | 90 | 13,380; 10,751 | 8.8, 10.2, 14.0 | 6.1 + 8.8 | 3.2; 4.8 |
| | 7,435 | Time limit | 99.943% | 25 | 13,175; 10,640 | 9.0, 15.0 | | 3.4; 4.8 |
| dade355c, 2 | 6,494 | Passed | 99.992% | 90 | 12,539; 10,206 | 10.0, 15.9, 13.0 | 6.1 + 8.4 | 1.7; 4.2 |
| | 7,435 | Passed | 99.985% | 90 | 12,857; 10,326 | 9.8, 16.2, 15.6 | 5.7 + 11.7 | 2.9; 4.5 |
| | 8,513 | **Failed** early | 98.538% | 45 | 12,333; 9,577 | 10.1, 18.8, 27.3 | 5.3 + 21.9 | 3.1; 4.6 |
| | 7,956 | Time limit | 100.023%; 99.932% of the sent | 63 | 11,413; 9,273 | 9.7, 16.6, 14.7 | 5.9 + 11.1 | 3.4; 4.9 |
| dade355c, 3 | 7,956 | **Failed** early | 99.264% | 59 | 11,565; 8,852 | 12.7, 21.0, 17.1 | 6.7 + 21.1 | 1.7; 4.4 |
| | 7,435 | Passed | 99.999% | 90 | 12,593; 10,160 | 9.9, 15.8, 13.3 | 5.7 + 9.2 | 3.2; 5.0 |
| 6abf364e, 1 | 6,069 | Passed | 99.984% | 70 | 12,187; 10,331 | 3.6, 4.4, 3.6 | 2.3 + 1.5 | 1.4; 2.1 |
| | 6,949 | Passed | 99.998% | 60 | 13,121; 9,385 | 3.4, 3.2, 2.0 | 2.3 + 0.2 | 1.6; 2.0 |
| | 7,956 | **Failed** | 99.848% | 60 | 11,944; 10,007 | 3.3, 4.4, 3.0 | 2.3 + 0.8 | 2.0; 2.0 |
| 6abf364e, 2 | 7,435 | Passed | 100.002% | 60 | 12,396; 10,208 | 3.3, 2.5, 1.9 | 2.3 + 0.2 | 1.4; 2.0 |
| | 7,956 | **Failed** | 99.890% | 70 | 11,256; 9,732 | 3.6, 6.6, 4.3 | 2.3 + 2.1 | 1.9; 2.0 |
| 6abf364e, 3 | 7,435 | Passed | 99.984% | 60 | 11,561; 9,777 | 5.7, 5.0, 3.1 | 2.3 + 1.0 | 1.4; 2.1 |
| | 7,956 | Passed | 100.001% | 60 | 10,442; 9,845 | 4.3, 4.3, 2.9 | 2.3 + 0.8 | 2.0; 2.1 |
| | 9,109 | **Failed** early | 95.706% | 8 | 10,020; 8,702 | | | 2.0; 1.7 |
| | 8,513 | **Failed** early | 92.993% | 8 | 9,351; 8,936 | | | 2.0; 2.0 |

| In the passed bursts | dade355c | 6abf364e |
|---|---|---|
| Speed in the burst against before it, at 7,435 slots/s | 80% and 81% | 82% and 85% |
| The same at all loads | 63 to 81% | 72 to 94% |
| A large update, from its save until all workers hold it | 8.8 to 23.0 s | 1.9 to 5.7 s |
| The small one, from its command until all workers hold it | 14.5 to 18.9 s | 2.5 to 3.8 s |
| A worker's peak memory, against its size before the first burst | 2.5 to 2.9 times 1.7 GB | 1.4 to 1.5 times 1.4 GB |
| Peak of a store; of the publisher | 3.1; 3.9 GB | 2.6; 1.8 GB |

## What stands in the way

- Both releases scan about 9,000 to 10,500 slots/s during a burst near their limit, and both begin to refuse at about 80% of that. The target, 9,294 slots/s, would be 89% of it or more.
- At 8,513 and 9,109 slots/s, 6abf364e failed within 8 s, before all workers held the first update. Their backlog was 0.8 to 1.1 s before the burst. The first of these loads followed the failure of the second.
- At the same load of 7,435, its speed before a burst was lower than that of dade355c: 11,561 and 12,396, against 12,593 to 13,175. These runs recorded no profile, so the cause is not known.

## Limits of the measurement

- The guess that dade355c would fail near 65% of the reference rate was wrong: it passed 76%. That cost its first run the bracket.
- The reference rate is below the pools' own `speed`, so percentages of it do not compare with those of separate machines. It only sets the scale of the loads.
- A large update reached dade355c's workers in 9 to 27 s here, which is 26 to 82 s at the 30 s tick, and in 88 to 147 s at full size. So this setup may understate what a large update costs dade355c.
- The speed before a burst comes from two samples of each worker. A run on Zen 4 or 5, or at full size, may give another ratio.
