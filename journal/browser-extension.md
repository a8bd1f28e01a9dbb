# The extension's transport and its warning page

## Transport

The extension must reach the agent, and pages must not. The options were compared on their design; only the second was built.

| Option | For | Against |
|---|---|---|
| Loopback HTTP with an `Origin` allowlist | No installation step | Any local user can forge the header and probe a site's cache, or take the port of a stopped agent and receive every URL. `suspected` needs a streaming response. |
| Native messaging, relayed to the Unix socket | The browser authenticates the extension, and the socket is mode 0600. The relay only reframes the agent's messages. An open port keeps the service worker alive. | One `extension register` command. |

The relay also reduces the initiator's host to its registrable domain, because it has the public suffix list and the
extension does not. Callers by origin would let one site take all 64 with subdomains. The test pauses an operator: a
sibling subdomain is answered from the cache, and another site is refused.

## Replacing the page

`declarativeNetRequest` could redirect every navigation to a waiting page, but that loses POST bodies and the initiator
of every site. It was not built. The extension calls `tabs.update` when the verdict arrives, and the wrong guess was
that this always wins. A listed page that redirects by script, with a prefilter so that the verdict arrives during its
commit, gave:

| Design | Warnings lost |
|---|---|
| One `tabs.update` | 28 of 40: the listed page's commit aborted the warning's navigation |
| Repeat it on `onErrorOccurred` | 1 of 40: the warning committed, and the page's earlier navigation committed after it |
| Also repeat it when a page-initiated navigation commits before the user has left the warning | 0 of 80 |

After ten attempts the tab is replaced. The warning's state is in its URL fragment and not in session storage, so that
it survives a restart of the service worker and a page cannot fill a quota with long URLs. "Go back" opens the recorded
previous page, since the previous history entry may be the listed page.

## Refusals

A warning page on every refusal makes the browser unusable without an agent, and lets an operator delay page loads at
will. A banner inside the page would tell the page that it is unchecked. The default is a badge and one notification
per outage, and the warning page is a setting. The exceptions are `queue_full` and `url_too_long` for a navigation that a
page started: a redirect through one URL with 30 expressions fills a short queue, and the listed target would open unchecked.

## Form submissions

After a false match the warning page reopened the URL, which repeated a POST as a GET without its body. Waiting for the
final verdict would leave a phishing page in front for a whole tick, and `history.back()` asks to send the POST again. So
an unconfirmed warning about a submission opens in its own tab. Links keep the replacing warning, which stops the page's
scripts. `webRequest` does not tell a GET form from a link.

## False matches

Replacing a suspected link's page was wrong too. In `fleet` a false match showed a red page for 28 to 59 s and then sent a second GET, which spent
single-use links and doubled downloads.

| Option | False match | Listed site |
|---|---|---|
| Replace the page, and reopen it on a click | No repetition without the user, but the first response is lost and the link is spent | Its scripts stop at once |
| Cover it with a separate tab (built) | One request; the page appears as it loaded | Its scripts run behind the tab until the record arrives, and a download can finish |

To limit that cost, selecting the covered tab brings the cover back, and a download that proves to be listed is deleted. One tab serves all hops of a redirect.

The wrong guess was that the caller's cache would end later covers. The next click has the site as its caller, whose cache is empty, and each version clears
the cache. Not covering an origin after a false match was also wrong: on a shared host, one colliding page left listed pages uncovered until their verdict.
The `suspected` event does not name its expression, so every suspected page is covered, and a colliding host once per caller and version.

## Long URLs

A listed expression above 1 MiB closed the native port, so the relay truncates expressions. The warning page stored 100,000
characters of the URL, and checked and opened that prefix; the service worker now keeps the whole URL.

The agent held the URL of every unread result: 2 GB for 1,024 URLs of 2 MB. A connection now stops being read at 16 MiB.
Blocking on the shared 64 MiB as well would let a stopped peer stall all others, so a request beyond it is skipped as it
arrives and refused. With 128 connections the peak resident set was still 252 MiB, because glibc kept freed buffers in
each thread's arena. A fixed `M_MMAP_THRESHOLD` gave 99 MiB.
