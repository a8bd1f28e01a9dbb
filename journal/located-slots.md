# A slot that survives the network

## Problem

At `da2446a` a `fleet` slot needed all of 10 datagrams and one frontend at each operator. With 180,000 sessions, 89% of the slots were on
time at 1% loss and 70% at 3%, and a dead or cut-off frontend cost its clients every slot for a minute or more. A client that reacts to a
failure breaks constant traffic ([failing-groups.md](failing-groups.md)), so the redundancy has to be there all the time, within 1.35 MB an hour.

## Decision

A located lookup halves the slot, and the saving pays for a second frontend ([docs/protocol.md](../docs/protocol.md#slots)).

- **One key over both sub-tables** is an ordinary key with one more tree level. A worker derives the two sub-table keys with one AES block and
  XORs their answers, so the scan, the slices and the stored table are unchanged.
- **The kind of slot is the generation's `suite`.** A new field would have changed the digest that stored manifests name.
- **GF(4) for the fragments.** Two data fragments and four in all is the smallest case that needs more than XOR. Multiplication is two shifts
  on nibbles, so the client needs no erasure-coding library.
- **Two tags in an address.** A MAC of the ticket ID alone would let a member adopt a share, but a client that sent different keys to the two
  members could then mix slice answers, and the decoder would blame a worker. The second tag keeps them apart.
- **Probing before reconnecting.** Both datagrams of one response are lost once in 1,100 ticks at 3% loss. Dropping the session then leaves
  the client with one member for two ticks, which by calculation adds a third to the failed slots.

## What went wrong on the way

- **A rekey hello to a restarted listener got a reply.** The first probe was an ordinary hello in a sealed datagram, so every rekey of a dead
  session cost a Diffie-Hellman computation whose result the client ignored. Two link tests failed, and the probe got its own trailer kind.
- **A client left the join phase before its members agreed on a ticket.** In a full group the two members' offers cross. That takes a few
  requests to settle, which is a second while joining and minutes afterwards, and until then neither member can adopt the other's slots. One of
  20 simulated clients lost two slots this way. A client now joins until both members name its ticket, for at most 2 s.
- **The byte budget left no time for updates.** With 4 lanes of 200 bytes, a certified manifest (about 1,450 bytes) and a located delta of 300
  additions (2,333 instead of 1,100) need five ticks after the listing: 180 s against 145. A delta of 1.4 KB already took 151 s in the simulator.
  Certificates also differ between nodes, since each takes the first quorum that it sees, and a download of differing contents falls back to
  one source. The test with a shared history could not show that.

| Change to the lane | Effect, calculated | |
|---|---|---|
| No certificate: both operators' listings prove as much | About 980 bytes less, the same bytes from every source, and 2 signatures to verify instead of 10 | Kept |
| Manifest and delta as one object | No partly used tick between them | Kept |
| Ask for the next update before it is listed | One tick less | Kept |
| 224 lane bytes instead of 200 | 1.347 MB an hour instead of 1.336, and room for three lost datagrams in the same four ticks | Kept |

Together they bring a 2.3 KB delta to the last of 8 simulated clients in 116 s. The lanes' limit falls from about 1,050 additions to 550, because
each addition moves 1.2 to 1.4 other records.
