# Bug 3075: a text report listed its references

**Found by** an independent test, contracts 5.

**How it showed.** The link below "FURTHER READING" was listed.

**Cause.** Headings were skipped as single unreadable lines.

**Fix.** A plain list is refused if a heading names references or harmless sites, or if it has two other headings that name no threat and under 100 entries for each.

**Test.** `report_with_sections_is_refused_unless_…`.

**Cost.** Such a list needs `#` before its headings, or `format = "plain"`.
