# Bug 847: a version that was listed to one device marked it

**Found by.** An independent tester of recorded histories.

**How it showed.** An operator listed version N + 1 to one device, and then only N to all. On another network that device alone sent requests without slots.

**Cause.** New links could name neither the kept version, which they had not seen listed, nor an older one.

**Fix.** Such links act like those of a device that has slept: they fetch the manifest of N, end their join, name N and ask for its next delta. Their slots are dummies.
Until N expires, the request for that manifest still distinguishes the device from those that have N as their own version.

**Test.** `new_links_that_lack_the_clients_version_carry_only_dummies_and_are_degraded`.

**Cost.** After the join, the client learns of N + 1 with a tick, where it took 250 ms for up to 15 s.
