# `status` permitted the stop of a publisher that a restarting store needed

**Found by** two independent tests, stores 2 and operator 12.

**Symptom.** With five voters a standby was "not safe to stop", and with four it was safe. `rolling-restart` restarted it, its new process confirmed no leader, and every
check was refused until the dead store returned. A leader whose status query had failed was safe as well.

**Cause.** `check_publisher` read the voters only from the stopping publisher's report, and only if that was ready. Not ready and unknown both meant safe.

**Fix.** A publisher may stop only if some publisher's report shows six voters, and the report of a stalled link thread shows none. The only exemption is a process that
says that it has never synchronized, and so neither leads nor confirms. A report of an earlier release lacks that field, and gets no exemption.

**Tests.** `publisher_that_may_lead_or_confirm_may_stop_only_while_some_publisher_hears_every_store_vote` replaces `leading_publisher_may_stop_only_while_every_store_votes`,
whose third case asserted the bug. `status_permits_restart_of_needed_standby.py` and `silent_leader_is_safe_to_stop.py` are in `scenarios/operations`.
