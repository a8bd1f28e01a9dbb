# A second transport

A client without UDP, behind a proxy or on IPv6 only had no service.

| Question | Options | Choice |
|---|---|---|
| Who listens? | A relay hides the client's address, and is one more process | A thread of the frontend. A connection appears as a socket address with the client's IP, so the state machine is unchanged and UDP costs one more branch per tick of a link |
| Where are the endpoints? | Release 0.2.0 rejects unknown fields and trailing bytes, so any addition breaks its client file and its lane | TCP at the UDP address needs no entry. Other endpoints are an optional last field, with a second signature for the directory without it |
| When to switch? | On any silence: 10 million TLS connections after each outage | Only if both operators are silent, or one has never answered. Until a stream has worked, only an unanswered request starts an attempt |
| How to return? | A trial on UDP skips a write. A copy on both transports is dropped as a replay, or draws the response to a path that is blocked inbound | An unrelated hello on UDP in every tick, which also keeps the UDP link constant |
| What is unsent? | The library's buffer shows nothing until the socket's is full | `TCP_NOTSENT_LOWAT` of 1, and a poll before each tick |

The first version took any UDP datagram as proof that UDP works. With only the requests blocked, a frontend still responds until the lease
ends, so the switch took 12 s in profile `small` and would have taken over two minutes in `fleet`. Only a new acknowledgement or a handshake
reply counts now: a record arrived 2.8 s after the block.

With a 5 s tick and UDP blocked under a running agent, a record took 5.9, 10.0 and 11.9 s. The client learns of the block from a lost request, and
the next one is a tick later. After a start it took 4.5 to 5.0 s in ten runs, of which 1 s is the wait for UDP and 2.4 s the reply delay.

The Windows build under Wine got a record by stream after 5.3 s in one run. Another run took 35 s in all, probably because the prefilter arrived after the first slot.

## Times to a first answer

`.ci/checks/transports` starts agents against profile `fleet` in network namespaces, and audits a stream while idle and busy.

| Network | From the agent's start |
|---|---|
| No UDP; only a proxy; only IPv6, no UDP | A record after 4.5 to 5.0 s |
| Only IPv6 | An answer after 0.6 to 0.9 s; a record within a tick, as on IPv4 |

With 4,300 streams on loopback, each took 11 KB of a frontend, 0.8 to 0.9 ms of CPU to open, and 10 µs per request.
