# Bug 1644: a revoked host stopped the renewal of all other keys

**Found by.** An independent tester of the operator's tools.

**How it showed.** Until the host had requested new keys, `init sign` signed nothing for its party.

**Cause.** The command signed all requests or none. Likewise, the host's old delegation prevented the retirement of a root.

**Fix.** It signs the other nodes and the directory, and then fails and names the revoked nodes. A retirement ignores the delegations of revoked keys.

**Test.** The scenario `revoked_host_blocks_renewal`, and `root_is_replaced_while_a_revoked_host_awaits_its_keys`.

**Cost.** None.
