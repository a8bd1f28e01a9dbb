# Bug 805: the next generation undoes a rollback at its next poll

**Found by.** An independent tester of the fixes of the list.

**How it showed.** Both generations saved a rollback. Generation 2 then imported the bad file for the first time, and listed its 100 false positives.

**Cause.** The generations poll at different times, and a rollback rejects only the reports that its publisher has seen.

**Fix.** Open, not attempted. Both publishers could import the directory before a repeated rollback or replacement, and refuse it if their digests
differ.

**Test.** The scenario `next_generation_undoes_rollback` is expected to fail.
