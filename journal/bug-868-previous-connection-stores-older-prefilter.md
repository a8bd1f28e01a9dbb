# Bug 868: the previous connection stored an older prefilter

**Found by.** An independent tester of the embedded client.

**How it showed.** An agent got another mirror during a slow download. After a restart it no longer suspected a new entry.

**Cause.** Both connections share one store, and the last to finish won.

**Fix.** A connection saves nothing over another's newer prefilter. It may still replace its own by an older one, as after a revocation.

**Test.** The scenario `previous_connection_stores_older_prefilter`.

**Cost.** None.
