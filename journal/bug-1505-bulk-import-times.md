# Bug 1505: a bulk import with consecutive Unix times turns a file's times into dates

**Found by.** An independent tester of the fixes of bugs 1400 to 1443.

**How it showed.** 2,000 of 3,002 rows had consecutive seconds that also read as `DDMMYYhhmm`. An entry that was listed again after its withdrawal stayed unlisted.

**Cause.** The fix of [bug 1006](bug-1006-unordered-time-cancels-withdrawal.md) doubts the order if most distinct times can be dates.

**Open.** Counting one time for each hundred seconds, and requiring minutes below 60, would narrow it. That is untried. The earlier fix stays, since it keeps a listing from beating a later withdrawal.

**Test.** The scenario `bulk_import_unlists_relisted_entry` is expected to fail.
