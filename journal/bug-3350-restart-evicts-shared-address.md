# Bug 3350: one frontend's restart evicts admitted clients that share an address

**Found by.** An independent test, core limits 2.

**How it showed.** About 200 of 480 clients behind one public address lost their leases for good, with 320 leases free.

**Cause.** The address limit depends on the order of arrival, and the restarted member applied it to tickets in the order in which they happened to return. A client left its group when one member refused it.

**Fix.** In a [grace period](lease-recovery.md), a confirmed ticket meets the limit that its address would have as the first in the group: half of the leases.

**Test.** `lease_recovery::clients_that_share_an_address_keep_their_leases_when_a_member_restarts` (556 of 650 clients stayed before), and `collected_tickets_give_an_address_half_of_the_leases_at_most_and_only_in_a_grace_period`. The original script keeps 880 of 880 leases.

**Cost.** In a grace period, an address that has collected tickets can take half of the leases of one member, as it can in an empty group.
