# Bug 116: `rolling-restart` skipped an unreachable publisher

**Found by.** An independent tester of the operator's tools.

**How it showed.** If the first query of the only publisher failed, the command printed nothing and exited with 0.

**Cause.** Every silent publisher was taken for a standby.

**Fix.** A silent publisher is a standby only while another reports that it leads. Skipped nodes are named, and a selection of only those fails.

**Test.** `only_a_standby_of_a_leading_publisher_is_skipped`; the scenario `rolling_restart_skips_publisher`.
