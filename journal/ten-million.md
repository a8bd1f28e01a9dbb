# Ten million sessions

All runs had a list of 1M records, the 30 s tick, a round trip of 60 to 80 ms and Zen 5 virtual machines. Their network is a tunnel in user space with one thread
on each machine. Every server machine had one worker and one frontend with 333,000 sessions, and sent 53 MB/s.

## Rehearsals: 1M sessions on six machines per operator (`db39189`)

The servers' queues dropped at most one packet each. After a power loss of one operator, 99.9% of the slots were on time again within 40 s of its
return, with one later window of 5 s at 99.83%. With a version every 30 s, 99% of the clients used each within 64 to 70 s. That build let a client change its version in every second tick, so
that a check with three lookups never finished; clients now keep a version for four slots.

The three client machines were the limit: above 250,000 sessions their tunnels saturated during the ramp and dropped requests. An earlier run had the
same at 16,000 slots/s per machine.

## First attempt: the client machines collapsed (`a0f6a50`)

48 client machines with 208,000 sessions each looked safe by the rehearsal. But the tunnel batches packets by peer, and a client machine now had 120
peers instead of 12. From about 160,000 sessions it saturated, and two thirds of the machines never recovered in the next two minutes.

A joining client sends 16 datagrams a second for up to 15 s, which is 120 times its steady rate. Loss prolongs the join and starts new ones, so
sessions that share one congested link keep it congested. Real clients do not share one, but a frontend's thread can be that link: it was at 0.6 to
0.9 CPUs with 2,800 joins a second. Part of that was the missing [coalescing](paced-links.md#what-failed). Joins are not yet shed in favour of admitted sessions' requests.

## Second attempt (`3ebf894`)

60 client machines with 166,667 sessions each, each using two of the 30 groups (`load --groups`), and 1,100 joins a second instead of 1,700.
Servers had 5 vCPUs instead of 4, because a machine near its CPU quota is throttled as a whole. One run; times are seconds.

| Time | Event | Slots |
|---|---|---|
| 0 to 180 | Ramp | None missed |
| 195 to 380 | 10,000,020 sessions; a version at 210 | 11 refused of 61.7M. The interface queues dropped 1,071 of 702M packets from 175 s on |
| 384 to 419 | One machine without power | 120 missed of 11.7M |
| 420 to 465 | It returns | 3,500 missed of 15.0M, nearly all late in one window of 5 s (99.81%) |
| 484 to 504 | Operator b without power; ready at 510 | None answered until 537 |
| 540 to 565 | Second tick after the return | 99.0% of the nominal rate on time |
| From 565 | | At least 99.93% |

Of 63.7M checks none was wrong and no harmless one was refused. 92,778 checks of suspected links were refused during the outage. Over the whole run the
queues dropped 0.0033% of the packets. 99% of the clients used the three versions after 125, 150 and 88 s; the outage fell into the second.

The generator lagged by up to 0.57 s while all sessions made new handshakes, and a client skips a tick when it is 0.25 s late, so the missing 1% of the second
tick is at least partly the generator's. At the end, 110 s after the return, 613 sessions still lacked one of their four frontends and 546 used the version from before the outage; the cause
was not established.

## Loss together with a failing machine

One run of `63ab3da` with 180,000 sessions, ten machines of 2 vCPUs per operator, and a version with 300 additions every 30 s. Of 8.9M checks one was refused and none wrong.

| Phase | Slots on time, in windows of 30 s |
|---|---|
| No fault, 420 s | 100% |
| 1% loss each way | 99.94 to 99.98% |
| The same with a machine killed for 90 s | 99.39 to 99.41% for 120 s, as in release 0.2.0 |
| The same with a rolling restart of operator a, 630 s | 99.7% on average; 98.94% at worst, when two groups each lacked a member |

99% of the clients used each of the 46 versions after 65 to 125 s, with and without loss. Times of adoption are sampled every 5 s and rounded up.
In other runs, versions that followed the previous one after 130 or 170 s took 124 to 155 s.
