# Bug 3108: `export --feed-state --version` could omit confirmed changes

**Found by.** The open part of [bug 1803](bug-1803-export-before-refill-seeds-generation.md).

**How it showed.** With `--version`, the export for a new deployment needed no freeze, and accepted any version.

**Cause.** The option was the only way to export without a publisher, and skipped every check.

**Fix.** The stores must confirm that the version is the newest. Unless it is frozen, the exporting store must also have heard no publisher for 5 s. If the stores cannot run, no evidence exists, and `--discard-later-versions` states the consent.

**Test.** `export_of_a_list_that_is_not_frozen_needs_the_newest_version_and_no_publisher`.

**Limit.** An old publisher that someone starts after such an export can still confirm changes, as one can after `feeds freeze --end`.
