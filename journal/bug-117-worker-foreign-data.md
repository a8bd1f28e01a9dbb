# Bug 117: a worker overwrote another deployment's files

**Found by.** An independent tester of the lookup path.

**How it showed.** A worker that started on another deployment's directory logged "corrupt", kept running and replaced the table.

**Cause.** The files have a checksum that is keyed by the deployment, so another deployment looked like damage.

**Fix.** A worker records its generation and root keys in the file `owner`. It exits before any write if that names another deployment and a table is
beside it.

**Test.** The scenario `worker_overwrites_foreign_data`. Two tests that list or corrupt a worker's files now leave `owner` out.

**Cost.** One small file. A directory that only an earlier release has used has none, and is still replaced; the table is a cache.
