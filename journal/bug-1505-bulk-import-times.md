# Bug 1505: a bulk import with consecutive Unix times turns a file's times into dates

**Found by.** An independent tester of the fixes of bugs 1400 to 1443.

**How it showed.** 2,000 of 3,002 rows had consecutive seconds that also read as `DDMMYYhhmm`. An entry that was listed again after its withdrawal stayed unlisted.

**Cause.** The fix of [bug 1006](bug-1006-unordered-time-cancels-withdrawal.md) doubts the order if most distinct times can be dates.

**Fix.** A time counts as a date only if no time of the file has the same first eight digits and a last field above 60. Consecutive seconds pass that value, and minutes never do.
A time with such a field has no date reading in a comparison either.

Counting one time for each hundred seconds was rejected: a few scattered Unix times would then outvote many real dates of a few hours, and a listing would beat its later withdrawal.

**Tests.** The scenario `bulk_import_unlists_relisted_entry`, and `consecutive_seconds_of_a_bulk_import_are_no_dates_but_consecutive_minutes_are`.

**Cost.** None. If most times are valid dates in every digit, the file has both readings, and the withdrawal still wins and is reported.
