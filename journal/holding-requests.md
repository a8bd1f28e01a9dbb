# Holding requests

## Problem

The extension of 0.2.0 let a listed page load, and then guessed which windows and files came from it. It had 2,676 lines, 98 scenarios and 12 open bugs:
1921 deleted a harmless file, and 1920, 2266, 1924, 827, 2265, 1043, 2264, 1862, 1626, 2024 and 208 kept something of a listed page. Each fix had added a guess.

## Options

| Option | Result |
|---|---|
| Keep attributing | No browser API names the page behind a `blob:` or `data:` download. |
| An ordinary extension that holds only downloads | Chromium holds a download for 15 s, and a lookup in `fleet` takes up to 33 s. This is what remains without a policy. |
| **A blocking `webRequest` listener that returns a promise** | Firefox allows it to every extension, and Chromium to one that a policy has installed. `--allowlisted-extension-id` ignores the promise. |

The extension now has about 1,100 lines, of which 800 are neither comments nor empty. The aim was 800.

## Decisions

- **The provisional warning has its own tab**, because a navigation of the same tab aborts the held request and loses its POST. The confirmed warning is a redirect of that request, so it cannot replace a later page.
- **The timeout measures silence, and blocks.** One that measures a check's age and then releases the request is a bypass: a flood delays the check. The extension sends `watch_status` once a second while checks are pending, and [the relay times the response](#a-starved-browser). The cost is that a hung agent causes a warning on every page.
- **The agent declares an outage.** `queue_full`, `timeout` and `too_many_lookups` block while it reports `protected`, since a page can cause them, and otherwise release. This replaces the guess `isContended`. Blocking them always would stop all browsing in `fleet` while the prefilter is missing.
- **Navigations have their own connection**, so that they wait behind no subresource, and [callers share each connection](#shares-of-a-connection). A check that overflows its caller's share waits for another one's result, so a page without a prefilter loads completely.
- **The lookups of a page that was left are cancelled**, through the agent's new `cancel`. One tab could otherwise visit 64 sites and occupy every caller.
- **A stopped worker releases its held requests** in both browsers. A second listener, on `onBeforeSendHeaders`, starts a new worker and holds documents again. Subresources have none, since it would add a second blocking event to each.
- **New versions** are found by the agent's writer thread, which compares the version once a second on a connection that watches the status. A sink in the client would save that second, and change every embedder's callback.
- **The installer edits the policy file that is in effect.** Neither browser merges one policy from two files, so a file of its own could disable the administrator's extensions. The CRX key is generated on each machine, so no secret is distributed.

## Wrong guesses

- The warning page does not run in a popup that has inherited a sandbox, so Firefox showed an empty page. If the page does not connect to the worker, a separate tab now has the warning.
- Firefox names no source for a sandboxed page's navigation, which therefore got the user's caller. Each navigation without a source now has its own caller there, and cancels the tab's previous one.
- Firefox reports no error for an aborted request while it is held. The next commit of the tab closes the provisional warning.
- Chromium upgrades a link to HTTPS before the listener sees it, and "Proceed" to that URL cannot fall back to HTTP. The warning uses the URL of `onBeforeNavigate`, or that of `onBeforeRedirect` for a later hop.
- In Firefox a listed page that moved to a `blob:` document sometimes got no warning. The first guess was that this document commits after the warning. Such a tab is now closed, but 3 of 10 runs still failed.
  The tab's URL is `about:blank` during that navigation, which looked as if the user had left. With that URL counted as the page's, 20 of 20 runs pass.
- A provisional tab cannot close itself after a crash of the extension's process. The next worker closes it.

## A starved browser

While a page started 70 processes in Firefox, the extension reported `agent_timeout` and blocked the user's page until "Check again": in 8 of 36 runs on two or three CPUs.
It counted heartbeats in the browser, whose main process also carries the native messages. Counting only while that process answered another call left 1 of 36,
presumably because the native messages pass through further queues.

| Option | Result |
|---|---|
| A longer timeout | A larger page exceeds it. Not built. |
| Repeat the check on a new connection | The new check forgets the prefilter's match, so an agent that then exits would release a suspected URL. Not built. |
| **The relay measures the silence** | It counts read timeouts of the agent's socket, and only while a `watch_status` that it has forwarded, or a write, is outstanding. No time in the browser enters that. |
| **A navigation stays held** | The agent can be starved too. Its silence now opens a provisional warning, as a prefilter match does, and the held request continues when it answers. |

Subresources still fail after 5 s of silence, and at once while it lasts, since a page that the user has accepted would otherwise never finish. No connection is closed for silence.

**A second timer released listed requests.** While protection is not on, a check without a prefilter match is released after four heartbeats. Those were also counted in the browser,
so a check that waited 4 s in a backlog, before the agent had read it, went out although the prefilter lists it. Only the responses to heartbeats that were sent after the check now count, with one outstanding at a time.

The flood of 70 frames then passed 5 of 5 runs in Firefox on two busy vCPUs, which is too few to exclude a rate of 1 in 36. Two deterministic tests therefore delay the messages: both fail with the previous binary in Chromium.

Tests in `faults`: "blocks while the agent hangs, and checks again on request" is replaced by "holds a POST and a listed page while the agent hangs, and continues both when it answers",
which needs no click. "Check again" keeps its test with a silent operator. New are "does not take a delay of the native messages ...", "fails a subresource while the agent hangs ..." and "releases no listed request in an outage ...", and two unit tests of the relay. The flood tests are unchanged.

### The flood of 70 frames

On two vCPUs of a Zen 4, the test passed in four runs of Firefox's suite. When the host then took 30 to 60% of those CPUs as steal time, the user's page missed the 30 s in three of six repetitions,
with no warning in its tab. With a longer timeout it once took over 90 s, and was requested when the frames' processes had started. **Without the extension it took 134 s**, in one run.
No `agent_timeout` was seen in those failures, so the test was measuring how fast Firefox starts 70 processes.

In this test Firefox's sites now share processes. The page, the timeouts and the assertions are the same, and Chromium still starts a process for each site.
Firefox loses the starved main process, which the two deterministic tests above stand for. Under the same steal time the test then passed 13 of 13 runs.

`session.new` now has the 90 s of the browser's start instead of a command's 30 s, which two Firefoxes on two vCPUs exceeded twice.

"does not take a delay of the native messages ..." failed once in Chromium, in its cleanup: a relay that it had stopped no longer existed. **Why it had exited is not established.**
The cleanup now resumes only the remaining relays, and the assertion is unchanged.

## A connection that closes before its first event

The extension took every connection that closed before `hello` for a missing agent, and released its checks. With a proxy that accepts and then closes each connection, both browsers sent a listed request at once.
A running agent can do that too, when it evicts a connection or crashes. The relay now sends `connected` once it has reached the socket, and any later loss blocks as `connection_lost`.
It also reads its input until the browser closes the port, since a browser whose write to an exited relay fails can discard the unread events. That is a precaution, and was not observed.

Blocking whenever the relay has not reported a missing socket was rejected: a removed binary would then stop all browsing.

`faults` has the new test "blocks requests while the agent closes each connection before its first event", which fails with the previous binary in both browsers.
"opens pages without an agent ..." simulated the missing agent in exactly that way. Its proxy now stops listening, and its assertions are unchanged.

## Shares of a connection

The agent stops reading from a connection with 1,024 unanswered checks or 16 MiB, and the relay reported that as silence. The checks of one listed host share a lookup, so the agent's own queue shares did not limit them.

| Option | Result |
|---|---|
| A fixed limit for each caller | 16 would be safe for 64 callers, but splits an ordinary page into seven round trips. With 250, four sites fill the connection. Not built. |
| A connection for each caller | Each is a process, and the agent accepts 256. Not built. |
| **A caller may use a third of the free capacity** | The first gets 250 of 1,000 units, and each further one a quarter of the rest. A URL costs a unit for each 8 KiB. |

The agent therefore always reads, including each `cancel`. About 20 flooding tabs still use the whole capacity, and other checks then wait for a lookup, but none fails.
A page that is left loses its unsent checks too. In an outage, checks that have timed out are cancelled while others wait, so a site's requests go out at 250 in 4 s.

With a real agent in `fleet`, a tick of 10 s and 1,200 requests of a listed host, another tab fetched twice a second. Before the change its first request failed after 6 s, in two runs of two in Chromium.
After it none of 40 failed, in two runs in each browser. The slowest took 0.35 s in Chromium and 5.5 s in Firefox, on two vCPUs.
That one presumably shared a batch with the flood: Firefox's `ConduitsParent` groups `webRequest` events for up to 250 ms, and `ConduitsChild` returns their results together.
In `lookups` too, with the previous binary, none of a page's 100 requests went out before the last verdict. No extension can change that.

`agent.test.js` runs the connection against a model of the agent, without a browser or a clock. Six of its seven tests fail with the previous code, and the other covers the repetition after `queue_full`.

## Overhead

`extension/test/measure-gate.js` loads a page with 100 scripts from 10 hosts over HTTP/1.1. The target was at most 10% or 30 ms more, and **it is missed**.
These are the medians of 11 loads in three alternating rounds, in ms, with a debug build of the agent. The browser, the site and the cluster had 4 vCPUs of a Zen 5 at a raised priority,
but the machine's load average was 130 to 340. An idle machine was not measured.

| Browser, server delay | Without | With |
|---|---|---|
| Chromium 156, 0 ms | 379, 396, 369 | 495, 479, 448 |
| Chromium 156, 30 ms | 680, 714, 613 | 845, 845, 754 |
| Firefox ESR 153, 0 ms | 359, 316, 348 | 787, 832, 854 |
| Firefox ESR 153, 30 ms | 344, 381, 364 | 825, 691, 801 |

An earlier round at normal priority gave 354 and 676 ms in Chromium. Two variants had one round of 9 loads each, without a server delay:

| Variant, without → with | Chromium | Firefox |
|---|---|---|
| The listener releases each script without a check | 389 → 551 | 282 → 458 |
| Checks and events share native messages | 384 → 496 | 387 → 822 |

In Chromium the listener alone explains the overhead, and in Firefox about 40% of it. It exceeds the target in both, so no extension that sees every subresource meets the target on this machine.
The guess was that the number of native messages explains the rest in Firefox, but those batches gained nothing. Their sizes were not recorded.

### Batches by time

The guess was right. That variant sent a batch at the next task, and each request arrives in a task of its own, so probably few shared one. Now a message goes out at once unless one has within 10 ms, and the rest share the next.
These are medians of 9 loads without a server delay, in ms, on 8 reserved vCPUs of the Zen 5, whose others were busy. The two Firefox columns are separate runs.

| Variant | Chromium | Firefox | Firefox |
|---|---|---|---|
| No extension | 214 | 233 | 268, 264 |
| A listener for navigations only | 267 | 243 | |
| A listener that releases every request, and no other code | 259 | 323 | 326 |
| The extension without its checks of subresources | 295 | 344 | |
| One message for each check | 322 | 456 | 501, 536 |
| **Batches of 10 ms** | | | 392, 368 |
| Batches of 30 ms | | | 366 |
| Batches of 10 ms, without the three other `webRequest` listeners | | | 418 |

The whole benchmark then gave these medians on the same CPUs, each before and after the batches, but not alternately.

| Browser, server delay | Without | With, before | Without | With batches |
|---|---|---|---|---|
| Chromium, 0 ms | 212, 192, 201 | 378, 357, 359 | 191, 199, 200 | 340, 339, 325 |
| Chromium, 30 ms | 482, 483, 489 | 648, 640, 680 | 475, 480, 476 | 651, 654, 652 |
| Firefox, 0 ms | 249, 246, 262 | 533, 641, 544 | 275, 283, 259 | 432, 461, 449 |
| Firefox, 30 ms | 313, 313, 323 | 552, 590, 591 | 316, 315, 330 | 444, 443, 429 |

Batches halve the overhead in Firefox, and change little in Chromium. The empty listener alone adds 45 to 90 ms, so no gate meets the target of 30 ms on this machine. Only holding fewer kinds of request would, and that lets listed scripts load.

### Batches by response

The relay's count of writes showed about 35 frames for a page in Firefox. A busy browser delivers only two or three requests in 10 ms, so it got the most messages when it could afford the fewest.
The next batch now goes out at the response to the previous one, or after 100 ms if the agent sends nothing, as it can without a prefilter. An idle browser never waits, and a busy one sends larger batches. No verdict is cached.

The benchmark now keeps one browser for each variant, and they alternate at every load: in consecutive runs the machine's load moved a median by more than the gate does.
They share one cluster with a tick of 5 s. One with the default tick takes about half a CPU, and the figures above include that competition.

These are medians of 9 loads, in ms, on 2 vCPUs of the Zen 5 that builds also used, at a raised priority and a load average of 96 to 129, with the `dev` build.
"Added" is the median of the differences from the load without an extension in the same round, with its quartiles. The CPU time is that of the browser and the relays. The agent's was 10 ms at most.

| Browser, server delay | Variant | Wall time | Added | CPU time |
|---|---|---|---|---|
| Firefox, 0 ms | No extension | 745 | | 790 |
| | Empty listener | 784 | 106 (4, 130) | 840 |
| | Batches of 10 ms | 1,216 | 483 (335, 669) | 1,420 |
| | **Batches by response** | 840 | 183 (163, 218) | 980 |
| Firefox, 30 ms | No extension | 768 | | 800 |
| | Empty listener | 895 | 214 (116, 301) | 940 |
| | Batches of 10 ms | 1,254 | 419 (172, 702) | 1,340 |
| | **Batches by response** | 890 | 173 (9, 369) | 1,000 |
| Chromium, 0 ms | No extension | 746 | | 950 |
| | Empty listener | 871 | 158 (17, 170) | 1,080 |
| | Batches of 10 ms | 926 | 134 (91, 328) | 1,140 |
| | **Batches by response** | 917 | 187 (109, 243) | 1,210 |
| Chromium, 30 ms | No extension | 987 | | 990 |
| | Empty listener | 1,089 | 122 (31, 248) | 1,100 |
| | Batches of 10 ms | 1,149 | 173 (-54, 324) | 1,160 |
| | **Batches by response** | 1,185 | 148 (-13, 350) | 1,220 |

**The target is still missed**: the gate adds 15 to 25%, and the empty listener alone 12 to 28%. Our share, above that listener, is -5 to 96 ms between the medians of wall time, and 60 to 140 ms of CPU time.
In Firefox it was 360 to 430 ms and 400 to 580 ms. In Chromium the change gains nothing, and its CPU time was 60 to 70 ms higher, with overlapping quartiles.
The quartiles are as wide as our share, and an idle machine is still not measured. Nor is a real round trip: the kernel had no `netem`, and the server's delay does not apply to the handshake.

Two earlier runs in Firefox, on 4 vCPUs that other tests also used, chose the design. These are the CPU times at the two delays:

| Variant | First run | Second run |
|---|---|---|
| No checks of subresources | 820, 760 | 1,270, 830 |
| Batches of 10 ms | 1,160, 980 | 1,690, 1,110 |
| Batches of 40 ms | | 1,400, 1,220 |
| At the response, or after 10 ms | 1,160, 980 | |
| At the response, or after 100 ms | | 1,260, 850 |

The wrong guess was that the wait of 10 ms was the cost. Sending earlier gained nothing, and sending less often did.

### On reserved CPUs

Three rounds of 15 alternating loads ran on 4 vCPUs of a Zen 4 that nothing else used, with the `dev` build. The other 28 were saturated, at load averages of 86 to 295.
Each cell has the three rounds' medians, in ms. "Adds" is the difference from the load without an extension that preceded it.

| Browser, server delay | No extension | The empty listener adds | The gate adds | The target allows |
|---|---|---|---|---|
| Chromium, 0 ms | 251, 181, 187 | 74, 66, 78 | 134, 97, 100 | 30 |
| Chromium, 30 ms | 463, 452, 448 | 110, 121, 119 | 123, 139, 133 | 45 |
| Firefox, 0 ms | 231, 250, 240 | 52, 76, 30 | 76, 67, 52 | 30 |
| Firefox, 30 ms | 251, 315, 282 | 78, 50, 53 | 85, 82, 58 | 30 to 32 |

**The target is missed, and the browser's own cost exceeds it**: the empty listener is above it in 11 of 12 rounds, and at it in the other. The gate adds 21 to 54%, and the listener 13 to 42%.
The gate is 13 to 60 ms above the listener in Chromium, and -9 to 32 ms in Firefox. A further run of 21 loads in Chromium looked for a removable part of that. These are the medians and quartiles above the listener:

| Variant | 0 ms | 30 ms |
|---|---|---|
| The gate | 20 (-2, 50) | 2 (-27, 32) |
| Without checks of subresources | 12 (-12, 37) | 3 (-6, 24) |
| Without the three other `webRequest` listeners | 46 (18, 72) | 6 (-8, 41) |

Even the variant that checks no subresource gains at most 8 ms, which is within the noise, so nothing was changed.

## Tests

The suites in `extension/test` are `requests`, `warnings`, `faults`, `lookups` and `unpacked`. All but the last run in both browsers, installed by `extension install` in a mount namespace, against a real agent.
A proxy before the agent's socket delays lookups. One test also adds a verified decision and a refusal to its events.

`scenarios/connectors` keeps `safe_browsing_v5_inputs`. These 98 scripts are deleted. A replacement tests the promise, and only the first row repeats each script's trigger.

| Promise | Replacement | Deleted scripts |
|---|---|---|
| The trigger of an open bug | `requests`: "prevents bug N", each with an unlisted control; `faults` for 2024 | `blob_opener_download_is_deleted`, `blob_opener_window_gets_no_verdict`, `sandboxed_blob_window_gets_no_verdict`, `empty_frame_window_gets_no_verdict`, `late_name_document_gets_no_verdict`, `inherited_click_keeps_download`, `listed_page_image_download_is_kept`, `png_prefix_keeps_download`, `named_window_keeps_download`, `sandboxed_script_keeps_download`, `opener_frame_keeps_listed_path_download`, `nested_click_keeps_download`, `retry_after_restart_keeps_download`, `erased_download_is_kept`, `closed_incognito_window_keeps_download`, `suspected_page_runs_before_pause` |
| Every way to a listed URL is checked | `requests`: "holds ..." | `download_in_new_tab_has_no_warning`, `listed_download_is_kept`, `plain_download_races_verdict`, `prerendered_redirect_unchecked`, `site_service_worker_hides_navigation`, `suspected_popup_not_covered`, `https_upgrade_drops_verdict`, `https_upgrade_keeps_download` |
| A page cannot cancel its warning | `warnings`: "removes a page that takes a listed URL and ...", "goes back before the verdict" | `blob_commit_cancels_warning`, `dialog_loop_blocks_warning`, `history_back_drops_verdict`, `same_document_navigation_unchecked`, `go_back_uncovers_listed_page` |
| "Proceed" and false matches work | `warnings`: "proceeds ...", "... a false match ..." | `https_upgrade_breaks_proceed`, `proceed_deletes_blob_download`, `false_match_pdf_is_replaced` |
| A resumed or retried download is checked | `warnings`: "cancels a download that is resumed (retried) ..." | `resumed_download_is_kept`, `resumed_download_redirect_is_unchecked`, `resumed_download_uses_old_verdict`, `retried_download_uses_old_verdict`, `retried_redirect_uses_wrong_hops` |
| A fault loses no check | `faults` | `browser_exit_keeps_listed_download`, `download_kept_after_second_check`, `idle_worker_ends_download_retry`, `paused_extension_keeps_download`, `worker_restart_drops_page_check` |
| A page starves no other tab, nor itself | `lookups`, and the floods of `faults` | `sandboxed_page_starves_other_tabs`, `replace_state_replaces_unlisted_page` |
| The content scripts do no harm | None: there is no content script | `download_reports_stall_browser`, `frame_reports_are_unbounded`, `link_wrapper_breaks_click` |
| No harmless file is deleted, and no harmless window gets a warning | No code deletes a file or attributes a window. `requests`: bug 1921; `warnings`: "keeps a complete file ..." | `ambiguous_opener_causes_warning`, `browser_image_download_is_deleted`, `cleared_opener_download_is_deleted`, `cleared_opener_popup_replaces_document`, `cleared_timer_download_is_deleted`, `closed_popup_download_is_deleted`, `extension_popup_download_is_deleted`, `inferred_opener_window_gets_warning`, `later_opener_page_replaces_document`, `listed_page_frame_replaces_document`, `loading_window_download_is_deleted`, `named_empty_window_download_is_deleted`, `named_target_blob_download_is_deleted`, `named_target_download_is_deleted`, `replaced_file_is_deleted`, `restarted_worker_infers_wrong_opener`, `restored_page_download_is_deleted`, `reused_file_name_is_deleted`, `stale_click_download_is_deleted`, `unknown_initiator_download_is_deleted`, `unlisted_empty_document_gets_warning`, `unlisted_frame_download_is_deleted`, `unobserved_page_download_is_deleted`, `unrelated_download_is_deleted` |
| The windows and files of a listed page get its verdict | The page never loads. `requests`: "prevents bug N" | `ambiguous_download_is_kept`, `ambiguous_opener_keeps_download`, `blob_document_keeps_download`, `blob_history_keeps_download`, `blob_history_outlasts_warning`, `blob_in_opener_outlasts_warning`, `blob_in_reachable_window_gets_no_verdict`, `blob_navigation_keeps_download`, `cleared_name_document_gets_no_verdict`, `closed_popup_blob_gets_no_verdict`, `closed_popup_document_keeps_download`, `download_in_opened_page_is_kept`, `evicted_report_keeps_download`, `former_opener_stays_candidate`, `frame_referrer_keeps_download`, `indirect_download_is_kept`, `listed_page_frame_keeps_download`, `middle_tab_disconnects_windows`, `opener_frame_keeps_download`, `own_window_keeps_download`, `sandboxed_link_keeps_download`, `sandboxed_popup_keeps_download`, `shared_frame_origin_keeps_download`, `shared_origin_document_gets_no_verdict`, `two_listed_pages_keep_download`, `written_window_hides_name`, `written_window_outlasts_warning` |

These triggers have no direct replacement: a redirect that appears only when a download is resumed, a PDF as a false match, a listed URL among upgraded redirect hops, and an outage of the agent that outlasts the worker's idle time.
The triggers of 1626, 1862 and 2024 need a download that no longer starts, so their tests assert that. Two promises end: a retry after only its first hop was listed saves the file, and a file that completes while the agent is not running stays.

`extension/test/extension.test.js` is deleted too:

| Its tests | Replacement |
|---|---|
| Links, redirects, "Go back", "Proceed", submissions, text rendering, long URLs, access by pages, history | `requests` and `warnings`. The long URL has 1 MB instead of 2 MiB, which Firefox does not open. |
| A missing agent, refusals, the popup, the notification, the cache, the short queue | `faults`, `lookups`, `warnings`. A listed URL that a page takes and leaves within one check is no longer found, since no request has it. |
| False matches, refused confirmations, pages that resist the warning, service workers | `warnings`, `faults`, `requests` |
| The limit on the size of pages' checks | Two connections replace that limit. `faults` floods with URLs of 1 MB. |
| Pausing pages and workers, deleting and attributing downloads, a page that reloads itself | None: the mechanism is gone, and the page does not load. |

The unit tests of `download_file.rs` are deleted with that file. `measure.js` no longer times the extension.

## Independent test

Someone who did not write the extension compared a loopback server's record with the manual, in Chromium 156 and Firefox ESR 153 with a real agent. The test had 47 kinds of request, each with an unlisted control,
29 spellings of URLs, and five kinds of service worker. It also had popups that navigate every 20 ms, 16 tabs of which a new version lists 8, and an agent that is paused for 14 s and then killed.

| Find | Result |
|---|---|
| In Chromium, "Proceed" to an HTTP-only redirect hop opened HTTPS. | Fixed, with a test in `requests`. |
| In Chromium, a listed page whose service worker forwards the navigation got an error page and no warning. | Fixed, with a test in `requests`: a navigation that fails with `ERR_FAILED` is checked. Other errors, such as `ERR_ABORTED`, leave the previous page in the tab. |
| On a loaded machine, Firefox closed 5 of the 8 newly listed tabs after the 2 s timeout, and left no warning for them. | A warning page that started late in the closing tab could close the separate one. That is fixed, with a test in `faults`. The run was not repeated. A slow browser still closes such tabs. |
| "Proceed" does not release such a request, by the code: it has no tab. | In the manual. An exception for the host would apply to every tab. |
| Chromium sends a shared or service worker's WebSocket, an Early Hints preload, and Reporting API and NEL reports to a listed URL. | In the manual, since no API stops them: see below. |
| In Chromium, a listed frame that a service worker answers is never checked. Firefox's `about:reader?url=` fetches a listed URL. | In the manual. A warning now replaces the reader view, with a test in `warnings`. |
| `view-source:` of a listed URL sends no request, but shows no readable warning. | A limit, which docs/agent.md states. |

A later experiment in Chromium 156, with an HTTP/2 server on loopback, tried the other APIs:

| Extension | `fetch` | Shared worker's WebSocket | Early Hints | `Report-To` with NEL | `Reporting-Endpoints` |
|---|---|---|---|---|---|
| None | Sent | Sent | Sent | Sent | Sent |
| A `declarativeNetRequest` rule that blocks the host | Blocked | Sent | Sent | Sent | Sent |
| A blocking `onHeadersReceived` with `extraHeaders` that removes those headers and `Link` | Sent | Sent | Sent | Sent | Blocked |

Filtering `Reporting-Endpoints` was not built: a site gets the same report through `Report-To`. For the redirect of a resumed download in Firefox, the only means is to cancel and restart every resumption, which discards the partial file.

Requests to a listed URL went out between the agent's kill and its restart, as the manual says for an outage, and none during the pause.
The controls of background fetches and attribution reports arrived in neither browser, so those are not tested. Nor are `ping` and prefetches in Firefox, or URLs of over 1 MB there.

### Hostile pages with a faulty agent

A second tester spent 30 minutes (12:28 to 12:58 UTC, the tests of the fixes included) on the relay's timeout, held navigations and batches, with the tests' harness on 2 busy vCPUs. Each case ran once, in both browsers unless one is named.
A pause is a `SIGSTOP` of the agent. The rows with `fleet` had a tick of 10 s and no fault, and all but the second ran only in Chromium.

| Case | Result |
|---|---|
| The agent reads nothing, while unsolicited `degraded` statuses arrive | **A listed page and subresource went out**, since each status counted as a heartbeat's response. Fixed: a heartbeat counts only after an event with a later ID, which a check of an empty URL provides. The proxy produced these statuses. With a paused operator, 1,500 listed requests and six publications, the agent's version did not change, and nothing went out (Chromium). |
| During a pause a page takes a listed URL by `pushState`, or from its service worker (Chromium) | **The page stayed after the agent resumed**: silence ended its check, and only the navigations' connection causes a new one. Fixed: silence fails only subresources, and other checks continue. |
| `fleet`: a page requests 1,200 URLs of one listed host, and then calls `pushState` | **The same leak, caused by the page alone.** After the fix the page is replaced once the agent has read the backlog, as it is if a new version lists it. A longer backlog delays that. |
| `fleet`: another tab during those 1,200 requests | **Its subresources failed**, which is [fixed](#shares-of-a-connection). The checks share one lookup, so they fit the caller's share, but reach the connection's limit of 1,024. The agent stops reading, which the relay reports as silence. A typed URL was requested within 0.7 s. |
| A pause between the POST of a download and its response | **Chromium cancelled the download, and then repeated it as a GET**, whose response it saved instead. Fixed, with a test: silence does not cancel the first download of a request that the gate has released. |
| "Proceed" to a download during a pause | Chromium cancelled it, and requested it again when the agent resumed. After the previous row's fix it is requested once and saved, in Chromium after its hold of 15 s. That ran once in Firefox and twice in Chromium, and is not in CI. |
| A held POST with 40 short pauses and a flood, with nine clicks on "Proceed" as the agent resumes, or with a stopped worker and a 307 redirect | No POST arrived twice, and no listed request went out. |
| A pause, a kill and a restart during a flood | The held POST and the held listed page stayed blocked. Chromium sent 43 new listed requests while no agent ran, as the manual says. |
| The proxy closes the connections 40 times during a flood | **Chromium sent 3 listed requests**, which is [fixed](#a-connection-that-closes-before-its-first-event). No page caused a closure. |
| A new version during a pause, with and without a flood | The listed tabs were replaced, or closed in a slow Firefox. A held navigation went out on the previous version first. |
| Batches of 127 URLs of 8 KiB and URLs of up to 2 MiB, all of backslashes, and five odd spellings | Blocked, and no connection closed. |
| `fleet`: 20 subresources of 1 MB, or five tabs that navigate repeatedly to false matches of 500 kB | A typed URL was requested within 1 s. The navigations did not reach the limit of their connection. |

`faults` has three new tests. Two fail without the fixes, and the third shows that an outage still releases a queued check.
