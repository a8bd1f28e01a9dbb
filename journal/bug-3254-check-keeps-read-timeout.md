# Bug 3254: `check -` reported a healthy agent as unavailable after a change to a longer tick

**Found by** an independent test, client limits 8.

**Symptom.** After a change from 3.1 s to 30 s, a listed URL with a long detail got `agent_unavailable` after 72 s.

**Cause.** The read timeout came from the first `hello`.

**Fix.** At a read timeout the stream reads the `hello` of a second connection, and keeps waiting if that allows a longer timeout. So an agent that greets but never answers still ends in a refusal.

**Tests.** `read_timeout_follows_the_check_timeout_of_the_agent` in `agent_api.rs`. The script of the find takes over 100 s, and is not in CI.

**Cost.** A stopped agent is reported up to 10 s later.
