# Bug 764: Clients left groups that answered every slot

**Found by.** An independent tester of the fixes to the lookup path.

**Symptom.** While an operator's stores could not vouch, all its clients changed group and lost two or three slots. The fix of bug 509 had caused it.

**Cause.** A falling validity counted as a failure of the group, although it comes from the stores and is the same in every group.

**Fix.** A share always ends an outage, and only a group that lists no version at all counts as stale.

**Test.** `scenarios/lookups/clients_leave_serving_group.py`, and `client_loses_no_slot_while_the_validity_of_its_version_runs_out`, which came with
the fix.

**Cost.** The clients of a group that alone has lost its stores now move after their version has expired, and are refused for about six to ten ticks.
`client_leaves_a_group_that_is_cut_off_from_its_workers_or_stores` allows 33 ticks instead of 21 for that case.
