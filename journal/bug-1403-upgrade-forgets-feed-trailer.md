# Bug 1403: an upgrade forgot that a feed has a trailer

**Found by.** An independent tester of the fixes of the list and of the move to a new generation.

**How it showed.** A download that was cut during the upgrade unlisted up to five entries without a fault.

**Cause.** The fix of [bug 1223](bug-1223-upgrade-applies-truncated-feed.md) knew of a trailer only from a hold. The flag in which a0def54 saves it was not read.

**Fix.** The flag is kept until the first import, and then moves into the history unless that file is compressed. a0def54 sets it for every gzip file,
so taking it as it is would hold each compressed feed without a trailer.

**Test.** `upgrade_keeps_the_trailer_of_a_feed_and_expects_none_of_a_compressed_one`, with the saved state of a0def54.

**Cost.** A feed that changes from gzip to plain text during the upgrade is held, as a0def54 holds it, until a later file confirms it or `feeds accept`.
A compressed feed requires its trailer only from its first import with one.
