# The agent states what its prefilter has shown

## Problem

In an outage the extension releases a request that the prefilter does not match, and it keeps a page open whose match is known to be false. The socket stated neither fact.
The extension counted heartbeats, sent an empty URL to learn how far the agent had read, and remembered URLs. [Four bugs](bug-3202-extension-infers-prefilter-state.md) followed, after two earlier fixes of the same counter.

## Options

None was measured, since compatibility decided.

| Question | Option | Result |
|---|---|---|
| How the library reports it | A variant of `CheckUpdate`, or a field of `CheckEvent` | Breaks every exhaustive `match` or constructor of an embedder. |
| | **A method of `EventSink` with a default** | No embedder changes, and a check that the prefilter answers pays nothing. |
| How a connection gets `waiting` | Always | An existing `check` fails on an unknown event. |
| | A field of the request, or a new command | An agent that has not been restarted yet closes the connection, which blocks every page. |
| | **A field of `watch_status`** | Such an agent ignores it, and requests are then held until their verdict. |
| What names a false match | A flag in the result | It holds for one URL, so the next `pushState` in an outage would replace the page. |
| | The expression | The relay cuts strings at 1,024 bytes, so two could be confused. |
| | **Its hash** | A page stays only if every match is known to be false. |

`waiting` follows the place where `suspected` would be sent, and is withheld while a stored or expected prefilter is being loaded. The timer can therefore run in the browser: no delay there can release a suspected URL.
Heartbeats remain only so that the relay can detect silence.

## Tests that changed

"releases a request without a match whose check the agent has queued during an outage" dropped the result and expected a release, which is bug 3202's slow read. Its proxy now sends `waiting` instead, and the old input must hold the request.
The model of the agent in `agent.test.js` sends `waiting` too, and the extension's own timeout has the code `outage`.
