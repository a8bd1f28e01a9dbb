# Bug 310: `load` and `replay` changed a real list

An independent tester of the publisher reproduced this known issue: with `--publisher-socket`, both tools published to whichever list was there.

Before their first change they now ask, in two dry runs, whether the list is empty or holds the synthetic record at three quarters of its size.
Generated updates keep the size and modify only the first half. Any other list is refused. The cost: after the replay of a handwritten
workload, the deployment needs a synthetic list again before the next one.

Test: `scenarios/feeds/load_changes_real_list.py`. The refusal of `replay` uses the same function and has no test of its own.
