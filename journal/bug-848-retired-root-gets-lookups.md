# Bug 848: new links sent lookups to the thief of a retired root

**Found by.** An independent tester of recorded histories.

**How it showed.** An agent had stored a root's retirement. The thief signed another statement with the same serial, and got real lookups after a change of network.

**Cause.** Since bug 403, links carried lookups once their statement had the serial of the kept one.

**Fix.** It must be the kept statement, or one that extends it.

**Test.** The scenario `retired_root_gets_lookups_on_new_links`.

**Cost.** A client that has stored one of two conflicting statements makes no lookup at frontends that supply the other.
