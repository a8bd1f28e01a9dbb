# Bug 1244: `check` printed an answer after its version had expired

**Found by.** An independent tester of the clients.

**How it showed.** An answer waited behind a slow URL, and was printed as `not_listed` 66 s after a version had listed its URL. The freshness bound was 60 s.

**Cause.** The command prints in input order, and the socket's result had no expiry. The fix of [bug 901](bug-901-long-batch-returns-stale-answers.md) covered only batches within one process.

**Fix.** A result has `valid_ms`. It counts from the request, so that time in the socket's buffer counts too. An expired answer is requested again when its turn comes, and is refused if that fails.

**Test.** The scenario `check_prints_expired_answer`.

**Cost.** One more field on the socket. An agent of an earlier release does not send it.
