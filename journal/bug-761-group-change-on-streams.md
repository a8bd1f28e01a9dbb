# Bug 761: On streams, every change of group refused checks

**Found by.** An independent tester of the fixes to the lookup path.

**Symptom.** A drain left stream agents `operator_unreachable` for one tick less 6 s.

**Cause.** The first request to the new group precedes its stream and goes to blocked UDP, but it started the operator's silence timeout.

**Fix.** That request withdraws the timeout, unless the operator is silent already.

**Test.** `scenarios/lookups/drain_refuses_checks_on_streams.py`.

**Cost.** If the new group is unreachable, that is noticed one tick later.
