# Bug 3351: a frontend that returns from a partition lets waiting clients displace admitted ones

**Found by.** An independent test, core limits 4.

**How it showed.** In a full service, 46 of 1,000 admitted clients ended up refused, and 130 slots were lost.

**Cause.** The member's leases had timed out, but only a start began a grace period. A waiting client's lease was confirmed at once, and the owner left the group or gave up its ticket for another.

**Fix.** A grace period also begins with the first request after a silence of half the lease timeout. A client keeps a ticket that both members had admitted while one still does. See [the options](lease-recovery.md).

**Test.** `lease_recovery::waiting_clients_displace_nobody_*`. Before, 3 of 100 clients were displaced after a whole partition, and 10 after a partial one. The original script loses 0 of 9,068 slots.

**Cost.** After a partial partition, a client may have only one member for some ticks. Clients of the previous release are protected only after a whole partition.
