# Bug 864: `Retry-After` turned a failed update into a success

**Found by.** An independent tester of the embedded client.

**How it showed.** One mirror sent `Retry-After` and the other was frozen. A client without links reported a successful update.

**Cause.** A source that was skipped did not count as failed.

**Fix.** Every source without a result counts.

**Test.** The scenario `retry_after_hides_frozen_mirror`.

**Cost.** None.
