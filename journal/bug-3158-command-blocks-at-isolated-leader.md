# A command at a partitioned leader blocked until its timeout

**Found by** the author of [the election](publisher-election.md#what-remains).

**Symptom.** The command waited for up to 30 minutes, although a standby led after 6 s.

**Cause.** A publisher queued every request until it heard both quorums again.

**Fix.** `supervise_command` fails a command after 15 s in which its publisher has been isolated, and at once in a history conflict. The end of its connection then
[withdraws](bug-3150-lapsed-command-takes-effect.md) it. A publisher is not isolated before it has first heard the stores, nor while a store that it hears has no leader: no other publisher would do better.
A timeout in the state machine would also have failed the feed watcher's requests, and so delayed the imports after a partition until the next poll.

**Cost.** If all six stores are down for 15 s, commands fail instead of waiting, since that looks like an isolation.

**Tests.** `command_fails_only_in_a_lasting_isolation_or_a_conflict_and_names_its_effect`, `publisher_is_isolated_only_if_another_may_be_leading`,
and `scenarios/versions/command_blocks_at_isolated_leader.py`.
