# Bug 1223: an upgrade applied a held file that lacked its trailer

**Found by.** An independent tester of the list and of the move to a new generation.

**How it showed.** a0def54 held a feed whose cut had removed its trailer and five entries. After the upgrade those were unlisted, and the fault was gone.

**Cause.** The history that is derived from an earlier state did not record that the feed has a trailer.

**Fix.** A hold for a missing trailer shows that.

**Test.** `file_that_an_earlier_release_holds_for_its_trailer_stays_held`. A scenario would need the programs of a0def54, which CI does not build.

**Cost.** A good file that a0def54 holds by [bug 312](bug-312-good-files-stay-truncated.md) stays held after the upgrade, until a later file confirms it or `feeds accept`.
