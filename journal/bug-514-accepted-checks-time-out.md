# Bug 514: Accepted checks timed out when several callers used an agent

**Found by.** Independent testers of the client and of recorded histories.

**Symptom.** Without any fault, checks of 50 callers were all accepted and many timed out. Two later callers also made an earlier caller's accepted
checks time out.

**Cause.** Admission bounded each caller's share but not the sum, and callers took turns whatever the deadlines were.

**Fix.** A check is accepted only if the slots that are answered before its deadline carry all queued lookups and its own. The slots left over are the
number of times that it may be overtaken. Callers take turns until some check has none left, and the oldest lookup then goes first. In a generation
without a prefilter and with few slots, the default timeout grows by two deadlines, so that one caller's full queue leaves room for another's largest
check.

**Test.** `later_callers_take_turns_but_make_no_accepted_check_time_out`,
`check_of_a_new_caller_is_refused_beyond_the_slots_of_its_timeout_or_the_caller_limit`, and the scenarios `client/accepted_checks_time_out.py` and
`checker/later_callers_displace_checks.py`. `prefilter_answers_while_every_caller_slot_is_taken` asserted that `fleet` accepts 64 checks, of which
nine or ten could finish. It now asserts that nine are accepted and answered; the limit of 64 callers has moved to the new unit test.

**Cost.** In `fleet`, nine waiting lookups of other callers make the next check `queue_full`, where it used to get its turn and make another time out.
It is still `suspected`. One caller holds at most five.
