# Bug 705: a store with a losing proposal did not catch up

**Found by.** An independent tester of the stores.

**How it showed.** A store returned with a staged version N, while another N had become its peers' oldest snapshot. It downloaded nothing.

**Cause.** The staged version counted as held, so the store waited for deltas that no peer had.

**Fix.** It counts only while no certificate contradicts it.

**Test.** The scenario `losing_proposal_stalls_store`.

**Cost.** None.
