# Bug 518: an earlier publisher fenced the later standby

**Found by.** An independent tester of the stores.

**How it showed.** A publisher restarted during a partition, and the standby took over. When the partition ended, the first fenced the standby, which
stayed down.

**Cause.** A publisher drew its epoch when the stores first answered, however long ago it had started.

**Fix.** Publishers send their uptime, and stores pass on that of the responsive publisher whose epoch they have promised. A publisher without an
epoch exits if both operators follow a younger one. No wall clock takes part.

**Test.** `publisher_that_started_during_a_partition_yields_to_the_later_standby`; the scenario `earlier_publisher_fences_standby`.

**Cost.** One field of the new summary frame.
