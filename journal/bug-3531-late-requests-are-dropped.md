# Bug 3531: a frontend dropped requests that arrived late together

**Found by.** [An independent check](independent-check-load.md), and a full-size run in which frontends on starved machines each counted 2,000 to 11,600 unscheduled requests.

**How it showed.** After a common delay of 120 to 330 ms, most of the delayed slots were lost.

**Cause.** A request that missed its batch had to move its session to one of the next three, which have a quarter of spare room each. Yet its response was still 2 s away.

**Fix.** With a tick longer than the reply timeout, a request that misses its reserved batch by up to a quarter of the timeout is forwarded at once, and keeps the time of its response.
The session moves only at its second late request in a row, and is served in this way if it finds no room. A key that leaves after its batch, also after skipped ticks, now tells the worker the time that is really left.

**Test.** `phase_change::requests_that_arrive_together_shortly_after_their_batches_are_on_time`, with delays of up to 500 ms at 95% of the leases: 272 failed slots before, and none now.
The test of the counter now delays the requests of three seconds instead of two.

**Cost.** The late keys delay those of the next batches by at most the same time.

**Not explained.** Those frontends also counted up to 20,000 socket drops. Pauses of 200 ms in every second lost no slot here, in either release. A socket sheds datagrams on purpose when its queue keeps growing, which fits a starved frontend.
The other member of the group then answers alone, so neither count shows that a slot was lost.
