# Bug 2142: `URL,SOCIAL_ENGINEERING` in a plain list left the URL unlisted

**Found by.** An independent tester of the publisher. A developer reproduced it.

**How it showed.** Only the whole line was listed, and reported, although `URL,phishing` lists the page.

**Cause.** The fix of [bug 308](bug-308-misread-lines.md) took its labels only from the values of a `status` column, and not from those of a `threat_type` column.

**Fix.** The threat types of Safe Browsing and ThreatFox are labels too, in their exact spelling. A first version accepted every value of that column, and caused [bug 2280](bug-2280-word-of-path-read-as-label.md).

**Test.** The scenario `threat_type_label_leaves_url_unlisted`, and `threat_type_of_another_source_is_a_label`.

**Cost.** A publisher parses each feed once more after the upgrade.
