# Bug 3308: a worker that restarts after a resize downloads the replaced table

**Found by.** A review of the causes of the bugs at full size.

**How it showed.** The worker had the new table on its disk, and stayed unready for a whole transfer.

**Cause.** The newest three versions were assigned even if they belonged to a table that no client used.

**Fix.** A replaced table is assigned only while clients follow or use it.

**Test.** `transfers::worker_that_restarts_after_a_resize_does_not_wait_for_the_replaced_table`. `restarted_workers_regain_every_version_that_frontends_list` required the unused table too. It now requires that in an added case, in which clients may still use it.
