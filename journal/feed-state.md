# Where the state of the feeds lives

## Problem

The publisher replaced the list with the union of a directory. A feed that was cut to 60%, deleted or replaced by error text lost its
entries with an INFO line. One HTML page stopped all feeds while health looked normal. Any change to a feed relisted a deleted false
positive and undid a rollback. The fix needs state: which feed lists each entry, and what a person has decided. A standby on another
host must have that state, and by default it shares nothing with its predecessor but the stores.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
|---|---|
| Files in the publisher's data directory | A standby relists every false positive, and cannot tell which entries belong to a missing feed. |
| The same, and a publisher without them only adds | Adding is what relists. One that neither adds nor removes is no failover. |
| A shared directory, or replication between publishers | The first is not a default. The second needs the standby to run, and a running publisher fences the other. |
| Feed bits in a record's 22 bytes of padding | Clients receive records. It also holds neither absent entries nor a second feed's threat type. |
| Reserved records in the table | They count against `max_records`, and enter the prefilter and `export`. |
| **A key-value map in each version's files** | Chosen. It is saved by the same certificate, so no crash separates it from the list. |

The map must be bound to the manifest, or the other operator could serve a snapshot without it and make a standby relist. A new manifest
field would have changed a format that clients verify and stores hold. Instead `delta`, which only stores interpret, starts with a marker
and commits to the map with its other 24 bytes. A deployment without feeds or an allowlist writes the same bytes as before.

The map has 4,096 immutable shards with cached digests, so a version rehashes only the shards that it changes and undoing one is free.

## Rules that changed during the design

- Treating every entry that predates the feeds as manual would pin a whole seed file, which is usually a copy of the feeds. Such entries
  are unattributed instead: a feed adopts them, and nothing else drops them.
- Making a rollback's removals permanent would blind the list to those URLs for ever. They last until the feeds agree.
- "The highest count of the last day" alone accepts a cut feed after a day. The peak is frozen while the feed is shrunk.
- A standby's old copy of a feed has a plausible size, yet relists and drops a day of changes. It is outdated until its
  modification time reaches the published one. The check ends once the process has seen a current file, so restoring a backup still works.
- A feed can list the parent of an allowlisted URL later. That entry is held, or the allowlist would not outrank the feed.

## Numbers

Dev profile, on 32 shared vCPUs at a load average above 50. [feeds.md](../docs/publisher.md#storage) has the times at 16 million entries.

Six stores and a publisher, profile `fleet`, `max_records` 4 million, feeds of 3,990,000 and 1,000 domains, one run:

| Step | Result |
|---|---|
| First import, until saved | 305 s for a delta file of 291 MB, of which 152 MB is the map |
| 400 additions and 400 removals | 1.2 s after parsing; 57 KB |
| `allow`; `feeds which`; `feeds status` | 0.3 s; 0.03 s; 1.4 s |
| A standby with an empty disk, until it answers with the allowlist | 56 s |
| Peak memory of a store; of the publisher | 2.0 GB; 3.7 GB |

The cost is that a feed's entry crosses the fixed-rate lanes twice, once in the table and once in the map. Keying the map by an entry's
position in the same delta, and omitting a listing that equals the record, would remove most of that. Neither was tried.

## Truncated lines

A feed that was truncated within a line listed the prefix, such as `example.co` for `example.com`, and removed the later entries if over
four fifths were left. The bytes of such a file are also a valid file without a final newline, so only history can tell them apart.
The options were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Refuse or hold every unterminated line | The only rule without a miss. It fails every file saved without a final newline, which release 0.1.0 accepts |
| Test whether the line is a prefix of an earlier line | The state has only hashes, and a standby has no earlier file. It also misses a truncated new line |
| Hold it whenever entries disappeared | A sliding window without a final newline would never remove an entry |
| Keep whether the last complete file was terminated, its count and the hash of its last entry | Chosen. A truncation within the old contents loses that entry |

The first rule trusted any last line whose entry was listed. The test that truncates at every offset found `||7.ex` of `||7.ex^`,
which is the same entry and removed the rest; hence the count.

A feed without final newlines that is truncated at a line end gains one. That must not make its next complete file suspect, so a feed
counts as terminated only after a file that also has the previous last entry. A suspect file is parsed twice, which keeps the rule out of the parsers.

Still undetected: a truncation at a line end, in a first import or an update, and, in a feed without final newlines, after the first occurrence of the previous last entry.

## Cost at 16 million entries

Beside 16 million entries, on 32 vCPUs, 300 changes of a feed take 0.25-0.29 s to compute and 21 KB to replicate,
and the first import 3.8-4.0 s and 608 MB (three runs of `cargo run --release -p blindlist-sources --example measure_sources`).
