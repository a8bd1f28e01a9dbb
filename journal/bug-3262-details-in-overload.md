# Bug 3262: A decided check was refused in overload before it had its long detail

**Found by** the tests at the limits.

**Symptom.** With 40% of the slots refused, checks with long details ended in `operator_refused` after their decision.

**Cause.** A new version discards the collected chunks, and one failed slot denied the check the second timeout that is meant for that.

**Fix.** A decided check gets the extension despite failed slots. A global refusal prevents it explicitly. A check that only collects details no longer suspends the turns of other callers during its extension.

**Tests.** `decided_check_collects_its_detail_despite_failed_slots_and_a_new_version` and `silent_operator_ends_a_decided_check_at_once`. The share of completed details under real overload was not measured again. With a version every four ticks, no timeout suffices.

**Cost.** More decided checks take up to twice the default timeout.
