# Bug 1360: a client was refused because its address had the hash of a misbehaving one

**Found by.** A developer, when the fix of bug 847 changed the phases in `each_misbehavior_costs_admitted_and_new_clients_no_slot`.

**How it showed.** One of 200 new clients was told "full" by one member, while another address replaced its sessions all the time.

**Cause.** New sessions were counted in 16,384 buckets, so every address in the bucket of a limited one was limited too.

**Fix.** They are counted under two independent hashes, and the lower count applies.

**Test.** That test, unchanged, and `address_that_shares_the_index_of_a_churning_one_gets_a_reservation`.

**Cost.** 128 KiB for each frontend, and 2 bytes for each copy of a session's address hash.
