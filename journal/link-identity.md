# What survives a change of network

An operator could recognize a device on its next network by a lane download or a directory. All state of the link thread was then read for the same fault.

| State | How an operator could use it | Now |
|---|---|---|
| Lane downloads | A unique object size shows in the next request's ranges | Dropped |
| Versions in slots and in `FilterUpdate` | It holds one client at a version, or reads when it was last online | Named only within the range that both operators have listed on the current links |
| Cached manifests | It lists any number and sees whether the client asks | The same rule |
| Validities | A unique expiry changes the lane request at a unique time | Kept for answers, dropped for what is sent |
| Directory | A unique address | See below |
| Group, ticket, route, sequence, phase, backoff | | Were new already |
| Choice of transport, TLS tickets | | Dropped; never stored |

## Directories

| Option | Result |
|---|---|
| Bound the lifetime and the serial's step | One step and one day are enough to follow a device |
| Keep no fetched directory | A client whose file lists only drained cells loses service at its next wake |
| Return to the fetched one if the file's frontends are silent | The operator can cause that silence |
| The other operator confirms what the first offers | The first offers a public directory to one client only |
| The other operator names the directory, and the client asks on its own schedule | Chosen. The content comes from the owner, so the operator that names it does not see who lacks it, and from the other if the owner withholds it |

## Send times

The two requests to one operator were exactly 150 ms apart, which cancelled their random delay. Drawing a delay per member would have left the same
to an observer of both operators' requests, so each of the four has its own. An idle `fleet` agent wakes 20 times a minute with that.

## A directory that names a third party (bug 412)

An operator could offer a directory with any address, and every client then sent one request to it in each tick for ever, and four a second during each join that the operator provoked.
The [first attempt](bug-412-client-and-directory-abuse.md) stopped sending to a silent member, and a client without a network then never connected.

A dead frontend and a third party give a client the same inputs, so a bound on the requests to one is a bound on how soon it finds the other. What differs is who chose the address.

| Option | Result |
|---|---|
| Smaller requests before a handshake | They already have no slots. The count stays |
| A backoff for each member, reset by a handshake or a new directory | The operator resets it at will |
| A limit for every address | Slows the recovery from any long outage, and changes the traffic of every deployment |
| Sending the surplus to a frontend of the file | Keeps the count, but an operator may have given up that address too |
| **A token bucket for addresses that are not in the client's file and have never answered** | Chosen |

Each of a client's two requests to an operator has 128 tokens and gets one more in 16 ticks. Only new links refill it, which one operator cannot cause. A cookie or a handshake response proves the address, since it
echoes the hello, and from then on the traffic is constant whatever the frontend does. Streams to such an address are attempted only after a request, so the same bucket limits them.
In `fleet`, eight hours online send a third party at most 188 requests for each member, where they sent 960, and up to 115,200 with provoked joins (calculated).

**Cost.** If a frontend that the client's file lacks has been dead since the links started, and for over half an hour, the client finds it up to 16 ticks after its return. In a total outage of that length,
the trials of such groups also use up the tokens, and the client then sends one request in place of two. Whoever ships the file can still name any address in it.

`offered_directories_aim_a_limited_number_of_requests_at_a_third_party` replaces `known_issue_412_*`, which had put the address into the client's file.
`frontend_of_an_offered_directory_is_found_after_any_absence_*` and `dead_frontend_of_the_clients_file_*` check the other side.

## A lagging mirror after a large delta is a limit (bug 1480)

The version that slots name is visible, so it cannot follow from the device's prefilter, and new links name the newest. Without that version's prefilter, an exact answer must exclude an exception for each more specific expression, at two
slots each: 16 for `www.host/a/b?c`, where a timeout has nine. If all new links named the older version, devices that have answered from the newer one could look up nothing until it expires.
A URL that is listed by one of its first two expressions could be answered without its other matches. That was not built, since the result would be incomplete, and the URL is `suspected` with its threat type anyway.

`new_links_abandon_prefilter_version` was an expected failure. It now demands that refusal with `suspected`, a state other than `protected`, and the answer once the mirror has caught up.
