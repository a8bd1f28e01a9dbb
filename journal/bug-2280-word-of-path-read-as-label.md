# Bug 2280: `https://a.test/my payload` also listed `a.test/my`

**Found by.** An independent tester of the fix of [bug 2142](bug-2142-threat-type-label-leaves-url-unlisted.md). No release had it.

**How it showed.** In a plain list, that line listed a page that it does not name, without a report. So did `?fields=id,payload`.

**Cause.** The fix took every value of a `threat_type` column for a label. That includes the ordinary word `payload`, and any text that starts with `social engineering`.

**Fix.** Only seven identifiers of Safe Browsing and ThreatFox are further labels, in their exact spelling. Every other line is read as before bug 2142.

**Test.** Further cases of `threat_type_of_another_source_is_a_label`.

**Cost.** `URL,payload` and `URL,social_engineering` are listed whole and reported, as in earlier releases.
