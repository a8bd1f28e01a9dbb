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
  the client with one member for two ticks. That adds a seventh to the failed slots at 3% loss (the estimate was a third), and 62% under bursts.

## What each change gains

The production state machines run in the simulated world: a 30 s tick, a 3 s deadline for every form, round trips of 60 to 80 ms, ten
frontends and a pool of three workers per operator, and a new version every 5 minutes. A figure covers 201,600 slots (2,240 clients, 30 ticks, three
seeds). The list is short, but a response has as many datagrams as at 16 million records, for which the bytes are given. Loss applies each way on
client links. Bursts are outages of a client's whole link, with a mean of 100 ms, for 3% of the time. Empty cells were not measured.

```sh
experiments/slot_forms.sh DIR build
experiments/slot_forms.sh DIR loss '[a-z_0-9]*' 'loss_.|bursts_100ms|killed|cut_off'    # about 30 s of one CPU per run
experiments/slot_forms.sh DIR report
```

| Slots on time (%) | 1% loss | 3% | 5% | Bursts | Killed | Cut off | MB/hour |
|---|---|---|---|---|---|---|---|
| Released: paired, one frontend | 90.4 | 73.7 | 59.8 | 89.5 | 99.31 | 89.3 | 1.25 |
| Paired, two frontends | 99.74 | 97.80 | 94.2 | 91.7 | 100.000 | 99.999 | 2.44 |
| Located, one frontend | 94.0 | 83.1 | 72.9 | 89.5 | 99.31 | 89.3 | 0.67 |
| Located, two frontends, same fragments | 99.85 | 98.78 | 96.6 | 91.7 | 99.999 | 100.000 | 1.35 |
| + code | 99.89 | 99.08 | 97.45 | 91.7 |  |  | 1.35 |
| + adoption | 99.973 | 99.77 | 99.22 | 91.7 |  |  | 1.35 |
| + stagger | 99.978 | 99.77 | 99.18 | 96.9 |  |  | 1.35 |
| + probing | 99.979 | 99.80 | 99.39 | 98.07 |  |  | 1.35 |
| + late responses: **final** | 99.979 | 99.80 | 99.39 | 98.07 | 99.999 | 99.999 | 1.35 |
| Final with paired slots, and so no code | 99.900 | 99.08 | 97.53 |  |  |  | 2.44 |
| Final with one frontend | 94.1 | 83.2 | 73.0 |  |  |  | 0.67 |
| Final without the code | 99.946 | 99.44 | 98.45 |  |  |  | 1.35 |
| Final without adoption | 99.55 | 98.17 | 96.0 |  |  |  | 1.35 |
| Final without the stagger | 99.977 | 99.80 | 99.42 | 94.2 |  |  | 1.35 |

- The released form matches its runs on separate machines (89% and 70%) within four points. A killed frontend costs it 10.5% of the slots for two ticks, and a
  cut-off one for ever. With two frontends no slot failed; 99.999 comes from a count of sent slots that can be off by two at the ends of a run.
- **The second frontend** gains most, and the located lookup pays for it. The code alone gains little, because a lost request still takes two fragments.
  Adoption removes that case.
- **The stagger** gains nothing under independent loss, and cuts the failures under bursts to a third. It needs adoption: without that, the final form is worse than
  "+ code". The likely cause is that a worker's only answer can reach the second member before its request does. With outages of 2 s the final form has 95.1%.
- **Late responses** changed no figure, so "+ probing" is the final form without them, and "+ stagger" stands for it without probing. At a round trip of 900 ms **no slot is
  on time**, since a share leaves 2.4 s after its batch. Every slot is verified late, with or without the change: the released timeout of 1.5 deadlines
  already covers that path at a 3 s deadline. The change matters only for round trips over about 2 s.

Within a session's first hour the final form meets the computed 99.98%, 99.8% and 99.4%. The measurement found two faults:

- **All four links rekeyed in the same tick,** in which each reply displaces a fragment. That tick lost 5% of its slots at 1% loss, and 11% at 3%. Different intervals for the two members did not cover a dead partner.
  Deferring a rekey while the partner was busy, silent or refusing gave the figures below. But the session's expiry limited the deferral to 8 minutes, a rekey in the tick
  of a crash still cost a slot (0.17% of that tick with five groups, by calculation), and so did the rekey that follows every probe. The response is now split into five
  trailers of 66 bytes, which fit beside the status and the fragment. No rekey displaces anything, and the deferral is deleted. With the partner dead, 20 simulated clients
  lose no slot to their rekeys, against one each.

  | Slots on time (%), 560 clients for 121 ticks | 1% loss | 3% | 5% |
  |---|---|---|---|
  | Rekeys in one tick | 99.948 | 99.71 |  |
  | Deferred | 99.982 | 99.77 | 99.36 |

- **A small update could be complete before both operators listed it.** The client rejected it and fetched it again from one source at a time. That took 2% of the
  clients five ticks instead of two. With a frontend killed, 6 of 2,240 lost their prefilter and later two slots each. A complete update now waits for the listing.
  The column "Killed" has that fix for the two-frontend forms; the loss columns predate it.

## A share in one datagram

`experiments/one_datagram.patch` has rows of 512 or 256 bytes and 24-byte Merkle nodes, and each member sends the whole share.

| At 16 million records | 1,024-byte rows (kept) | 512 | 256 |
|---|---|---|---|
| Share (bytes) | 1,696 | 1,064 | 832 |
| Datagram limit; lane bytes | 1,200; 224 | 1,400; 158 | 1,200; 190 |
| MB/hour | 1.35 | 0.98 | 0.90 |
| On time at 1%; 3%; 5% loss | 99.979; 99.80; 99.39 | 99.89; 99.12; 97.48 | 99.12 at 3% |
| Table; load factor | 4.29 GB; 95.4% | 4.71 GB; 87.0% | 8.59 GB; 47.7% |
| Load at the first failed insertion | 97.9-98.0% | 89.4-89.6% | 49.9-50.8% |
| Slots/s on whole rows, 1M records | 10,923 / 11,960 / 12,428 | 9,574 / 10,503 / 10,721 | 4,761 / 5,114 / 5,229 |
| The same, 4M records | 2,792 / 2,370 / 2,645 | 2,443 / 1,956 / 2,275 | 1,146 / 1,031 / 1,071 |

The scan rates are per vCPU, for batches of 1,024 with every answer verified (`slot_forms.sh DIR scan RECORDS CPU`). The three builds shared one pinned vCPU of a
saturated machine and counted CPU time, as in [records-per-row.md](records-per-row.md); figures at one position come from the same run. The machine had no cycle counter.

**It does not win.**

- 512-byte rows save 27% of the bytes, but scan 12 to 17% slower. With the status they do not fit 1,200 bytes, the size that passes every IPv6 path, and at 1,400 the lane is 30% smaller.
- 256-byte rows fit, but two choices of one cell fill only half of the table, and the scan is 56 to 59% slower. Three sub-tables would fill it further; they were not built.
- Both lose four times as many slots at 3% loss. Two lost responses now fail a slot, where the code needs three. Also, every lost response starts a probe, whose
  reply displaces the whole share. Without that second effect the computed figures are 99.96%, 99.64% and 99.0%, still below the code's.
- 24-byte nodes lower the cost of a Merkle collision from 2^128 to 2^96, and of a second preimage from 2^256 to 2^192. Collisions count, because feeds let outsiders
  choose parts of a row, and an operator that held two rows with one hash could give a wrong answer.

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

## One link behaviour

Paired slots now also have the stagger, probes and split rekey responses. The lane count still follows the suite: it fixes which deltas a frontend puts into
`FilterUpdate`, and a released client rejects an object above its own limit.

Profile `reference` with 10,000 records, 16 clients and 1,000 lookups/s, alternately on one machine with a load average of 90 to 120. The new build was a
development build, with all other changes of this release so far.

| Build | Median, p99 and p99.9 of a lookup in ms, three runs | Slots on time, six runs |
|---|---|---|
| 0.2.0 | 130, 153, 157; 131, 150, 159; 130, 152, 159 | 100% |
| New | 136, 158, 180; 134, 157, 166; 134, 157, 162 | 100% in four; 99.85% and 99.93%, cause not found |
