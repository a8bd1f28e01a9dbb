# Bug 3301: a limit that is set during a resize stops publication for ever

**Found by.** An independent test, serving 2.

**How it showed.** An operator lowered `max_records_limit` while its workers fetched the table. No version was saved again, and nothing said why.

**Cause.** Its stores withheld their votes, and a proposal can never be withdrawn.

**Fix.** The table is [offered](table-transfers.md) first, and the leader withdraws it with the reason. It does the same when the workers time out. A store that still withholds a vote says so in its log and in `status`, and no limit holds back a table that the workers already have.

**Test.** `offers::limit_that_is_set_during_a_resize_ends_it_with_the_reason`, `offers::resize_that_the_workers_do_not_receive_ends_with_the_reason`, and the scenario `limit_set_during_resize_stops_versions`.
