# From a plan to a running deployment

## Problem

Deploying the 30-machine plan took about 250 commands. `init` could not read a placement, the parties exchanged files in four rounds,
and `status` needed exposed management ports. `cluster generate` had a second generator.

## Options

| Option | Verdict |
|---|---|
| Create node keys centrally, and send each host one archive | Fewest steps, but the administration machine would hold every key. |
| Request and bundle files that the operator copies | Three copies and three commands for each host. |
| One repeatable `init push` through a remote command (chosen) | Keys stay on their hosts, and the same channel lets `status` reach loopback ports. |

Only the last was built. A directory needs the generation's digest, which follows from the spec, and a delegation needs only its own root. So each party signs once,
before it has any file of another. After `plan`, an operator types nine commands (`site`, `push`, copy, `sign`, copy, two sends, `push`, `status`),
and the publisher also `seed`. A host takes two typed commands, and the two SSH sessions of `push`.

| `deploy/plan-30-machines`: 61 host directories, 247 nodes, no SSH, a busy machine | Three runs |
|---|---|
| The three sites, with keys, 247 targets and 613 firewall rules | 5.1, 1.7, 1.4 s |
| `cluster generate`, own generator | 1.8, 0.9, 0.4 s |
| `cluster generate`, steps of `init`, which write more files | 4.8, 2.7, 1.3 s |

## Rehearsal

`.ci/checks/manual/runbook` runs the blocks of operations.md and keys.md on seven hosts, and six more for a second cell. Each has a network
namespace, a directory and a firewall from `firewall.csv`. The load is 500 sessions at a 5 s tick, and 200 checks/s on 5,000 records. Most steps have an update every 10 s.

No answer was wrong in any run. The rows come from several runs, after the fixes below.

| Step | Commands take | Checks | Refused | Slots missed |
|---|---|---|---|---|
| Rolling restart of all parties | 32 s | 15,966 | 0 | 0 |
| Replace a machine and the publisher's host | 6 s | 11,915 | 0 | 0 |
| Restore after erasing every disk | 3 s | 17,938 | 233 | 1,844 of 9,001 |
| Add and drain a cell | 6 s | 13,938 | 0 | 0 |
| Renew, rotate, revoke a host, replace all roots | 2 s | 21,959 | 0 | 0 |
| Retire all previous roots at once | under 1 s | 13,938 | 0 | 0 |
| Second generation | 14 s | 31,908 | 0 | 0 |

## What it found

- **`too_many_lookups` for suspected URLs,** 11 of 29,979 checks in the first run. The first guess was that restarted stores had dropped a version, but the frontends still served it,
  and one of two runs without restarts had 21. The slots move past a valid prefilter, and checks were planned before its files arrived. They now wait up to 2.8 s.
  With an update every 7 s and a rolling restart, refusals among 12,967 checks fell from 28, 36 and 27 to 0, 0 and 0. Why the slots move so early is not established.
- **12,062 refusals after a restore.** The load generator cached prefilters by version number, which a restore reuses.
- **`status` counted revoked nodes as ready.** Their peers end the links before the statement reaches them. A shared directory had hidden that, since a reload found the file.
  `status` now applies the site's statement.
- **`/dev/stdin` cannot be opened under `sudo`.** One deployment from the package, through real `sshd` and `sudo` with the default options, showed it. `init seed` now takes `-`.

Untried: systemd itself, separate machines, and a seed file of full size.
