# Independent review of the code

The code was read against the promises, by a reader who wrote none of it. Each finding below, except the `fsync` one, was
confirmed by a test or a measurement before it was fixed.

## Fixed

| Promise | Finding | Evidence before the fix | Fix |
|---|---|---|---|
| P4 | A restarted store dropped its own expiries and took the validities of its witnesses. A witness with an old disk has forgotten its receipt, so one restored disk and one lagging store renewed an expired version. | 12 s after version 2 was saved, with a 10 s bound, the stores vouched for version 1 for 4,916 and 292 ms more. | A witness that has not caught up can only shorten a validity. |
| P2 | If agreement fails (`docs/versions.md`, Limits), a prefilter file of the rival manifest replaced the client's manifest under the same number. | A listed host was answered "not listed in version 1". | A client never replaces the manifest of a number. |
| Memory | A store's object cache limited each peer only when it added an entry, so two peers could pass entries to one of them. A file name has 8 bytes of the digest, so every false digest loaded another copy of a snapshot. | 4 objects for a limit of 3; false names loaded files. By the lane's limits, up to 960 snapshot copies. | Taking over an entry counts, and the whole digest must be known. |
| P6 | One client filled the frontend's session table with sessions that held no lease. An admitted client could then not reconnect. | 4,200 sessions locked it out. | A new session evicts one without a lease. |
| P1 | A listed answer built all 30 expressions on the link thread. | 41 ms for a 1.2 MB URL, against a send window of at most 20 ms. | It builds one: 0.25 ms. |
| P1 | The send time was drawn from the wake-up time, so the wake-up latency and the queue's work before a tick moved it. | A wake-up 500 µs late changed the send time. | It is drawn from the tick's deadline, unless that is over half the lead ago. |
| CPU | A datagram could hold any number of request headers, each of which moves a lease. | 140 headers cost about 19 µs more than one, encoding included. | Only the first frame may be a header. |
| Refusal | A URL within the length limit whose canonical form exceeded the caller's weight limit was always `queue_full`. | A 2 MB URL of non-ASCII text. | An idle caller may always submit one check. |
| P3 | `fsync` used a new descriptor. Linux can lose a write-back error if the inode is evicted in between, and 4.13 to 4.16 always did. | The kernel's commit message for `errseq` in 4.17. No test. | The writing descriptor is synced. |

## Confirmed and left as limits

- **A frontend that responds but has lost its workers keeps its clients.** Failover on sustained refusals was built for groups
  of one member, and raised the answers in a test from 6 of 8 to 8 of 8. It failed the simulator's P5 check (seed 28): when a
  whole operator lists no version, clients keep moving, and each move interrupts their responses. P5 is fixed and P6 allows
  refusals, so the change was dropped.
- **An expired publisher key and one store fence both operators.** A ballot counts as confirmed if another party reports its
  version in any epoch, so the thief signs the staged version with the highest epoch. The manual said that only the thief's
  operator was affected. The remedy is a new generation in both cases, so only the manual changed.

From reading alone: one address can take all free leases, and 32 can fill the table of pending handshakes. A client that names
older live versions adds a pass over each of their slices to a batch.

## The code against what it relies on

| Subject | Result |
|---|---|
| Noise, `snow` | The split keys have the right directions, the nonce has Noise's layout, and 2^64 - 1 is refused. An ephemeral key is repeated only in the same cleartext hello, and completes one handshake. Unlike Noise transport messages, datagrams have associated data. |
| AES-GCM | 2^35 blocks per key give an advantage of about 2^-59. No counter repeats under a key. Forgery attempts are not counted; about 2^58 would be needed for an advantage of 2^-57. |
| UDP offload | At most 64 segments and 65,000 bytes are sent at once, and a receive buffer has 65,536 bytes. `EINVAL`, `EIO` and `EMSGSIZE` fall back to single datagrams. |
| `fsync` | One mismatch, above. A failed write is repeated from the start in a new file, never by a second `fsync` alone. |
| `rusty_erasure` | `Matrix::from_bytes` and `Coder::encode` are used within their documented limits. |
| Half-tree DPF | The paper's text was not available, so this is a derivation and not a comparison. The inner levels need circular correlation robustness, which `H` has. The leaves keep the offset and are converted by `AES(s ^ 2j) ^ s` under a second key, which needs only correlation robustness and has no colliding inputs. Keys of one version share the AES keys, so an attack on any one of 2^27 keys costs roughly 2^96, not 2^127. |
| Safe Browsing v4 | Host suffixes, path prefixes and escaping agree. Splitting before decoding, and backslashes as slashes, deliberately follow browsers. |

## Changed fault tests

| Test | Verdict |
|---|---|
| `link_survives_faults_replays_and_corruption` | Accepted. The first assertion was wrong: it fails on the correct code, for a route that the test injected. The new one fails for a reply with any other route, and the test fails for a wrong route after a rekey. |
| `worker_with_wrong_data_is_named_and_left_out` | The reason was right, but the test became weaker: it passed with the partition left out of the worker's index. The fault is now random data, which does not depend on the list, on workers 1 and 5. It catches that bug. |
| `forged_and_expired_ballots_fence_and_stage_nothing` | Accepted as a statement of a documented limit, but it is weaker than the first version, and its expired ballot names a version that nobody holds. With the staged version it fences the other operator too, as above. |
| `confirmed_versions_survive_random_faults_and_the_cluster_recovers` | Accepted. The calm periods add publications and remove no fault or assertion. With the `publish_for` call after a heal removed, seeds 0 to 15 pass as well. |

The review changed one of these tests itself, and the idle-versus-busy test changed later. A second reader checked both.

| Test | Verdict |
|---|---|
| `worker_with_wrong_data_is_named_and_left_out` (workers 1 and 5) | Accepted. It keeps every assertion and adds a worker of the second sub-table. With the partition left out of the worker's index again, it fails with `[1]` for `[5]`. |
| `server_metrics_and_logs_are_the_same_for_an_idle_and_a_busy_client` (three rounds, no buckets) | Accepted. It is weaker by itself: one disturbed round hides a difference, and it sees only differences above 10% of a rate plus 20% of the check rate. The filter drops only the margin's buckets and keeps their sum and count. `reports_are_identical_for_idle_and_overloaded_clients` compares the buckets exactly, in simulated time. With a planted client that omits every second request without a real lookup, it fails: 80 to 83 answered slots/s idle, 111 to 166 busy. Real scan time that depended on the keys would show in neither test. |

## Changes to the simulator's checkers

Someone who did not write them read the changes that [simulator.md](simulator.md) lists under "Failures that were the
simulator's", as described there and not line by line in the code. Each exempts behaviour that the docs state: no admission to
a full group, refusals until an overloaded queue has drained, the freshness limit after two lost disks, and the daily scrub.
None touches the checks for wrong answers, lost versions or leaks. Accepted. The exemption for replies to hellos does hide one
real deviation, which the packet captures then found: see [final-check.md](final-check.md).
