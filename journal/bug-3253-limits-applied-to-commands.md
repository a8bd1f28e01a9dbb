# Bug 3253: The limits on checks blocked or misread commands

**Found by** an independent test, client limits 5 and 6.

**Symptom.** With 1,024 checks in flight no `cancel` was read. At the total of 64 MiB, `cancel` gave its check a false `queue_full` result, `watch_status` ended the connection, and a listed URL of 16 bytes was refused without `suspected`.

**Cause.** The agent reserved a check and its bytes before it knew what the line was.

**Fix.** A line of up to 4 KiB is parsed first. A command then never waits for a check to end, and takes no bytes. Short checks have 256 KiB per connection that its long ones cannot take. Accepting every short line, as the find suggested, would have allowed 1 GiB.

**Tests.** `scenarios/agent/full_connection_ignores_cancel.py` and `cancel_is_read_as_check.py`.

**Cost.** A connection can hold 512 KiB beyond the shared total, instead of 256 KiB.
