# Bug 2002: `status` let a frontend stop while slots were in flight only there

**Found by.** An independent tester of the core.

**How it showed.** In a rolling restart of `fleet` at a 1 s tick, each client lost one or two slots when the second member stopped just after the first had its clients again. It did not show at the 30 s tick.

**Cause.** A member counted a client from its first slot. The client's earlier slots still awaited their responses from the other member.

**Fix.** `confirmed_lease_count` counts a client once it has sent slots for a deadline.

**Test.** The scenario `approved_frontend_restart_loses_slot`.

**Cost.** Each frontend's restart is approved one deadline later. 8 bytes for each session.
