# A publisher did not continue from memory if reads stalled too

**Found by** an independent test, stores 5.

**Symptom.** While its data directory did not respond, the only publisher saved no version and answered no query. An idle one read its whole directory every 5 s.

**Cause.** A publisher's disk jobs run on the thread of the table, because its writes only enter a cache. The scrub and the lanes' reads ran there too. The scrub's interval
is a seventh of the retention, which is 0 for a publisher.

**Fix.** `Jobs::spawn_read` sends each read that misses the cache to the thread that writes the disk, and admits two of those, so that they leave builds to the files in memory.
The cache keeps the last delta until its certificate follows. Without a retention the scrub is daily.

**Cost.** One more copy of the staged delta in memory. While only writes stall, the publisher serves no older file; the stores have those.

**Tests.** `publisher_reads_no_file_while_idle_and_serves_its_proposal_from_memory`, and `scenarios/versions/stalled_reads_stop_publisher.py`.
`publisher_with_the_only_copy_of_a_proposal_survives_corrupt_files` relied on the scrub after 5 s. It now lets a day pass, and keeps its assertions.
