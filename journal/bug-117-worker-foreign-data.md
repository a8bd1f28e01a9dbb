# Bug 117: a worker overwrote another deployment's files

**Found by.** An independent tester of the lookup path.

**How it showed.** A worker that started on another deployment's directory logged "corrupt", kept running and replaced the table.

**Cause.** The files have a checksum that is keyed by the deployment, so another deployment looked like damage.

**Fix.** A worker records its generation and root keys in the file `owner`. It exits before any write if that names another deployment and a table is
beside it. Without that file, it exits if the table's manifest names another generation or spec.

**Test.** The scenario `worker_overwrites_foreign_data`. Two tests that list or corrupt a worker's files now leave `owner` out.
`worker_keeps_another_generations_table_of_a_release_without_owner_files` covers the manifest.

**Cost.** One small file. The first start without it reads one slice twice.

**Limit.** A directory that only an earlier release has used is still replaced if its deployment differs in nothing but the root keys. Its files have an unsigned
manifest, which names the generation but no key. Root keys enter only as the key of the checksum, and so do the worker's index and coding. The files therefore
equal those of the worker's own deployment with a damaged checksum or from another layout, which it must replace. The stores cannot tell either, because
retention or a restore may have removed that version. The table is a cache that its own stores supply again
(`worker_replaces_a_table_without_an_owner_file_that_differs_only_in_the_root_keys`, formerly an expected failure).
