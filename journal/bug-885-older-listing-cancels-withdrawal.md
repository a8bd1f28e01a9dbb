# Bug 885: an older listing cancelled a later withdrawal

**Found by.** An independent tester of the fixes of the list.

**How it showed.** A URL with a later `false positive` row was listed if the table had two time columns, or if that row had only the date of the listing's timestamp.

**Cause.** The fix of bug 314 compared the largest number in any time column, in any notation, and took a date for its midnight.

**Fix.** A listing wins only if its earliest possible time follows the withdrawal's latest, and every time column of both rows has the same notation.

**Tests.** `withdrawal_wins_unless_the_listing_is_certainly_newer` and `listing_is_newer_only_if_every_time_column_shows_it`.

**Cost.** In other tables a really newer listing loses, and is reported.
