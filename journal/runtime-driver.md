# The UDP driver: batching, wake-ups and priorities

**Problem.** One thread must send every link's tick at an absolute deadline while scans fill every core, and a frontend
sends 5 datagrams to each of over 10,000 clients a second.

All figures: `cargo run -p blindlist-runtime --example measure_driver -- ARGUMENTS`, on 2 vCPUs of an AMD EPYC virtual
machine that other builds were loading, Linux 7.3, loopback, three alternating runs of 3 s. On loopback the sender's
CPU time includes the kernel's receive path. Each variant changes one constant.

## System calls

`quinn-udp` was the plan. It sends to one destination per call, sets the don't-fragment bit, and has no room for the
`SO_RXQ_OVFL` drop counter. `rustix` has `sendmmsg` but no `UDP_SEGMENT` control message and no `recvmmsg`. The driver
uses `rustix` for `sendmmsg`, with `UDP_SEGMENT` as a socket option, and `nix` for `recvmmsg`; none needs `unsafe`.

| `500 5 1200 20000 0` (500 destinations, 5 x 1,200 bytes each) | send, ns per datagram | receive, ns per datagram |
|---|---|---|
| GSO + `sendmmsg` (chosen) | 1,468 / 1,552 / 1,594 | 967 / 1,017 / 1,135 |
| GSO, one call per destination | 1,631 / 1,632 / 1,663 | 971 / 987 / 1,016 |
| `sendmmsg` without GSO | 4,858 / 5,381 / 5,554 | 1,700 / 1,729 / 1,939 |

GSO gains 3.4 times. `sendmmsg` gains only 5%, less than expected: the cost is per packet in the stack, not per call.
With 50 datagrams per destination (`32 50 1400 10000 0`, one run) a datagram costs 555 ns to send and 337 ns to receive.

A datagram over the MTU makes GSO fail with `EMSGSIZE` or `EINVAL`. The driver then resends that message unsegmented, and
`IP_PMTUDISC_OMIT` lets the kernel fragment it. In a network namespace with an MTU of 1,500, datagrams of 9,000 and
65,000 bytes arrived.

## Wake-ups

After a receive that empties the sockets, the driver sleeps 500 µs (or to the deadline) without watching them.

| `1 1 800 100 0` (10,000 single datagrams a second) | receiver CPU per datagram |
|---|---|
| 500 µs coalescing (chosen) | 6.9 / 7.6 / 8.1 µs |
| one wake-up per datagram | 8.3 / 17.7 / 18.8 µs |

It is off when the receive buffer is under 4 MB, as it is without `CAP_NET_ADMIN` and with the default `rmem_max`.

## Priorities

The first guess was that a higher nice value for the scan threads would keep the sender on time. It does not: under EEVDF
a waking thread waits for the running thread's slice to end, whatever the weights.

| `32 10 1400 5000 8` (5 ms tick, 8 spinning threads on 2 vCPUs) | lateness p50 | lateness p99 |
|---|---|---|
| spinners at nice 0 | 4-5 ms | 20 / 21 / 22 ms |
| spinners at nice 5 (default) | 0.08-3 ms | 7 / 8 / 11 ms |
| spinners at nice 19 | 61-97 µs | 4 / 4 / 7 ms |
| spinners at nice 5 with a 10 ms slice | 56-65 µs | 10 / 11 / 14 ms |
| spinners at `SCHED_IDLE` | 47-51 µs | 1 / 2 / 4 ms |
| spinners at nice 5, driver with a 100 µs slice | 30-63 µs | 3 / 3 / 4 ms |
| spinners at nice 5, driver at `SCHED_FIFO` | 48-67 µs | 0.08 / 0.09 / 0.9 ms |
| spinners at nice 5, driver at `SCHED_RR` (`raise_thread_priority`) | 36-74 µs | 0.10 / 0.13 / 0.18 ms |

Nice 19 and `SCHED_IDLE` have weights of 15 and 3 against 1,024, so one compiler on the same core would stop the scan.
The slice settings need `sched_setattr`, for which no safe wrapper was found. Chosen: nice 5 for scans everywhere, and
`SCHED_RR` for a server's driver thread where the system permits it. The library never takes real-time priority by itself.

## Real-time priority at the exit

A test failed in one of three runs because a node's log lacked its last line. `cluster down` of 20 processes on two CPUs also took almost exactly 1 or 2 s.
The log's flush waits on a rendezvous channel, whose sender spins and yields until the log's thread has taken the message. A real-time thread yields to no normal one,
so the exiting nodes presumably held both CPUs until Linux gave starved threads their share, and the flushes of the others timed out after 1 s.
A node now leaves the real-time policy when its loop ends. In 24 runs each on a Zen 4, `cluster down` took 988 to 2,039 ms before and 54 to 169 ms after.
`thread_has_its_normal_policy_once_its_node_has_ended` tests that, where the priority is permitted.

**Open:** the standard channels also spin briefly on a preempted sender. No such stall of a running node has been observed.
