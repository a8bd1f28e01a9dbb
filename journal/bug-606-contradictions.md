# Bug 606: The docs contradicted each other

**Found by.** An independent reader who listed every promise of the docs, and found 16 pairs that disagree.

**Cause.** One page stated a rule without the exception that another page had.

**Fix.** Four pairs were faults of the system, and have their own entries: the upgrade order (115), recognizing a device (403), the exceptions to constant
traffic (410) and reused version numbers (104). In the other twelve, one sentence was false or incomplete:

| Subject | What the docs now say | Checked against |
|---|---|---|
| A lost machine or an upgrade | Lookups continue, and a few slots can miss their deadline | The page's own figures |
| Callers | A page cannot take another's share or learn its URLs, but can tell that another uses slots | The threat model |
| Replacing a machine | Clients fetch the new address. A new file is needed before all addresses of the old one are gone | The rules for directories |
| CPU load | It is hidden unless it starves the client | The threat model |
| Mirrors | They cannot alter files, but can hold back versions from a client without links | The pointer's signature |
| Durable state | Every role keeps key statements, and the agent directories too | The state directory and key distribution |
| `timeout` | The check did not finish in time, whether or not it had a slot | `CheckQueue::expire_checks` |
| Exit codes | The table has every command that exits with 1 or 3, and `node` is described | Each command's `run` |
| Leaving a group | On a failure, a drain or new links | The rules for failing groups |
| Refill time | 15 minutes hold up to 71 workers per operator | `MAX_WORKER_LANE_RATE` over the lane of 1.69 MB/s |
| Replacing a root | The two sentences refer to their limits | The same page |

A local check is no longer said to take "microseconds": its measured median is 55 to 67 µs, and its p99.9 up to 1.6 ms.

**Test.** None compares prose. `.ci/markdown-links` checks the new links.
