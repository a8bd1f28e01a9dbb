# CPU time and memory of link cryptography

A frontend holds a million sessions, and all of them handshake again after it restarts. Numbers are from
`link_benchmark` on one virtual CPU of a busy Zen 5 machine; identical runs differ by up to 40%.

## X25519

| Responder's NX handshake | µs, 3 runs, alternating | µs, 3 later runs |
|---|---|---|
| snow's default resolver (curve25519-dalek), Noise only | 292, 311, 254 | 190, 201, 201 |
| aws-lc behind snow's `Dh` trait, the whole listener path with the first datagram | 87, 84, 88 | 76, 58, 62 |

aws-lc was chosen. The second row also caches the static public key, which snow derives again in every handshake; the two
gains were not measured separately. The same resolver supplies the ephemeral key, so snow is built without an OS generator.

## Key storage

| 1,200 bytes, warm cache | open, µs | key bytes per session |
|---|---|---|
| Expanded keys (server links) | 0.30-0.47 | two AES-GCM contexts, each above the 400-byte session budget |
| Raw keys, expanded on each use (client links), 1 session | 0.47-0.60 | 64 |

With raw keys a session takes 278 bytes at a million sessions. A tick expands the send key once for all its datagrams.

## Session lookup

Opening costs 1.08 µs at a million sessions against 0.5 µs at one, so the rest is presumably cache and TLB misses in the
map and the slot. The guess that SipHash mattered was mostly wrong:

| open, µs, alternating | SipHash | one multiplication |
|---|---|---|
| 1 session | 0.60, 0.50, 0.48 | 0.51, 0.49, 0.47 |
| 4,096 sessions | 0.66, 0.98, 0.71 | 0.68, 0.80, 0.62 |
| 20,000 sessions | 0.96, 1.00, 0.88 | 0.78, 0.86, 1.06 |

The multiplication stays; its gain is within the noise. Putting the slot index in the connection ID would remove the map's
misses. It was not built, because the index would have to be allocated before the client's address is validated.

In the million-session run the longest listener call took 55 ms. The longest client call, which grows no table, took
64 ms, so preemption is the likely cause. The slot table has been preallocated since, and the run was not repeated.

## Measurements of release 0.2.0

`cargo run --release -p blindlist-link --example link_benchmark [SESSION_COUNT [OBJECT_BYTES]]`, on one virtual CPU of
a shared AMD EPYC (Zen 5) machine, without sockets or credential signatures. Datagrams have 1,200 bytes.

| | 4,096 sessions, 200 MB object (3 runs) | 1,000,000 sessions, 4.5 GB object (1 run) |
|---|---|---|
| Listener: open, sessions in scattered order | 0.62-0.70 µs | 1.08 µs |
| Listener: seal, directly after the open | 0.53-0.56 µs | 0.54 µs |
| Listener: handshake | 58-76 µs | 87 µs |
| Listener: resident memory per session | 537-564 bytes, fixed costs included | 278 bytes |
| Client: handshake | 64-84 µs | 96 µs |
| Server link: copy lane data and seal | 0.37-0.45 µs | 0.43 µs |
| Server link: open | 0.30-0.35 µs | 0.34 µs |
| Store a chunk, page faults included | 0.73-0.91 µs | 2.9 µs |
| Ticks at 200,000 lane bytes | 1,003 | 22,503 |

The example `reconnection_benchmark` sends the hellos of 700,000 clients in 30 s. On that machine, while busy, the link
thread spent 5.8 to 8.5 s on them in three runs; none got a cookie in two runs, and 6% in the third.

## A million sessions

With a million sessions and 1,200-byte datagrams, a listener takes 1.08 µs to open a datagram, 0.54 µs to seal one, 87 µs for a handshake and
278 bytes per session. A server link takes 0.43 µs to seal and 0.34 µs to open. That is one run on one virtual CPU of a shared AMD EPYC (Zen 5),
without sockets or credential signatures:

```sh
cargo run --release -p blindlist-link --example link_benchmark 1000000 4500000000
```
