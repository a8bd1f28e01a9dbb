# Bug 401: a key that one generation had revoked published in the other

**Found by.** An independent tester of the key lifecycle.

**How it showed.** After a rotation of the publisher's key in both generations, the revoked key of the first led the second, and an agent answered
from its version.

**Cause.** A delegation names no generation, but each site had its own copy of the key statement. The copies forked at the first revocation.

**Fix.** One ledger beside the root key holds the party's statement, and every command with that key merges it with the site's. Revocations are
compared as sets, so the merged statement replaces both forks. `init push` forwards a new statement to the other sites' stores or publishers, and
waits until one reports it. Those nodes poll the file `reload-request`, since the management endpoint is read-only.

Binding delegations to a generation was rejected on paper: every installed client would reject the first renewed delegation.

**Test.** `push_of_one_generation_revokes_in_the_running_nodes_of_the_other` (an operator's key),
`forked_statements_of_two_generations_fail_a_push_until_signing_merges_them`, `merged_statement_replaces_both_forks_and_keeps_their_revocations`; the
scenario `revoked_key_in_other_generation`.

**Cost.** The root key's directory must be writable, and a party's sites must share a parent directory. Where statements have forked already, an
earlier release accepts the merged one only in the generation that was signed first.
