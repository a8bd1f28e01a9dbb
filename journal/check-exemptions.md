# Checks that claimed more than they checked

## The simulator's traffic checker

One global time of the last fault exempted every response for 15.5 s, and runs with decrypted links checked none. Exempt sends
counted as checked. On seeds 0 to 199, the timing of 14% of the responses was checked, and a planted extra response to all clients
passed every seed.

| Option | Result |
|---|---|
| Map each fault to the links that it can touch | Not built. A network fault touches all links, and P5 matters most then |
| Ask the frontend which leases it holds | Not built. A frontend that ends a lease wrongly would excuse itself |
| Follow each lease from the requests that the frontend received | Chosen. 98.7% of the responses and 99.2% of the requests are checked (seeds 0 to 199) |

Links decrypt in place, so a wrapper reads a request's intent and ticket from the buffer after the frontend has handled it. The
frontend needed no change, and the same wrapper sits behind the malicious operator's proxy.

| Failure of the new checker | Cause |
|---|---|
| Seeds 55 and 97: a 350-byte datagram beside a response | The product. A hello arrived before the client's first request within one batch, so its reply was already queued. The listener now drops it |
| Seed 4207: two responses 250 ms apart at a 1 s tick | The product. A client's new session did not inherit the time of its old session's last response |
| Seed 161: a response without a request | The checker bound a session to the forged address of a copied datagram |
| Seeds 877 and 1095: a frontend stopped responding | The checker took a presented ticket for a held lease. The session held an offered lease, which another client's ticket may take |

## Frame overflow

A counter in each link's counters would need a path to the status from every role, and a client replaces its links. One counter
per process needs none. The simulator runs many seeds in a process, so there the debug assertion beside the counter fails the seed.

## `load` on several machines

A process without the publisher's socket gave each version the update that contradicted the fewest answers. A service that ignored an
update passed. The list cannot carry its own step, because that record would be as wrong as the others. So such a process exits with
3, and `merge-load` compares its counts with the publisher's record. Percentiles do not merge, so a record holds the histograms.

A client without a version sends no slots, so an outage left `on_time_share` at 100%. The limit therefore counts from the slots that
were due.
