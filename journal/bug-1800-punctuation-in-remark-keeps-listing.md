# Bug 1800: quotation marks or a percent sign in a remark kept a withdrawn entry listed

**Found by.** An independent tester of the fixes of the list.

**How it showed.** Under a `row_filter`, a row with `false positive (0% detections)` no longer cancelled the listing.

**Cause.** The fix of [bug 1624](bug-1624-threat-after-punctuation.md) ended a clause at those characters.

**Fix.** Marks of quotation and emphasis, `%` and the Unicode hyphens stay within a clause. [Bug 1903](bug-1903-space-in-remark-keeps-listing.md) has generalized that.

**Test.** The scenario `punctuation_in_remark_keeps_listing`.

**Cost.** None.
