# Bug 3355: after a group returns, a full service stays overloaded

**Found by.** An independent test, serving 8.

**How it showed.** The surviving group kept 2,200 to 2,400 leases of its 1,600, and refused 4 to 6% of all slots for as long as the demand lasted.

**Cause.** A lower limit ended no lease, and waiting clients filled the returned group before its own clients tried it.

**Fix.** `SurplusSweep` gives the clients the time to move back, and then ends the leases beyond the limit, from the highest index, so that both members end the same ones.
That alone was not enough: the count rose from 1,609 to 1,801 again within ten ticks. Leases with high indices leave low ones free, and neither a ticket nor a displaced offer checked the limit. Both now do.
Reserving leases in the returned group was rejected, since clients that were new during the absence have no group to return to.

**Test.** `group_loss::full_service_admits_as_many_clients_after_the_return_of_a_group_as_before_its_loss`.

**Cost.** A client whose lease ends loses about two slots, or waits if the service is full. That includes clients that joined during the absence while other groups have room.
