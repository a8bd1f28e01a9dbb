# Bug 1481: with an old client file, each start refuses checks for 3 s

**Found by.** An independent tester of the fix of [bug 905](bug-905-stored-directory-marks-device.md), which caused it.

**How it showed.** Both operators had removed the frontends that an agent drew from its file. Although it had stored their new directories, all checks got
`no_fresh_version` from 2.8 s to 5.9 s after each start. With one such operator and UDP blocked, that state lasted until 4.1 s.
With a file that lists two cells, of which one was removed, 5 of 24 starts took 5 to 6 s.

**Cause.** New links use a stored directory only after 5 s (`FALLBACK_TIMEOUT`), and checks wait for 2.8 s (`VERSION_TIMEOUT`).

**Open.** Two fixes were considered, and each breaks a promise. A longer wait exceeds the documented 2.8 s. A fallback after 1.5 s shows the stored directory
on every network that takes that long to come up, because the client cannot tell such a network from removed frontends. The leak is worse than the refusals.
Not tried: storing that the file's frontends are gone, with evidence that an outage of the network cannot produce; and, if the file still lists
a running cell, trying its other groups within the first 2 s. A current client file avoids the bug.
Both have a known defect. Whoever drops the traffic to the file's addresses can produce any such evidence, and the device would then show its stored directory on later networks too.
Another group of the file may be in the removed cell as well, and repeated trials would end the handshakes on a network with a long round trip.

**Test.** The scenario `old_client_file_refuses_checks_at_start` is expected to fail.
