# Bug 3354: a pool's weights give one worker more keys than its link carries

**Found by.** Independent tests, core limits 7 and checker 1.

**How it showed.** A full pool refused up to 8% of its slots while a restarted worker lacked the clients' version. After a group's loss, some agents lost no slot and others half.

**Cause.** The weights were limited for the configured leases and all usable workers. The keys came from all taken leases, and went only to the holders of their version.

**Fix.** `Pool::get_weights` limits the weights of each version among its holders, for the leases that are taken. In overload they are therefore equal. The routing hash is unchanged, so members of two releases differ only in these cases.

**Test.** `pool::faults::worker_without_the_version_in_use_overloads_no_link` and `pool::load::links_to_unequal_workers_carry_the_clients_of_a_dead_group`. In the script of checker 1, the agents lose 5 to 11 of 24 slots on a busy machine, and 0 to 14 before.
