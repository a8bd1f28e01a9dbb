# More versions, and fewer waits after a restart

## Problem

Three live versions forced 120 s between versions, so three `allow` commands took 130, 250 and 371 s. After a power loss the stores vouched only for a new
version, which no client held, and a client that moved to it gave up its valid prefilter and refused harmless URLs. Frontends listed versions that no worker had.

## The window

| Option | Result |
|---|---|
| Always eight versions on the workers | Each is an overlay, up to 0.5 GB across a bulk update (estimated) |
| Workers drop what no key names | With few clients a version's keys reach one worker, and the others drop it |
| **Frontends report the oldest version in use** | Built. Frames of the old kinds only got longer lists, which 0.2.0 decodes; grants are newest first because it takes three |
| Stores delay a version while the oldest is in use | One client could limit the list to seven versions in ten minutes |
| **The publisher paces by the ages of the last seven** | Built. Five `allow` commands at 1M records take 0.4, 2.3, 2.3, 21 and 37 s |

A status with the named version and the newest two hides the successor, so a client without static files never caught up. It now gets the successor once the newest is a tick old.

Two regressions came with the faster pace:

- A check restarts at each change of version, and one with three lookups never finished. Keeping its earlier answers would mix versions, and a slower publisher would delay `allow` again.
  The client now keeps a version for four slots. Free changes for 2.5 ticks after a run still failed a seed; 1.5 did not. The hold needs five ticks of the window, not four.
- A second new table waits for clients to leave the first, and at 2M records every bulk update was one: 97 s. Such tables now take it as a diff: 8.0 to 9.9 s. A list under a million records still waits.

Seconds until the last of 8 simulated clients uses a delta of 2.3 KB, over 12 versions (`measure_adoption_at_each_interval`):

| Interval between versions | 22 | 30 | 45 | 60 | 80 | 100 | 110 | 118 | 130 | 300 |
|---|---|---|---|---|---|---|---|---|---|---|
| Static files at two versions behind, 2.5 free ticks | 123 | 155 | 113 | 89 | 148 | 158 | 168 | 136 | 118 | 114 |
| Also when the lanes start late, 1.5 free ticks | 117 | 119 | 114 | 89 | 148 | 148 | 148 | 136 | 118 | 114 |

## Vouching after a restart

The plan was to vouch for the parent of a new version from the process's start. Clients lag by up to two minutes, so soon after a version most hold the grandparent. The publisher's age of each
version covers all of them, and the parent is the case of age zero. The model has no violation in 181,582 states, and counterexamples for matching by number, for counting a repeated proposal as a creation,
and for counting back from any time but the start.

Old versions now stay listed to their end, and seed 5354 then showed a validity of 200.002 s of 200. Receivers discount only the remaining time for drift, so a store's countdown is now discounted too.

## Restarts that needed a person

| Sequence | Result |
|---|---|
| Two stores restart in turn while a successor stays staged | Heals. Only a vote ends a store's word, and it votes only once the other operator can. That costs one replication tick and one crossing per version |
| One store is dead, and another restarts with the publisher or beside a standby | Guarded. The model reaches the same state of both running stores with and without a newer saved version |

The two live stores could first agree that the dead one joins no quorum, so that one's word suffices for the other. On paper that moves the wait: if one of them then dies and
the third returns, those two have no quorum, which they have today. It was not built.

## Memory faults

A store cannot tell its own damaged table from an invalid version, and a check of the table would miss the prefilter's counters. Loading the files again covers everything, and takes as long as a restart.
A pass over 15.9M records takes 10.7 to 11.4 s of CPU on a busy machine, or 4.6% of a vCPU, so the publisher checks only the rows that an update reads. That check is needed: a damaged hash makes a deletion
find nothing, and the resulting version is valid. Damaged feed state is found only by the periodic pass or by a store's rejection.

## Upgrade

Two `fleet` clusters of 0.2.0 with a 5 s tick, 300 clients of 0.2.0 and a version every 21 s were restarted node by node with this build, one stores first and one in the reverse order.
Each had 19,800 slots and 6,591 checks, with none missed, refused or wrong, and no malformed frame at the new nodes.
