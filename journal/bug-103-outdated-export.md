# Bug 103: `export` wrote an old version and reported success

**Found by.** Independent testers of the stores and of the operator's tools.

**How it showed.** With the publisher's disk full, versions 3 to 5 were confirmed and the backup had version 2. Once the disk had room, later exports
failed on the gap.

**Cause.** `export` took the newest version in a directory for the newest saved one. The publisher kept unwritten files in memory and never wrote
them.

**Fix.** Without `--version`, `export --config` asks the running node which versions the stores report. A confirmed version is on two of an operator's
three stores, so the second lowest report bounds it. The export waits up to 5 s for the directory to reach that number, and otherwise fails. It prints
the version and the number of records. After each successful write the publisher also writes the files that it holds in memory.

**Test.** `export_of_the_newest_version_needs_the_confirmation_of_a_running_node`; the scenarios `export_omits_saved_versions` and
`export_from_full_publisher_disk`.

**Cost.** A stopped node's files need `--version`.
