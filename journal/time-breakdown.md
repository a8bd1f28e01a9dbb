# Where the time goes

The main job is profile `fleet` with 16M records: every browser sends one slot in each tick, while versions arrive.
`experiments/capacity.py` raises that load in steps, and `experiments/time_breakdown.py` measures the threads, the waits and a
version's rollout in the same run. No figures at full size are recorded yet.
