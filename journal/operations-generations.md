# Moving an agent to a second generation

## Problem

`max_records` fixes the message sizes, so a larger table is a second deployment beside the first. Restarting the agent
with the new file would refuse every check until it had a lease, a version and the prefilter: seconds, or a 36 MB download.

## Options

| Option | Verdict |
|---|---|
| One client that holds two generations | Every part of the client would carry a generation index, for a rare event. |
| Two clients on one thread and socket | The old client's queue work depends on demand, and could delay a send of the new one. |
| Two clients, each with a thread and a socket | Chosen. The APIs take the active client for each check. |

The new client takes over when it has verified a slot and holds the prefilter. The old one stops two check timeouts
later. Stopping it after its last check would be quicker, but would show the operators when that check ended.

A file with only newer directories starts no second client while the first is connected. The lane delivers those, and a
fleet that reacted to a new file would need twice its leases.

## Version numbers

They restart at 1. Continuing them needs a first number in the generation, and stores and publishers treat version 1 as
the one without a parent. They would still not be comparable while both generations publish, because each counts its own
versions. The cost: a check result has no generation, so a caller that compares numbers sees one step back.

## Result

With real processes and a prefilter, from 10,000 to 40,000 records: 2,471 checks during the move, none wrong and none
refused. The client file changed before the second generation was running, and the first was stopped afterwards.
