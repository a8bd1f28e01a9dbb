# A member that has lost its leases

## Problem

The members of a group [do not talk](admission.md), so a member's table is incomplete after a restart, a pause or a partition. It then treated admitted clients as new ones
(bugs [3350](bug-3350-restart-evicts-shared-address.md) and [3351](bug-3351-returning-frontend-displaces-clients.md)), and its refusal also cost them the lease at the healthy member.

## Options

| Option | Result |
|---|---|
| Bind the address into the ticket, and exempt such tickets from the limit | One address can still collect tickets by releasing its leases. Changes the MAC, which both releases must share |
| Keep every new lease provisional for a lease timeout | Any old ticket could displace a newly admitted client, without any fault |
| Start a grace period when many leases time out | Whoever holds many leases can start one |
| Start a grace period after a silence of all clients | Built. No client can cause that in a group in use. It misses a partition of some clients |
| A client keeps a ticket that both members had admitted, while one does | Built. A newcomer never has both, and leaves, so the owner regains its lease |

With the last alone, the simulator lost no slot, but 2 of 100 clients still had one member four ticks after a whole partition. It also does nothing for older clients. With both, all have two members by then.
After a partition of 50 clients, one needed over nine ticks, since waiting clients take turns on its lease. The limit of 32 ticks ends the conflict of two clients that were both admitted at different times.
