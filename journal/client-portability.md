# A client without polling, on any system and network

## Problem

The library compiled only for Linux and woke 1,206 times a minute. It kept its cleartext route for life, and took 62 to 82 s to
answer after a change of address.

## Driver

The servers' driver stays. Clients use `mio` and one plain socket. A poll timeout in whole milliseconds would end at the same fraction of
a millisecond at which it began, and so show how long key generation took. Linux and Android therefore use a `timerfd`, Darwin's `kqueue` takes
nanoseconds, and Windows sleeps through the last 32 ms.

Every poll became a notification: of a stop, an installed file, a needed file or a check's deadline. The filter thread refuses checks at their
deadlines, so the link thread's wake-ups do not depend on them. An idle agent wakes 8 times a tick, or 16 times a minute.

Features split `blindlist-runtime` and `blindlist-table`. New crates would have done the same and changed every import.

## New links

The driver compares the local address that reaches a frontend before it sends, at most once a second, and on Linux when netlink reports a change.
New links drop the ticket. Releasing the old lease would tie the two networks together, so the client holds two leases for four ticks.
The C test first failed for that reason on a cluster with four leases.

| After a change of address | Simulated, 8 seeds | Real cluster, 3 changes in a network namespace |
|---|---|---|
| Admitted | 0.4 to 0.6 s | not measured |
| Record of a listed URL | 3.3 to 3.6 s | 3.5 to 3.7 s |

A random phase would add up to 30 s, so after a reported change the first slot follows the admission. After a start or a long pause the phase stays
random, because a whole load generator can resume at once. A record within 3 s would need a deadline under 2.4 s.

A client without any answer used to drop from 250 ms to its tick after 15 s. Now each interval is a quarter longer than the last. Simulated, it
is ready 1.9 s after an outage of 20 s (51 s before), 24 s after one of 60 s, and 92 s after one of 600 s. A slower growth would recover
sooner and multiply the flood during an outage of the service.

## Other targets

Debian's Windows standard library is for Rust 1.63, and conda-forge has 1.95 only for MSVC. `-Z build-std` with `rust-src` gives every target. aws-lc and
ring need each system's SDK, so for Apple, Android and MSVC their build scripts are replaced and only Rust is checked. MinGW links, with
`-lpthread`. Wine 8.0 lacks `bcryptprimitives.dll`, which one line of C supplies.
