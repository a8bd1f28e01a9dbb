# Bug 3435: a stray word can refuse a plain list as a report (open)

**Found by** an independent test of the fix of [bug 3075](bug-3075-report-lists-references.md), which causes it.

**How it shows.** The line `reference` among 3,000 hosts refuses the file, and so do two other words in a short list with a blank line after each entry. The feed keeps its earlier entries, and the fault names the line and the remedy, `format = "plain"`.

**Cause.** Such a line looks like the heading of a section with harmless links, and listing those is worse than a refusal.

**Test.** The scenario `stray_word_refuses_feed`, which is expected to fail.
