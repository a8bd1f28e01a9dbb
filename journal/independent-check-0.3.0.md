# An independent check of 0.3.0

The checker wrote none of the code. It took the promises below from the requirements and the docs, recorded real agents and packets under faults, and compared each record with a
model that imports no product code: [`history_check.py`](../scenarios/history/history_check.py) and [`history_rules.py`](../scenarios/history/history_rules.py).

## Promises

The rules of earlier checks still run: exact answers, durability, freshness, and constant traffic on client and server links. These are new or restated.

| Rule | Promise |
|---|---|
| B1 | An answer has the whole details of one version, although every byte of them changes between versions. Exceptions cancel exactly the entries that cover them. |
| ANS1 | A verified decision names an entry of its version that no exception cancels. |
| EXC1 | The prefilter suspects no allowed page, and names the type of the most specific remaining entry. |
| STR1, STR2 | A decision has no detail. A later refusal has its type in `verified_threat_type`. |
| STR3 | Only a later version takes a decision back. |
| STR4 | Pending details delay no decision. |
| STR5 | With stripes, a result omits only its least specific matches, and only at its timeout or across a new version. |
| AVA7 | Without faults, an accepted check gets its decision in time, and a check that is alone also gets its detail. |
| RES1, RES2 | A resize, up or down, completes while two nodes fail. It loses no change, causes no refusal and changes no datagram. |
| HIS1 | A declared restore continues from the backup, above every earlier number. Agents follow it, also those that were away. |
| HIS2 | After an undeclared rollback, an agent that knows a lost version answers from no later one, unless it was away until the number was two higher. |
| KEY5, KEY6, OPS8 | A revocation reaches every node, and the versions of a revoked publisher key expire within the bound. A backup that revoked keys have signed can be restored. |

Thirty hosts have up to four entries or exceptions each. Every update rewrites half of them, with details of 0 to 200 bytes around the chunk boundaries, in characters of one to
four bytes. Agents are idle, serial, lightly loaded or overloaded 20 times, on UDP and on streams.

`--plant` alters a clean record with four stripes. The rules find 47 of 47 faults, 11 of them new. One new fault was missed at first, because the alteration
made the checks overlap, which STR4 exempts.

## Finds

| Severity | Find | Cause | State |
|---|---|---|---|
| High | A worker's restart stopped publication with "disks were rolled back", although none was. | The worker rebased its files to a staged version, and reported the version of its files as saved. | Fixed: [scenario](../scenarios/restores/unsaved_worker_table_stops_publication.py) |
| Medium | The exception `v.test/ok/` cleared `v.test/ok/a%3F/..%2F..%2Fz`, which a server that decodes the path reads as `/z`. | The canonical path ends at an encoded `?`, so neither reading left the directory. | Fixed: `exception_applies_only_if_it_matches_both_readings_of_the_path` |
| Low | An exception in `publish --update` left a published entry of the same expression listed, with a warning that named another cause. | Only a replacement deleted that entry. | Fixed: `exception_of_an_update_replaces_a_published_entry_but_not_that_of_a_feed` |
| Medium | The entry `v.test/kit/` does not list `v.test/x%3F/..%2Fkit/`, as at 384b76a. | The same end of the path, which is Safe Browsing's rule. The expressions now include that third reading. | Fixed |
| Low | A slot in flight can give a verified decision from a version that the client has left, just before the result `not_listed` from the newer one. Seen with a tick below the deadline. | `report_first_match` did not consult `AnsweredVersion`. The decision is true of a fresh version. | Fixed: [decisions keep the order of answers](client-queue.md#decisions-keep-the-order-of-answers). A newer version can still unlist a decided URL |

Two failures of the simulator were errors of its own, and changed it:

| Seed | Error | Change |
|---|---|---|
| 900337 | `AbandonedMirror` lasts until the next version. With a 30 s tick that is due after 300 s, and the recovery timeout is 240 s. | With such a tick, `finish` first waits for new prefilter files, for at most the publish interval and `RECOVERY_TIMEOUT`. |
| 900400 | A client without a prefilter suspected a URL from the mirror's snapshot of version 3. The checker expected the type in version 4. | For a check submitted without a prefilter, every earlier version counts. |

Wrong guesses: a resize below two leaves is refused with its cause, and a damaged prefilter block hides no exception, since those are in memory. The first scenario for the worker
did not fail, because the stores completed the staged version. The second failed in one of five runs, probably when the worker loaded its files before it heard a store.

## Runs

All ran on two to five CPUs of an AMD EPYC whose load average was 60 to 270, in a debug build, on commits from a26fc89c to 01b2397c. `fleet` had a tick of 1 s, a freshness bound of 30 s and up to 4,600 records.
No run had a wrong answer, a mix of versions or a lost version.

| Layout | Scenarios in which every rule held | Checks |
|---|---|---|
| `fleet`, four stripes | `overload`, `tolerated` (three slots, 16-bit prefixes), `chaos`, `disks`, `agents`, `network`, `mirror`, `rollback`, `restore` twice, `resize` twice | 178,379 |
| `fleet`, one stripe | `revoke` with a restore, `resize`, `chaos` | 35,879 |
| `small` | `restore` on UDP | 6,400 |

The last `resize` with stripes and the `restore` in `small` ran on 01b2397c, after the fixes. These runs broke a rule:

| Run | Broken | Assessment |
|---|---|---|
| The first `overload` and `resize` with stripes | The list's contents; 34 times of TCP responses; timeouts | The find about exceptions in an update. The timeouts were those of details, or of overload across a new version; AVA7 now exempts and counts them. |
| `rollback`, one stripe | HIS2, 13 answers | The three that were read are of a paused agent, which the docs exempt. The rule now does too. Not repeated with one stripe. |
| `overload` with stripes and a 5 s tick | STR4, one check | It was submitted before its agent had joined. The record passes the corrected rule. |
| `resize` in `small`, and with stripes in a coded cell | 3 and 20 times or sizes of TCP responses | Late responses, some joined with the next. Several links had them at the same moment, as in a stall of the host. |
| `restore` once and `rollback` three times in `small` | Availability, and the times and sizes of ticks | The CPUs were saturated, and the server captures dropped packets, so those links were not checked. The rules on answers and versions held. `rollback` in `small` has no run with valid timing. |

Without faults or other checks, no detail timed out. With stripes under light load 0 to 13% of the listed URLs did, after their decision, at about one version in six ticks and with up to four matches a URL.
Under overload nearly every long detail times out, since decisions take all slots.

The simulator ran seeds 900000 to 900399 on a26fc89c, of which one failed. A campaign from 900400 on had one failure, and was stopped before its end. Both are explained above.

Not checked here: a malicious operator outside the simulator, the 30 s tick with real processes, a standby publisher, a change of the stripe count, and large lists.
