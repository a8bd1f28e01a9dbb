# Bug 3306: half of a pool gets all clients

**Found by.** A review of the causes of the bugs at full size.

**How it showed.** Two of four workers restarted in turn during a resize, and 27% of the slots were refused until they had the table.

**Cause.** The vote and the listing both accepted half of the workers, which cannot carry the planned load.

**Fix.** Both need all but the spare ones of the usable workers. A frontend still lists the version when the previous one nears its expiry or its retirement.

**Test.** `transfers::half_of_a_pool_does_not_get_all_clients`.
