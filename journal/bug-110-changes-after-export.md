# Bug 110: changes after the export reached only the old generation

**Found by.** A review of the manual's limits.

**How it showed.** `publish` and `allow` were confirmed by generation 1 after its export. Clients that moved to generation 2 lost them.

**Cause.** Nothing connected the two publishers; the manual asked the user to repeat each command.

**Fix.** `export --feed-state` marks the next site on the host before it reads. After the old publisher has saved a change, it tests that mark, and
repeats the request on the next publisher's socket before it confirms. A change that finds no mark was saved before the export began. Freezing the old
list was rejected, because clients move over weeks and a false positive must still be removable. A standby's host never sees the export, so a standby
repeats changes as soon as the next site is configured.

**Test.** `change_after_the_export_is_confirmed_only_once_both_generations_have_it`.

**Cost.** While two generations are configured, a large manual change is in memory twice. A change that is sent to
the new generation does not reach the old one.
