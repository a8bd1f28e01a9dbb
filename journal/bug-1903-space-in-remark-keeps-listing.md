# Bug 1903: Unicode spaces or angle brackets in a remark kept a withdrawn entry listed

**Found by.** An independent tester of the fixes of bugs 1800 to 1840.

**How it showed.** As in [bug 1800](bug-1800-punctuation-in-remark-keeps-listing.md), with other characters.

**Cause.** The fix of [bug 1624](bug-1624-threat-after-punctuation.md) ended a clause at every character outside a list.

**Fix.** The list now names the separators: dashes, arrows, `!`, `?` and an ellipsis, beside the earlier ones.

**Test.** The scenario `space_in_remark_keeps_listing`.

**Cost.** It caused [bug 2040](bug-2040-threat-after-line-break.md).
