# Bug 2205: a site that returned to its host accepted an export from before its removal

**Found by.** An independent tester of the fix of bug 1803.

**How it showed.** After an export, the new site was moved away, and `feeds end-forwarding` and an `allow` succeeded. The site was moved back, and `init seed` accepted that export.

**Cause.** Only a forwarded change drew a new [export token](bug-1803-export-before-refill-seeds-generation.md), and a first seed did not compare it.

**Fix.** Every confirmed change draws a token. A first seed compares it too, if an old publisher on the host answers.

**Open.** A first seed still needs no answer, because a standby may have made the export. So a returned site accepts its old export while the old publisher of its host is stopped or has no quorum. The scenario `stopped_publisher_admits_returning_export` is expected to fail.

**Test.** The scenario `returning_site_accepts_old_export`, also with `--second-attempt`.

**Cost.** If the old publisher restarts between the export and `init seed`, the export must be repeated.
