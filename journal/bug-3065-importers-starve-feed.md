# Bug 3065: takeovers kept a feed from being imported

**Found by** an independent test, operator limits 1 and 3.

**How it showed.** With regular commands at a restarted publisher, no delivery of a feed was ever imported. Without commands, two importers deposed each other at every poll, and each feed got every second delivery.

**Cause.** A change of term restarts the poll intervals of both publishers, so the last importer took over just as the leader began the import that would have relieved it. The importer then needed two versions, and a command may depose it after the first.

**Fix.** A deposed publisher's first interval is longer by half. The version with which an importer takes over has its import, unless the leader has imported that feed or the settings meanwhile.

**Test.** `first_version_of_the_last_importer_has_its_import_…`, and `deposed_importer_takes_over_only_after_…`. The finder's scripts failed before and pass now, the first also with a single delivery. A shorter scenario of the second passed without the fix too, and was dropped.

**Cost.** A file that precedes a takeover can wait half a poll interval longer. A leader's import that takes over half an interval can still be interrupted by the importer of that feed, which then imports it.
