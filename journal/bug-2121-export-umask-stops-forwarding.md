# Bug 2121: an export under a strict umask failed every later change

**Found by.** An independent tester, by reading. A developer reproduced it.

**How it showed.** Another user than the publisher's ran `export --feed-state` with umask 077. Each `allow` then reached both generations, but failed with "cannot read g2/exported".

**Cause.** The publisher reads that marker to [invalidate the export](bug-1803-export-before-refill-seeds-generation.md), and the umask had made it private.

**Fix.** The marker, which holds no secret, gets mode 644 whatever the umask. A marker that is unreadable for another reason still fails the command and is named, since its export could otherwise seed the generation without the change.

**Test.** The scenario `export_umask_stops_forwarding`.

**Cost.** None.
