# The history of a feed's files

## Problem

Four limits lost entries or listed wrong ones with default settings: a cut at a line end (bug 3062), an old copy with a new time (3063), a lost importer (3061), and falls in small steps (3064).
Each is ambiguous by the file's entries and its modification time, which were all that the state had. An earlier history of about 25 rules had been [removed](declared-files-and-entry-text.md), since each fix caused the next bug.
So each new rule had to bring a new fact, and to leave the others alone. No option was measured on real histories; the choices rest on the models and the directed tests.

## Where it is stored

| Option | Verdict |
|---|---|
| New fields in the feed's state | A new format, which a standby of the previous release refuses during an upgrade |
| A new reserved key | A leader of that release would import files and leave the key, so a stale digest could vouch for an old copy |
| **After the feeds, in their value** | That release ignores the bytes and drops them with its next write. Absent means unknown |

## A lost importer

The sequences `A, B` with a lost importer, and `A, B, A` with a late `B` at the standby, leave the successor with the same files. They differ in whether the importer still runs.

| Option | Verdict |
|---|---|
| Import if this host has had the last imported bytes | Applies the late `B` while the importer runs, which `takeover_model.rs` forbids |
| The same, after a delay | Passes that model only because no time passes in it |
| Import any file that has arrived after the last import | A new host's copy of a backup has too |
| **Save a claim, which the importer answers by taking over** | Built. The late `B` needs the importer's loss as well |

The answer is saved by digest. If the importer only cleared the claim, two importers with files for each other's feed would depose each other for ever.
A confirmation also covers a file that the importer has had to refuse, once the cause has ended under another leader.

## Cuts

| Option | Verdict |
|---|---|
| Delay every removal of the last entries | Not built. The newest entry of an appended list is its likeliest false positive, and would stay for an hour. Of the cuts at a random byte of 700 lines of 20 bytes, 1 in 2,800 ends one of the last five |
| Compare the modification time with the change time | A rename after the download breaks it |
| **A time with a fraction after a time without one** | Built. HTTP dates have whole seconds, and it needs no state. It says nothing for other tools, or on a file system with whole seconds |
| Delay a window's large fall if it shares any entry | Built first. A held file has already added its lines, so `rolling_window = true` no longer ended the fault that names it |
| **The same, unless it lacks all of the last applied file** | Built |

## Old copies

The earlier history held every revert of over five entries. The usual repair of a bad update is the previous file, and holding it keeps false positives listed, so that one applies. Only applied files are remembered:
a good file that follows two held ones must not count as a copy.

## The models

`download_model.rs` has three hosts and a server that interrupts and fails, with elections, restarts, wrong clocks and `feeds accept`. It knows only that no entry of the source may leave, no withdrawn one return and no cut line appear.
`takeover_model.rs` keeps its runs, adds runs in which hours pass, and ends each with the importer's loss. It lets no time pass once a host has been replaced and an old revision has been delivered late, which is the cost in bug 3061.
