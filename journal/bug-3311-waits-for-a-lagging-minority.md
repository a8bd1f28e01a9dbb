# Bug 3311: waiting for a lagging minority of a pool stops all lookups

**Found by.** An independent test of the fixes of bugs 3300 and 3306, transfers 1 and 2.

**How it showed.** With two workers of five cut off from their stores, frontends kept every client on the version that retired next, and refused all slots from the eighth version on. With two that returned with a replaced table, no version was saved for their whole download, so restarted stores of the other operator could not vouch.

**Cause.** Those fixes made enough holders for the full load a requirement for every version, and let a small version wait for the workers' whole backlog.

**Fix.** That count is now a preference: stores apply it only to the staged version, and frontends only until three newer versions wait. Any wait but that for a long transfer of the staged version itself ends within half of the freshness bound, plus the follow time.

**Test.** `transfers::two_workers_of_five_without_updates_keep_no_client_on_a_retiring_version` and `transfers::workers_that_return_with_a_replaced_table_do_not_delay_a_renewal_beyond_the_leases`.
