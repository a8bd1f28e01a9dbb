# Crate boundaries, cycles and the size of the code

## Crates

| Crate | From | Why |
|---|---|---|
| `blindlist-agreement` | The server's rules, epochs, proposer, election timer and models | It needs only messages and time. A store's acceptor stays in the server, because it owns files |
| `blindlist-publisher` | The command line's submitter, request handler and readiness | It has no socket and starts no thread, so [the simulator's tests](feeds-after-takeover.md#tests) run it. The seeds still submit changes directly, since a watcher needs threads and real files |

## Cycles

A script resolved each `use` through the re-exports to the defining file, and ignored edges between a module and its descendants, which is how Rust spreads one type over files.
It found 13 cycles, where the review had 7. The largest had 11 files of `protocol` and 10 of `feed`. Each ended when a shared definition moved below its users, such as `VersionId` and `SkipReason`.

There is no lint. The script has 60 lines and parses Rust with regular expressions. Two new cycles appeared within an hour, and were broken too, so others will follow.

## Atomic replacement

Five implementations became `replace_file_with`, for paths, and `Disk::save_file`, for a node's directory. The second is written in the operations of the trait, so that the simulator can crash between them.
Putting the first on `Disk` would need UTF-8 names and a directory handle, which the client lacks on Windows. The client now also syncs its directory.
Both now pass their four operations to `replace_atomically`, which alone has the order and the cleanup. `save_file` so also removes its temporary file after a failed rename, and `cluster.toml` no longer has a rename of its own.
The one other rename after a write finishes a client's snapshot download. That file is resumed across processes and verified when it is opened, so it is neither written in one call nor synced.

## Names

`Shared` is `ClientState`, `Need` is `DownloadTarget`, `Site` is `DeploymentDirectory`, `Doubt` is `Ambiguity`, `erasure.rs` is `zeroization.rs`, and the rule for vouching is `ValidityGrantRule`.
"Vouch", "seed file", "site" and "held" remain where they name what the manual, a status field or a command calls so.

## Size

The aim was less code than at 384b76a. It is missed. Lines with comments; tests include the simulator, the models and the fuzz targets:

| Commit | Rust source | Rust tests | Extension and its tests | Scenarios | All |
|---|---|---|---|---|---|
| 384b76a | 77,001 | 39,749 | 3,989 | 23,729 | 144,468 |
| 58e3eadb | 87,209 | 45,856 | 3,507 | 17,550 | 154,122 |
| 19c4ea5e | 89,027 | 46,812 | 3,723 | 16,271 | 155,833 |

| Search | Result |
|---|---|
| Public functions, variants and fields that the product never names | 15 functions, all used by tests. Nothing unused |
| Equal runs of 26 or more names and operators in the product | Six pairs: signatures, field lists and three single lines |
| The second generation, forwarding, key ledger, lineage, jumps, download budget and manual standby | Only what opens stored data: the ledger's file, numbers that jump, and the generation's number in names. `budget_exhausted` is a code of the C ABI that the new limits still return |

The growth up to 58e3eadb is features: most of it is in `server` (1,657 lines), `client` (1,536), `sources` (1,422), `protocol` (1,417) and the command line (1,093). Only removing a feature would reverse it.
