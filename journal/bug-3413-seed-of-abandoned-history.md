# Bug 3413: stores that were seeded with the backup of an earlier restore never joined

**Found by.** An independent test of the fixes for [bug 3101](bug-3101-cancelled-restore.md) and [bug 3109](bug-3109-seeded-store-never-joins.md).

**How it showed.** After a restore and the retirement of a root, an operator refilled its three stores with `init push --seed` and the restored backup. They never caught up.

**Cause.** The backup belongs to the abandoned history, and only `--restore` writes the certificate that ends it. A store with a version does not follow a retired root's certificate alone.

**Fix.** Without `--restore`, the push leaves out a seed file that precedes the site's last signed restore, and says so. The empty stores refill from their peers.
Writing the certificate was rejected, since a site whose stores are all empty cannot tell a started restore from a cancelled one.

**Test.** The scenario `restored_backup_seeds_stranded_store`.

**Cost.** Such a file no longer shortens a recovery. A newer backup does.

**Limit.** The site must still have the three signatures of that restore.
