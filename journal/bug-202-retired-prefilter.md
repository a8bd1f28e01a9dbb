# Bug 202: A retired prefilter answered after the slots' newer version had

**Found by** an independent tester of the client.

**Symptom.** With its mirror down, an agent stayed `protected`, answered `listed` from version 10, and then `not_listed` from version 2 for a URL that version 3 had added.

**Cause.** A prefilter stays valid for up to the freshness bound after the workers have dropped its version. It kept answering misses while matches went to the slots' version,
and the protection state asked only whether it was valid.

**Fix.** A client whose slots have left its prefilter's version is `degraded`. The prefilter answers until a check has been answered from the newer version, and no longer
(`AnsweredVersion`, see [bug 201](bug-201-prefilter-ahead-of-slots.md)). Its remaining validity is then 0. Neither the state nor the traffic depends on that check.

**Tests.** `retired_prefilter_is_degraded_and_answers_only_until_the_slots_have` in the simulator and `older_prefilter_answers_nothing_after_an_answer_from_the_links` failed with
the fix disabled. `scenarios/prefilter/protected_with_retired_prefilter.py` runs the real programs.

**Cost.** A real agent in `fleet`, with a tick of 3 s and no mirror during an update of 60,000 entries, refused this many of 100 unlisted URLs with four expressions:

| The prefilter's version | Before | After |
|---|---|---|
| Is still served | 0 | 0 |
| Is retired, and no check has needed a slot since | 0 | 0 |
| Is retired, and a listed URL has been answered from the newest version | 0, all from the older version | 100, with `too_many_lookups` |

The last row lasts until the mirror returns. Before, the same refusals began when the prefilter expired, at most ten minutes later. Ending the prefilter's validity at its retirement
would have been simpler, but would refuse in the second row too, where nearly all clients are.
