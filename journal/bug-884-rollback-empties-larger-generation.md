# Bug 884: a rollback removed what fits only the next generation

**Found by.** An independent tester of the fixes of the list.

**How it showed.** A feed exceeded the `max_records` of generation 1. The rollback of one entry took generation 2 from 20,000 records to 5,000.

**Cause.** The fix of bug 110 forwarded the whole list, and the next publisher overrode every report that this list lacked.

**Fix.** A forwarded rollback or replacement names the reports that generation 1 overrides, and generation 2 overrides only those. It does not run the guard again.

**Test.** `rollback_and_replacement_keep_a_feed_that_fits_only_the_next_generation`.

**Cost.** One more pass over the feed state. Such a command is saved in both generations and then fails with the feed's name, since it has not rolled back that feed.
