# Safe Browsing callers, timeouts and threat types

## Callers

Each request was a new caller, so that no local user could time another's cache. With one slot in 30 s, every repetition of a listed URL took a tick.

| Caller | Verdict |
|---|---|
| The TCP connection | Concurrent requests use several |
| The API key | Not secret: it is often absent, or in a command line |
| The socket's user and the key | Built |

Reading `/proc/self/net/tcp` for the user took 15 to 17 ms of system time with three sockets, since it walks the whole hash table. A `sock_diag` request looks up one socket.
It must be established: a closed one has user 0. If the kernel gives no answer, the request is a new caller.

Profile `fleet`, a 30 s tick, 100,000 records, Google's Node client, both agents at the same time against one cluster:

| | `302496a`, one run | Now, three runs |
|---|---|---|
| 16 concurrent requests for one listed URL | 10 answered; 6 failed after 300 s | All answered by one slot: 5.5, 30.0 and 30.0 s |
| Two unlisted URLs meanwhile, median and maximum of 100 | 5 and 21 ms | 2 to 3, and 12 to 16 ms |
| Three listed URLs in one request | 68 s | 503 at 50 s; the repetition ends at 90 s. These runs began just after a record, and so took three whole ticks |

## A suspected URL and the caller's timeout

| Option | Verdict |
|---|---|
| Report the prefilter's match as a threat | Wrong for one harmless link in 400,000, and whoever gets a colliding URL listed chooses which. The API has no provisional result |
| Wait for the final result | The caller's own timeout ends the request, and says nothing about the URL |
| 503 before that timeout, naming the URL, while the lookups continue | Built. A caller without a timeout must now repeat the request, or raise the limit |

Google's Python client, with its timeout of 60 s and `num_retries=2`, got three listed URLs after 73 s.
A version clears the cache, so a request with more listed URLs than a version has slots never succeeds. Requests no longer hold a thread. Of 100 simultaneous
connections about a third were evicted before they had sent their request, so a connection now keeps its entry for 500 ms.

## Threat types

A record has one type, and merging keeps the highest: malware, phishing, unwanted, other. A filter by rank would be exact for the first three, but `other` passes every
filter and any type can hide it, so adding a typed feed could make a URL safe. A set of types would change the cell format. So the filter now selects only the label.

## More listed URLs than slots is a limit (bug 211)

Constant traffic gives a client one record in each tick, and a replaced version expires after 20 ticks of `fleet`. A response with more fresh, verified matches does not exist, and one with only some would report the others as safe.
The scenario `many_listed_urls_get_no_matches` was an expected failure. It now demands every match of 12 URLs across a new version, and for 40 URLs in 20 slots an error that names each.

**The expected failure had hidden a bug.** The 12 URLs, which were the script's control, failed too. A batch keeps a quarter of the queue filled, divided by the stripes, which is 0 for a tick of 1 s since four stripes became
the default. It then checked one URL in each round trip of 3 s, took 39 s, and its first answers expired. A batch now queues at least the slots of one round trip, within that quarter, and the request takes 18 s.
A tick above the deadline, as in `fleet`, was not affected.
