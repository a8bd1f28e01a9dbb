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
