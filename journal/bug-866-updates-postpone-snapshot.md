# Bug 866: frequent updates postponed a snapshot for ever

**Found by.** An independent tester of the embedded client.

**How it showed.** A client without links that updated every five minutes never replaced a damaged delta by the newer snapshot.

**Cause.** Each update restarted the ten minutes for which a delta is retried.

**Fix.** Only a change of network restarts them. So does a restart of the process, because a mirror has chosen that time and could recognize a stored one.

A process that always ends sooner never reached them. So if the prefilter is a day behind the pointer, which no mirror chooses, an update tries all sources twice and then takes the snapshot.

**Test.** `frequent_updates_do_not_postpone_the_snapshot_that_replaces_a_damaged_delta` and `first_update_of_a_process_replaces_a_damaged_delta_if_the_prefilter_is_a_day_behind`.

**Cost.** Such a client fetches a snapshot even if the mirrors lack the delta only briefly.
