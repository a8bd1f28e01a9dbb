# Bug 732: a running `check -` never reconnected

An independent tester of the clients restarted the agent, after which every line got `agent_unavailable`: `CheckStream` kept its first error.
It now connects again for new input if its connection has failed or was closed. It waits as long as the previous attempt took, so a stopped
agent does not cost one timeout for each URL. Test: `scenarios/agent/check_never_reconnects.py`.

The same tester saw `not_listed` for a listed URL in UTF-16 input that was cut within a code unit, and before a Latin-1 no-break space. Both
became a part of the URL. The first is now an error, and the second is trimmed. Tests: `url_lines.rs` of `blindlist-feed`.
