# Bug 3072: a STIX revocation missed the other files of its publication

**Found by** an independent test, contracts 5.

**How it showed.** The indicator of the first day stayed listed.

**Cause.** Versions were compared within each file.

**Fix.** They are also compared across files. An entry stays if any other row lists it.

**Test.** `highest_version_of_an_indicator_in_any_file_applies_…`.

**Cost.** An import keeps each indicator's version in memory until its last file.
