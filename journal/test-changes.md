# Second reading of changed tests and limits

A fault test may be replaced only by one as strict. A reader who wrote none of the changes compared every changed or deleted test, checker and
CI script with `da2446a`, and then repeated the known faults with the real binary.

## Verdicts

| Change | Verdict |
|---|---|
| The default check timeout rose after `one_percent_loss_…` failed | Accepted. The test is unchanged, and a timeout without room to repeat one slot was the product's fault. It passes on seeds 1 to 20 |
| Seven freshness tests and two simulator scenarios expect a refusal | Accepted. The [vouching rule](versions-freshness.md) requires it; each keeps its zero validity for the superseded version, and the refusals end in a checked recovery |
| `failed_snapshot_reload_keeps…` | Accepted. A prefilter of any age must match, and the test now checks that it does |
| `clients_fill_every_lease…` | Accepted. Only the refused client's lost slots are subtracted; the admitted clients still may fail none |
| The lane carries 900 additions, not 1,000 | The limit follows from the smaller lane, but 300 and 1,000 were no longer tested. **Restored** |
| Three tests of full groups moved to the previous layout of `fleet`, and the outage tests had only that | **Weaker.** Five now run on located slots too, and pass. A client with located slots leaves a group after two timeouts, so its partition is longer |
| `canonicalisation_is_idempotent`, and the fuzz bound of 50 expressions | **Weaker** for every input, though only an escape adds expressions. Equality and the bound of 30 are restored for the others, and for canonical forms |
| Five feed tests have more valid lines | Accepted. A mostly unreadable file is now refused, and the skipped lines are asserted as before |
| A JSON object with an unknown array left `failed_downloads_are_refused` | **Restored**, with its new reason |
| The durability checker counts a copy that a fault destroyed | Stricter. Any damaged store counted before; now the file must have been durable and intact |
| The privacy checker names slots by IP address | Accepted. Each simulated client has its own, and a changed port used to hide a slot from the check |
| The traffic and freshness checkers | Stricter: see [their entry](check-exemptions.md). The minimum counts stayed when the seeds grew from 200 to 240 |
| Limits in the workload tests, `traffic-audit` and `fault-scenarios` | Accepted. These commands passed with any share before. The scenarios that allow no refusal still allow none. `traffic-audit` had 1,504 missing ticks of 2,330 allowed; ten scenarios passed, and `random_faults` was interrupted while it verified its history |
| 1.35 MB an hour instead of 1.25; version 2 instead of 1; the pending table's count of 128 | Accepted, as the cost of two frontends, of the vouching rule, and of a table that the handshake rate bounds |
| Two tests of the watched directory, one of rival manifests and one of Adblock patterns were deleted | Accepted. `cli/feeds.rs`, `rival_versions.rs` and `adblock.rs` cover each case |

## The reader's own changes

Another reader checked the assertions that `5a93829` and `13b000f` changed.

| Change | Verdict |
|---|---|
| `5a93829` | Changes no assertion. Its test, `url_above_the_size_limit…`, came with `13b000f` and checks a match and a miss |
| Error text with two links on one site left the `MostlyUnreadable` cases | Accepted. It is still refused, now as `ErrorText`. The loop has 2 to 20 links, but always on two sites: the case of one site is **restored** |
| `detect_shrinkage` from 4 entries became two cases, from 5 and from 2 | Stricter. The old case asserted that losing a quarter is no shrinkage. The new ones assert both sides of a fifth |
| The model in `sources.rs` lost its exception for one entry | Stricter. It states the documented rule, in other arithmetic than the code's |
| All other changes | Additions |

## The pool, the client library and split rekeys

A third reader, who wrote none of these changes, compared them with the tests that they replaced.

| Change | Verdict |
|---|---|
| `75edf9a`: the layout tests of `plan` | Accepted. They draw 300 layouts instead of 200, pools included. The deleted term for a lost group applied only to one frontend per client, which no profile has |
| `75edf9a`: two admission fixtures pin `leases_per_group` | Accepted. The profile now adds spare leases, and the pinned counts are those that the tests had |
| `241a082`, `6cba271`: the rolling restart has 300 clients instead of 60, and 54 s instead of 44 | Stricter. It still allows no missed slot. The time follows from the new wait between workers |
| `024e525`: a pool's seeds have a timeout of ten batch ticks instead of four, after seed 10526 failed | Accepted, because validation now refuses the old timing, and `fleet` has 24. No seed runs at the limit of seven; a trial there found the fault below |
| `024e525`: a stall of all workers may cost 400 slots | Accepted as a regression test: the fault cost 835 and the fix 287. The limit came from the measurement and is no promise |
| `3f5a443`: the response checker orders requests by key phase, then by counter | Accepted. A rekey resets the counter, so the old order missed a later change of address. No allowed gap changed, and the same commit narrows the stagger's exemption |
| `ddcfa9d` | An addition. The product was changed to meet the checker's limit of half a tick |
| `2d3f40b`: 240 seeds with the minimum counts of 200 | Accepted. The totals are the same, and the first 200 seeds still run |
| `2d3f40b`: the bit flips in the worker's memory, not in a store's slice | Accepted. A worker now rejects such a slice. The exclusion has the same limits, and the worker must also heal by itself |
| `2d3f40b`, `f74c769`: `versions/workers.rs` decompresses slices, and two staging tests have a narrower lane | Accepted. The same bytes are compared. A vote now waits only on such a lane, and a new test covers the wide one |
| `02f127d`: the request checker accepts a backoff | **Wider**, as the new behaviour requires. It applies only before a session exists, and each gap must be a quarter longer than the last. When the backoff starts is not checked, and no planted bug covers it |
| `02f127d`: `snapshot_is_the_last_resort` became `downloads.rs` | **Weaker.** No test kept a prefilter in use from a snapshot while its delta is briefly missing. **Restored** in `updates.rs` |
| `02f127d` and later: the embedding clusters have 16 leases instead of 4 | Accepted. A client on a new network holds a second lease by design, and these checks do not test admission |
| `47cc9fa`: rekeys with a dead partner | Stricter: no failed slot instead of one per client. The deleted test asserted a deferral that no longer exists |
| `47cc9fa`: the displacement test has an 80 s tick and drops no datagram | Accepted. Both members rekey in one tick, so again no fragment is spare. At ticks of over a minute, one lost datagram in that tick therefore costs the slot |
| `bcb9619`, `2376563`: the truncation test of `publish` pads its file to 4,096 bytes | **Narrower** than in `bcb9619`, by decision. A smaller file is published as in 0.1.0, and only the guard against shrinkage covers it. Every offset is still tested |
| `659277e`: the response checker follows copied tickets and forged copies | **Wider**, and accepted. A link may end only if it presents a ticket that another endpoint presented, or if a forged copy is its session's newest datagram. Both match the frontend's rules, and each has a negative test |
| `3cc1512`: the flood overwrites the ciphertext of a truncated probe | Accepted. The checker is unchanged, and the probe is still sent |
| `cf55560`: a planted bug must violate exact answers, not only panic | Stricter |

With a pool's timeout of seven batch ticks, seed 10526 passes, but seeds 10071, 10322, 10329 and 10727 violate constant traffic. In each, a client replaces
a session that still gets responses, and the next response follows the last by over 1.5 ticks. The new session has no phase, so `can_change_phase` does not
hold it back. That needs a `reply_timeout_ms` whose remainder modulo the tick exceeds half a tick. No default profile and no seed has one; `fleet` with a 4 s tick does.
The new session now keeps the old one's phase in that case.

## Feed settings

| Change | Reason |
|---|---|
| `record_lists_its_narrowest_location`: four ambiguous records moved to `ambiguous_table_is_refused_with_a_setting_that_imports_it` | Still refused; the printed setting must now import them too. The case `url,URL` became `uri,url`, since a setting ignores case |
| `plain_text_reports_line_and_reason`: three lines with columns report `InvalidUrl` | They are still skipped. Columns are no longer detected per line |
| `empty_update_must_be_explicit`: `allow_empty` also accepts an empty list | `feeds accept` needs it. Without the option it is still refused |
| `other_text_has_a_defect`: `https://a.test/x,https://b.test/` became `https://a.test/,https://b.test/` and its form without a scheme | **Narrower**: a browser opens such a URL, as image proxies write it |

## What was left of the faults

| Case | Decision |
|---|---|
| A URL over 2 MiB was never `suspected` | Its first 2 MiB now meet the prefilter. It is never `listed`, because the remainder can change its host or path |
| `https://a.example/login,phishing` on stdin was not listed | It is a valid URL, and refusing every comma would refuse real ones. `check -` now also looks up the first column, and refuses the line only if that is listed |
| A sentence and three links were imported | A short list below a title needs three sites, not three entries |
| A feed of under five entries could lose one without counting as shrunk | The exception is removed |
| `cluster up --list` and `init seed --list` listed popular sites | They leave them out, as `publish` does |
| `ip:port` lists the whole address | Kept. Expressions have no port, so this is the narrowest entry that covers the indicator |
| One import exited with 1 and no message | Not reproduced in 3,000 runs and 356 variants. Both paths of the example that exit with 1 print first |
| With a standby publisher, one dead store and one restart refuse lookups | Kept. The restarted store cannot tell this from an old disk beside a fenced leader, and `fenced_leader_does_not_renew…` has that state. The standby could vouch that it never led, but only while it has run since before the leader's epoch; that rule is neither built nor model-checked |
| A feed that is cut within a line adds that line's prefix until it recovers | Kept at first, then [held](feed-state.md#truncated-lines) where the feed's last complete file shows the truncation |

## The client's links

| Change | Why |
|---|---|
| The request checker allows the second member's request within the send window of the stagger, not 1 µs, and within 40 ms while joining, not 0 | **Wider**: each request has its own delay. `stagger-follows-lookup` still shifts it by nanoseconds and is caught |
| It expects retries to grow by an eighth and to stay at the tick, and one shorter gap when a handshake ends them | Follows the new backoff. The limit of 100 requests in 600 s stays, and the waits fell from 5, 27 and 125 s to 4, 9 and 32 s |
| `client_that_returns_from_a_full_group…` waits two timeouts for paired slots too | They probe now |
| `lane_requests_on_a_new_network…` expects ranges that end at a multiple of the lane, not equal ones | The frontends are asked in random order. It also checks now that no old version is named |

## Browser interfaces

| Change | Why |
|---|---|
| `queued_check_is_refused_within_three_seconds_of_the_expiry` stops an operator's stores and workers, not its frontends | Silent frontends now end the check long before the expiry. The limit is the same |
| Safe Browsing: a filter by threat type hides no match | The previous expectation was the wrong answer |
| A URL that an earlier request checked is refused for another API key or user, not for every request | The same caller now has a cache, which the test also asserts |
| The extension's tests of suspected links expect a separate tab | They also count the requests now |

## Admission and the simulator

| Change | Why |
|---|---|
| The response checker lets a response move if its client's request is at most one deadline old, also when another response came between | **Wider** by that one gap. The response to a late request is still due when the next request moves the session back. The limit of half a tick stays |
| It counts up to two unanswered requests, not one | A paced status may leave after the next request has arrived. Each status still needs its own request |
| The request checker accepts the join pace with a new route after a handshake reply, at a tick over the deadline | **Wider.** A client starts new links when its sessions have expired at both operators (seed 300) |
| The gap that ends a client's retries may be a tick and its send window, not exactly a tick | **Wider** by the window that every other gap has (seed 1450) |
| Tolerated seeds with the links of `fleet` have its freshness bound of 20 ticks, not 7 | A client keeps a version for at most half the bound, so at 7 ticks a check with four lookups timed out (seed 1221). Other schedules keep the short bound |
| One gap of a retry's length may be followed by the normal tick | It is then the random gap between the two paces (seed 1961) |
| `prefilter_of_an_isolated_client_expires` also withholds the static files until its recovery | A client now downloads without its operators, so the planted `ignored-lease` gave no stale answer |
| Ticks of over 1 s have their own limit of 10% exempt gaps | These seeds are new, and a link's first of about 20 ticks is exempt. The others keep 2% |
| A run ends 25 s after its final checks, or with their last result; busy and idle runs are compared until the earlier end | The check timeout at the 30 s tick is 300 s. Every final check must still be answered |
| The queue's bound is checked only for clients with an unfinished check | It costs less with hundreds of clients. Lookups that outlive all their checks are noticed at the client's next check |
| `prefilter_answers_at_once…` waits 33 s for a record, not 31 | A record takes up to a tick and the deadline, so the test depended on the client's random phase |
| `second_member_adopts_the_ticket…` expects an index in each member's half, not the lowest and highest | Leases are offered at random |
| `different_keys_at_the_two_members…` allows 60 answers, not 69 | Stricter |
| The review's four flood tests omit their runs without a flood. One has one seed instead of six, and one 270 s at ten times the drift instead of 1,800 s | CPU time. The test of an inherited rate has 50 leases, so that random offers reuse them |
| `serves_filter_files`, from `29c2bbb`: recovery needs no prefilter while a scenario has switched the static files off | A client cannot get a first prefilter without them. No random seed sets it; the scenarios that do test lookups without a current prefilter, or assert its version themselves |

## The guard of the list

See [the guard](list-guard.md).

| Test | Change |
|---|---|
| `watched_feed_truncated_at_any_offset…` | Moved from a cluster to `blindlist-sources`, with nine samples instead of five, with and without `rolling_window`. It now also covers line ends |
| `publish_refuses_a_list_truncated_within_any_line` | Moved likewise, with all samples, updates and dry runs, and without padding. **Wider** in one case that the old sample lacked: a last line that spells a listed entry may remove up to five others |
| `feed_that_never_has_a_final_newline…` | A new unterminated line now waits for the next file, and `rolling_window` replaces the timer of one day |
| `fall_is_measured_from_the_peak…`, `loss_must_exceed_both_limits` | Deleted with their rules. The model of the property test has the new rule, and also puts four operations into a version |

## Downloads through the pointer

| Test | Change | Reason |
|---|---|---|
| `twelve_hours_of_versions…` | Expects 11 deltas instead of 145, and no error status | Deltas are merged |
| `snapshot_replaces…` (two tests) | A missing delta leads to a snapshot after ten minutes instead of 0 or 30 s | One error page must not cost 48 MB |
| `file_served_as_a_delta_must_be_that_delta`, `failed_snapshot_reload…`, the fuzz target `filter_file` | Go through the loader | Manual installation is gone |
| `interrupted_snapshot_download_resumes_after_a_restart` | Expects the offset rounded to a chunk | An exact offset identifies the device |
| `agent_loads_the_filter_over_http` | Expects the prefilter of the agent's version instead of version 2 | The agent may be ready while the operators serve version 1, and no longer runs ahead of them |
| `client_test.c` | A second client on a locked directory starts and reads it | A state directory no longer fails a start |
| `client_follows_a_restored_history_with_a_lower_epoch…` | 30 seeds instead of one, with 5 s instead of 4 | Two located slots take up to two ticks and the deadline |

## Eight live versions

| Test | Change |
|---|---|
| `rolling_restart_keeps_the_newest_version…`, `expect_refusal_until_renewal` | Expected no validity for a superseded version within its bound. They now expect one that counts down; expired versions still get none |
| `store_that_may_not_vote_finishes…` | A version may now be staged without votes. It is then saved before the renewal, whose number is one higher |
| `receipt_from_before_a_wipe…` | Stores must hear the other operator to vote, so the partitions start later. It still catches `ignored-incarnation` |
| `worker_that_missed_versions…`, `prefilter_stays_usable…` | Eight held versions; the former 120 s as a constant |
| The review's `only_publisher_restores_a_quorum…` | [No rule allows it](versions-window.md). `store_that_must_wait_for_a_dead_peer…` expects the wait, the name of the store and the recovery |
| The review's `every_store_vouches_after_random_restarts…` | Passed its 300 seeds, and keeps 60 |
| The liveness checker | Its exemption for checks that span three versions is removed |

## Second reading of the changes since 0.2.0

A reader who wrote none of them compared every changed or deleted line of a test, checker, planted bug, fuzz target and CI script from `302496a` to `199bc48`.
Entries of that range that this table omits are accepted for their stated reason. *Unlisted* changes had no entry.

| Change | Verdict |
|---|---|
| `expect_refusal_until_renewal` | **Weaker.** It accepted a validity that counts from the store's restart. **Restored**: the limit counts from the successor's first certificate |
| The queue's bound only for clients with an unfinished check | **Weaker. Restored** for the first ten clients, which are all clients of every seed of 0.2.0 |
| *Unlisted:* the second member's request at a wake needed no delay above the stagger | **Weaker. Restored**, except while the client joins |
| The fuzz target `filter_file` compared only the version number | **Weaker**: an accepted, altered payload passed. **Restored** for each snapshot and delta that the download needs |
| *Unlisted:* `baaa731` deleted the planted bug `spare-answers-in-order` | **Weaker.** Its test passes with the bug, because the limit on session churn hides it. A unit test of the ordering now has a planted bug of that name. The marking of such answers is tested only together with that limit |
| *Unlisted:* `worker/load/tests.rs` replaced `worker/speed/tests.rs` | Stricter: all four tests remain with their limits, at 99% of the capacity instead of 96%, and with a feedback delay |
| *Unlisted:* a quarter of the pool seeds have the schedule `SingleWorker`, and one seed in 16 the links of `fleet` | Accepted. The seeds still reach every earlier minimum count |
| *Unlisted:* the response checker does not see the misbehaving sessions | Accepted. They are new, and it sees all other links |
| *Unlisted:* a killed client may omit the second copy also without a stagger | Accepted. Each copy now has its own send time |
| *Unlisted:* the checker of provisional results excuses a removal for each expression, not for the URL | **Wider**, and correct: the cache holds expressions |
| *Unlisted:* `repeated_pauses_of_both_members…` queues the requests in the test | Accepted. The pauses and assertions are the same |
| *Unlisted:* `upgrade-from-0.1.0` no longer mixes both releases | Accepted. `wrong_identity_or_prologue_never_connects` covers the refusal, but no test covers the log line |
| *Unlisted:* `audit` ends a UDP link's admission with that of a stream from its address | Accepted. It applies only to a link without an admission of its own |
| *Unlisted:* `rejected_input_replaces_no_file…` passes `--allow-shrink`; a record after a network change within 4 s instead of 6 | Accepted; stricter |
| *Unlisted:* the tests of `BlindlistProcessDown`, `BlindlistListOld` and `/health` | Stricter: they also compare the text. The second now expects one alert for all nodes |
| `fall_is_measured_from_the_peak…` was deleted with its rule | **Narrower**, by decision. A feed that loses under a fifth in each file, and keeps its last entry or adds one, is never held |
| `only_publisher_restores_a_quorum…` expects a wait | Accepted as a documented limit of availability |

## After that review

| Change | Reason |
|---|---|
| `withdrawn_row_cancels_other_rows_in_either_order` expects `block unblock block` to be unlisted, and checks the report | The rows need not be in the order of time |
| `covers a false match with a neutral page…` no longer expects the origin's next suspected page to be uncovered | That page may be listed, as `covers a listed page after a false match on its origin` shows |

## Second reading of the changes since `a0def54`

A reader who wrote none of them compared every changed or deleted line of a test, checker, scenario and CI script up to `5eee20b`. The table omits changes that only follow
a new signature, or add a case. [Bug 602](bug-602-loosened-checks.md) and [bug 603](bug-603-checker-exemptions.md) have the verdicts on earlier changes.

| Change | Verdict |
|---|---|
| `prefilter_of_another_manifest_proves_nothing`: a newer prefilter's match waits | Stricter. It had asserted bug 201 |
| `prefilter_answers_while_every_caller_slot_is_taken` accepts 9 checks, not 64 | Accepted. The others could not finish. It now also requires the 9 answers, and a unit test has the limit of 64 callers |
| The simulator's ledger and its durability checker follow parents instead of consecutive numbers | Accepted. Without a restore they require the same versions |
| `allows_repeated_numbers` in the cluster of `tests/versions` | Accepted. Only one new test sets it, after it has rolled back every disk |
| `each_corrupt_file_is_detected_and_replaced` treats `save-times` like `state`; two tests handle a worker's file `owner` | Accepted. These files are new, and the others are checked as before |
| Feed and `publish` tests expect a hold or refusal where they expected success, and gzip is no proof of completeness | Stricter. They had asserted bugs 303, 304 and 306. `large_fall_is_held…` briefly lacked its complete file, and has one again |
| `rolling_window_follows_any_size…` no longer applies a fall to a tenth at once | Accepted. The fall is still tested: it is held, and applies with the next file |
| A mistake in one feed's settings no longer stops the others | Accepted. The test requires that feed to stay unchanged |
| The model in `sources/operations.rs` keeps manual entries under `allow`, and records every delete | Stricter. It had modelled bug 301 |
| An extension test waits for a covered page's commit, not its load | Accepted. That page is now paused, and the assertions are unchanged |
| `safe_browsing_port_taken.py` uses the packaged socket unit | **Narrower.** It shows that the packaged port cannot be taken. A port that the agent binds itself, as in a local cluster, still can |
| `.ci/checks/transports` adds no source routes | Stricter. They hid bug 505 |
| `client_leaves_a_group_that_is_cut_off…` allows 33 ticks instead of 21 for a group without stores | **Weaker**, as the cost of [bug 764](bug-764-clients-leave-serving-group.md). The client now leaves only after its version has expired, so it is refused for some ticks |

A reader who had written none of the fixes made or read these further changes:

| Test | Change | Verdict |
|---|---|---|
| The request checker's first gap after a pause | It has the send window of 20 ms. | Accepted: every other gap has that window. |
| `entry_that_covers_a_popular_site_is_held_until_it_is_accepted` | `allow google.com` must fail and name the narrower entry that stays listed. | The earlier form asserted bug 307. The held entry must still be gone afterwards. |
| `agent_moves_to_a_larger_generation_without_a_gap` | "Retire the old generation" runs with the variables of generation 2, as in the manual. | No assertion changed. |
| The fuzz target `node_files` | The worker's new `owner` file is no table file. | The rule for every earlier file is unchanged. |

## Second reading of `e6d778c` in `import/formats.rs`

The reader did not write that commit.

| Change | Verdict |
|---|---|
| `line_that_may_have_columns_is_one_entry_and_is_reported` has `,kit` and `;kit` instead of `,phishing` and `;phishing` | Accepted for the two pages, where it asserted bug 308; the delimiters and assertions are the same. **Narrower** in three points: no test required that `host/,phishing` is exactly one entry, or that quotes and `format = "plain"` make a labeled line one entry, and none had a defanged URL before a label. All are **restored** in `page_with_a_threat_label_is_listed`, and pass |
| `other_spellings_list_the_same_entry` lost `http://a.test/x[.]y` | Accepted. It asserted bug 744. `defanged_path_lists_both_readings` still requires the literal entry, and the exact set of entries |

Independent testers of the fixes after 918f9d9 read these changes:

| Change | Verdict |
|---|---|
| `plain_download_races_verdict` gives Chromium's temporary files 10 s more to disappear | As strict for any file that stays |
| The simulator's observer reads its counter for each datagram ([bug 608](bug-608-observer-drops-request.md)) | As strict |
| Five tests of the stores assert a version's parent instead of its number, which jumps after a start of all nodes | As strict for durability. The one with random faults no longer noticed a needless jump. Since [that jump was undone](bug-961-cold-start-abandons-publisher.md), they assert the number again |
| `expired_version_stays_expired_when_restarted_stores_save_its_successor` did the same | **Weaker**: it no longer reached the expiry check, and then restarted only one operator. It is **restored** to its first form |
| `abandoned_history_that_shares_its_numbers_moves_no_other_node` builds its fork from two clusters | As strict |
| The simulator wipes no abandoned disk, and a revoked store must hear no peer | Stricter |
| `cancel_ignored_after_move` detects the takeover by an unlisted URL, and three scripts use low ports | As strict |
| `next_generation_undoes_rollback` checks its precondition before the rollback, and forces a poll after it | Stricter |
| The models of `entry_model.rs` and `operations.rs` keep a delete through a repeated `allow --remove` (bug 1005) | As strict. The first copies the implementation's flag |
| `repeated_command_reaches_the_generation_that_missed_it` does the same | Stricter |
| `proposal_whose_number_a_jump_skips_is_removed` erases the stores, since a restart no longer jumps | As strict, and it now asserts the jump |
| `category_with_a_withdrawing_clause_needs_a_row_filter` expects a refusal (bug 1082) | **Weaker**: it required no withdrawal, and missed bug 1105. That case is **restored** |
| The model of `entry_model.rs` keeps a removal through a repeated rollback (bug 1067) | As strict, but its cases never reach the new rule. Only the scenario tests that fix |
| `plain_download_races_verdict` runs its three sweeps side by side | As strict: the same 90 trials and assertions |
| `stream_responses_burst` takes a new stream's tick size from the agent's other links | A first form did so for every link, which could be weaker. It now has the reader's form, which keeps every earlier verdict |

An independent reader compared the tests of 865e882 with those of 77993e1. None was weaker than at a0def54. `old_disks.rs` and `restores.rs` were weaker than at 77993e1 while the jump at a cold start was undone.

Independent testers of the fixes after 865e882 read these changes:

| Change | Verdict |
|---|---|
| `entry_model.rs` models the guard on a reset, and `repeated_command_reaches_the_generation_that_missed_it` removes its feed later | As strict |
| `replaced_publisher_host_lacks_next_site` and `early_export_skips_forwarding` accepted any failure | Weak. They now require the message |
| `stolen_pending_key_of_other_generation` rotates if the signature is refused | As strict. It still fails on 865e882 |
| Five tests of the stores compare parents, since a cold start jumps | As strict, except for the next row |
| `expired_version_stays_expired_when_restarted_stores_save_its_successor` and `expired_version_returns` now meet a jump | **Weaker**: they no longer reached the checks of the parent. **Restored** by further cases that restart one operator |
| The fuzz recording's second version jumps | **Weaker**: it had no consecutive successor. **Restored** by a third version |
| The extension's tests have timeouts, and repeat a request to close a tab; `replaced_file_is_deleted` has a file of equal size | As strict or stricter |
| The tests of stored directories expect the client file's first, and that of bug 412 counts distinct sequence numbers | As strict or stricter |
| The new tests of bugs 905, 843 and 612 | Weak, and not yet improved: the first compares no request counts, the second would pass if every later caller were refused, and the third rests on one seed |
| `upgrade_outdates_complete_download` is an expected failure again | The fix of bug 1084 is undone. Its case without additions has no scenario of its own |

Independent testers of the fixes after b996226 read these:

| Change | Verdict |
|---|---|
| b996226 let the browser harness tolerate a vanished download | **Weaker** in six scenarios. **Restored** |
| 5c618b1 removed the scenario of bug 1524 | **Restored**; it passes |
| The tests of bugs 843 and 905 count answers and requests; that of 612 fails without its fix | Stricter. Only those of 843 had a second reader |
| Eight tests of `versions` expect an unchanged jump before the publication | Stricter |
| The fuzz recording's jump has no changes | As strict, but it no longer has a jump with changes |
| `second_first_version_of_a_generation_is_numbered_above_the_lost_versions` expects that both starts jump | **Weaker** for bug 781: only its assertion on the message still checks the number that `init seed` signs |
| The response checker and `audit` accepted a padded reply | **Weaker**. **Restored**, with the fix of bug 409 undone |

A reader who wrote none of them compared the changes from e987cbe to 9672eea:

| Change | Verdict |
|---|---|
| `second_first_version_of_a_generation_is_numbered_above_the_lost_versions` checks the number that `init seed` signs | Stricter. A wait that this had added is removed again |
| `seed_clock_repeats_restore_number` seeds again if `init push` refuses a repeated seed | **Narrower**: at an offset of an hour it now tests the refusal. Only its new variant, at 50 s, restores such a file. Both fail on e987cbe |
| The expected failures of bugs 1627, 1801, 1803, 1862, 1901, 1904 and 1922 to 1924 must pass | Stricter |
| The new `allow_fails_for_growing_feed` and `reused_address_revokes_other_host` passed if their commands failed otherwise | Weak. They now check those commands |
