# Bug 406: a failed frontend doubled an agent's traffic

**Found by.** An independent tester of the embedded client.

**How it showed.** After a renewed client file, one stopped frontend raised the datagrams in ten ticks from 40 to between 80 and 103.

**Cause.** A connection that adopted new directories in place kept its previous configuration. Every reload then saw a change, and started second
links once a member was silent.

**Fix.** The connection records the adopted configuration.

**Test.** The scenario `frontend_failure_doubles_traffic`.

**Cost.** None measured.
