# Returning from an outage

After one operator restarted, 2.5% of 30,000 clients returned and the rest never did, with every node ready. Over 1,000
hellos/s a frontend demands cookies. A client did not count a cookie as a response, so it changed group at its next tick
and discarded the cookie. Clients that did move into a nearly full group were put in batches past the deadline.

## Handshakes

| Option | Result |
|---|---|
| A cookie counts as a response, for one lease timeout; a rate-limited hello gets a cookie too | Chosen. The limit lets a client leave a frontend that never admits it |
| Answer a cookie at once, or rejoin at the 250 ms pace | Not built: the client's traffic would depend on a frontend's failure |
| Raise the rate on the link thread | Not built: 700,000 leases at a 30 s tick are 23,333 handshakes/s, or 1.4 to 2.1 cores |
| Reuse the responder's ephemeral key | Not built: a hello replayed from another address would repeat a key and nonce. It saves one scalar multiplication of three |
| 2,000 handshakes/s inline, the rest on background threads | Chosen. A handshake costs the same CPU time as before |
| Pending table with a share of 1/64 per address | Removed: 32 addresses filled it. The rate and the timeout now bound it |
| Priority that falls with the logarithm of an address's recent handshakes | Chosen. It needs no count of the flooding addresses; tested with 1, 32 and 200 |

`reconnection_benchmark` sends 700,000 hellos in 30 s. The 32-vCPU machine had a load average of 27 to 67.

| Jobs per background thread | Hellos that got a cookie instead of a response | Link thread's time in 31 s |
|---|---|---|
| 1,000 | 41,664; 38,472; 24,412 | 7.5, 9.1, 8.8 s |
| 250 (chosen) | 42,404; 0; 0 | 8.5, 6.0, 5.8 s |

Batches run one after another, so with 1,000 jobs per thread one probably outlasted the 100 ms until the next. The bad run
with 250 coincided with a build; the threads have a low priority. The other two answered all hellos but one.

## Batches

Refusing a session whose batches within the deadline are full was not enough:

- With a quarter of spare room, a full group of 240 clients in 15 batches lost a slot. Small batches now have room for 2.5
  standard deviations. Using the last batch before the deadline instead would leave no time for the network.
- In the simulated scenario 3 of 1,500 clients still lost every slot. A request that missed its batch once took the next
  tick's place, and in a full batch the backlog never drained. Such a request is now dropped.

## Real processes

`.ci/checks/manual/operator-restart`: 30,000 sessions, a 5 s tick, 1,000 records, and all eleven processes of one operator
restarted. The machine was shared, with a load average of 34 to 100. No run had a wrong answer. Slots on time, by tick
after the restart began:

| Build | Generator's link threads | Tick 5 | Tick 6 | Tick 7 | Tick 8 | Tick 9 |
|---|---|---|---|---|---|---|
| `da2446a` | 4 | 2.6% | 2.6% | 2.6% | 2.6% | 2.6% |
| `da2446a` | 16 | 2.5% | | 2.6% | | 2.5% |
| Handshakes and batches fixed | 4 | 0% | 66% | 98.6% | 99.8% | 99.8% |
| With the manifest prefetch | 4 | 65% | 98.3% | 99.7% | 99.7% | 100% |
| | 4 | 0% | 70% | 96.0% | 100% | 100% |
| | 4 | 0% | 66% | 93.6% | 99.8% | 99.9% |
| | 16 | 0% | 76% | 100% | 100% | 100% |
| | 16 | 97% | 100% | 100% | 100% | 100% |
| | 16 | 0% | 76% | 100% | 100% | 100% |

With four threads the generator's sends were up to 1.2 s late in the tick in which all sessions received the new
certificate, and late requests crowded batches. The script now uses the default, half of the CPUs.

Links are back after three ticks: one lost request, one hello, one request. The rest is the version. Restarted stores vouch
only for a new one, whose 1,500-byte certificate takes two ticks from two lanes. A client therefore starts to fetch it from
the operator that is still up. The gain of that alone was not measured on real processes; its simulator test fails without it.

In a trace one client received 800 bytes per tick and another 400. The likely cause, not confirmed, is that stores hold
certificates with different receipts, so that two frontends' chunks cannot be combined. It would explain why recovery
ends in tick 5 in some runs and in tick 6 in others.

### With located slots and a pool

The same check on a release build with three workers per operator, so that eight processes restart. The load average was 44 to 112.
No run had a wrong answer. A slot counts in the tick in which it ends, and a lost one ends a tick late.

| Run | Tick 1 | Ticks 2 and 3 | Tick 4 | Tick 5 | Ticks 6 to 9 |
|---|---|---|---|---|---|
| 1 | 4.1% | 0% | 1.1% | 100% | 100% |
| 2 | 8.3% | 0% | 0.1% | 99.85% | 100% |
| 3 | 7.7% | 0% | 0.5% | 98.7% | 100% |
| 4 | 7.3% | 0% | 0% | 93.5% | 100% |

That is one tick earlier than with paired slots, and one tick before the check requires it. The likely reason is that the manifest without
its certificate arrives sooner. A client needs two ticks to notice silence here, because the timeout of two deadlines (6 s) exceeds the tick.
A shorter one should save a tick, and was not built, since the requirement holds without it.

## The first tick

After a short outage a client lost one request, sent a probe with the next and was served in the third. After a long one it had left its group and its ticket.

| Option | Result |
|---|---|
| Repeat the request after the handshake | Not built: one more datagram because another process failed |
| Slots in the hello, under the frontend's static key | Not built: no forward secrecy for the keys, and a response of four times the size to an unvalidated address |
| A probe in every request | Chosen. Its room was reserved already. It saves a tick after an outage shorter than one, and at a NAT |
| One member stays while the other tries other groups | Chosen. Of 300 clients, one moved in an outage of 100 s |
| Without a valid ticket, slots to one member | Chosen, so that outages of over 8 minutes do not double the scan for a tick. Its own gain is unmeasured |
| Retries that grow by an eighth from 5 s, not a quarter from 15 s, and the first slot at once | Chosen. After 60 s without a network a client was ready in 4.4 s, with a slot 3 s later; before, 23 to 62 s |

With 300 simulated clients at the 30 s tick, every client had a slot on time within two ticks and a deadline after outages of 1, 15, 45, 100 and 520 s.
When one of three groups stayed down, 2 of its 115 clients needed a third tick.

## Clients that start during an outage

In one run, 313,000 of 885,000 sessions started before the servers. From then on, about 40,000 slots were lost within a few seconds of every tick,
and only 95% were on time. A client that recovered from retries sent its first slot at once and kept that phase, and all had recovered within a few seconds.

Such a client now gives its second slot a random phase. Delaying the first instead would cost a user behind a captive portal half a tick. The change was
checked only in the simulator. The first burst remains: with 150 clients in lockstep and leases for only two in each batch of an operator, 15 were ready after 14 s.
