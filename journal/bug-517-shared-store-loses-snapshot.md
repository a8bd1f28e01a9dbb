# Bug 517: After a change of filter source, the old connection deleted the new one's snapshot

**Found by.** An independent tester of the embedded client.

**Symptom.** A slow mirror was replaced during a download. When that download ended, the agent reported `write_failed` on a healthy disk and stored no
further version.

**Cause.** Both connections share one store. Logging a snapshot removed the previously logged one, whoever still read it.

**Fix.** The store counts the users of each snapshot, and removes the file only when neither the log nor a connection needs it. For the same reason a
download no longer removes a partial file that another connection has locked.

**Test.** `two_connections_of_one_store_keep_their_snapshots_until_neither_the_log_nor_they_need_them`, and
`scenarios/prefilter/changed_source_loses_snapshot.py`.

**Cost.** During a move the directory holds the snapshots of both connections.
