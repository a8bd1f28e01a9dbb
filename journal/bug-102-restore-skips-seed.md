# Bug 102: a restore skipped the seed file and reported success

**Found by.** Independent testers of the stores, the operator's tools and the packaged set-up.

**How it showed.** With `lost+found` in a data directory, or after a unit had started on the empty disk, `init push --seed` exited with 0 and seeded
nothing. The next feed poll or publication became version 1, and clients answered `not_listed` for the backup's 5,000 entries.

**Cause.** The host skipped every directory that had any entry, and reported nothing. An empty publisher with empty stores took itself for a new
deployment.

**Fix.** The host decides by the files of saved versions and by the directory's lock, and returns an outcome for each store and publisher, which
`push` prints and checks. A publisher creates version 1 by itself only while `public/new-list` exists. Only `cluster generate` writes that file, and
the first seed or version removes it. The opposite marker, "this deployment had a list", was rejected: it is lost with the hosts, exactly when it is
needed. The block "Restore" stops the nodes first.

**Test.** `empty_nodes_start_no_list_and_take_the_backup_beside_other_files`; the scenarios `restore_skips_mounted_disk`, `restore_skips_seed_file`
and `restore_skips_running_nodes`.

**Cost.** A site needs `init seed` for its first version. `--seed` needs the same release on the administration machine and the hosts.
