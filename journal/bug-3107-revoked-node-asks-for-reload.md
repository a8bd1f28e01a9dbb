# Bug 3107: revoked nodes asked for a reload, and were safe to stop

**Found by.** An independent test, operator 11.

**How it showed.** After a revocation that was pushed to one store, the revoked nodes reported `reload_required`. `status` approved their restart, after which they exited for good.

**Cause.** A node validated its files against the host's statement, without the one from its links, and `status` trusted that cause.

**Fix.** The node uses every statement that it holds. A revoked node hears no later one, so `status` also checks the delegation that the reload would install.

**Test.** The scenario `revoked_node_is_safe_to_stop`.
