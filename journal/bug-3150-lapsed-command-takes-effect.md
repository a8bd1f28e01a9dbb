# A lapsed `resize` undid a later one, and any lapsed command deposed the leader

**Found by** two independent tests, stores 9 and feeds 10.

**Symptom.** `resize` timed out at an isolated standby or a paused leader. The maintainer resized to another capacity at the new leader. When the first
publisher returned, it took over and applied the abandoned request: `max_records` fell from 4,000 to 2,500.

**Cause.** Only the planner of `ListEditor` asked whether the requester still waited, and a resize does not pass through it. A planner also runs after the
election, so every abandoned write stayed in the queue as a reason to take over.

**Fix.** `Submitter::run_request` requires the `is_current` test of each request, and withdraws a lapsed one from the publisher's queue between two steps.
The withdrawal of the first edit of a batch leaves the edits behind it queued. A version that has started is still saved; its parent is fixed, so it cannot follow a later one.

**Tests.** `command_that_lapses_at_an_isolated_standby_changes_nothing_and_deposes_no_leader`, `withdrawal_of_an_edit_does_not_fail_those_behind_it`,
and `scenarios/versions/abandoned_resize_undoes_later_one.py`.
