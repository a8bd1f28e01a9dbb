# Bug 117: a worker overwrote another deployment's files

**Found by.** An independent tester of the lookup path.

**How it showed.** A worker that started on another deployment's directory logged "corrupt", kept running and replaced the table.

**Cause.** The files have a checksum that is keyed by the deployment, so another deployment looked like damage.

**Fix.** A worker records its generation and root keys in the file `owner`. It exits before any write if that names another deployment and a table is
beside it.

**Test.** The scenario `worker_overwrites_foreign_data`. Two tests that list or corrupt a worker's files now leave `owner` out.

**Cost.** One small file.

**Open.** A directory that only an earlier release has used has no such file, and its table, a cache, is still replaced. Root keys enter those files only
as the key of the checksum, so they equal the worker's own files with a damaged checksum, which it must replace
(`known_issue_117_worker_keeps_a_foreign_table_of_a_release_without_owner_files`).
