# Bug 3302: stores that restart during a resize stop all lookups

**Found by.** Two independent tests, serving 3 and stores 4.

**How it showed.** With one store dead and another restarted, or two restarted together, every check was refused from the end of the frontends' leases until the workers had the table.

**Cause.** A restarted store vouched only for a version that was proposed after its start, and the resize blocked every such version.

**Fix.** During an [offer](table-transfers.md) the leader reports its saved version as current, with its age. A store accepts that from a confirmed leader.

**Test.** `transfers::stores_that_restart_during_a_resize_cost_no_slot`, `offers::restarted_store_vouches_for_the_parent_of_an_offer_only_if_the_leader_is_confirmed`, and the scenario `restart_during_large_update_stops_lookups`.
