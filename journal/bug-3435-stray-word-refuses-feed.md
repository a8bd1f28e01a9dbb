# Bug 3435: a stray word refused a plain list as a report

**Found by** an independent test of the fix of [bug 3075](bug-3075-report-lists-references.md), which had caused it. No release has it.

**How it showed.** The line `reference` among 3,000 hosts refused the file, and so did two other words in a list with a blank line after each entry. The feed kept its earlier entries.

**Cause.** The word alone made a heading, and a blank line counted even if every line had one.

**Fix.** A heading is set off from the entries, by a capital, punctuation or a blank line that the previous line lacks. Any other word is a stray one in a list of at least 100 entries. A word such as `reference` must have that many below it, and one such as `benign` after a blank line always refuses the file.
The spacing is now also carried from one block of the parser to the next. A heading at the start of a block of 64 KiB had been missed, so the harmless sites below it were listed.

**What remains.** `References` among hosts, or `references` above the last few, is the same text as a report's heading. It refuses the file, with the line and the remedy `format = "plain"`.

**Tests.** `report_with_sections_is_refused_unless_…`, and the scenario `stray_word_refuses_feed`.

**Cost.** A report of over 100 entries whose headings are single lowercase words, spaced like its entries, can list its references.
