# A manual of half the size, and its caveats as test cases

## Problem

The manual had 40,000 words, with logs of runs and byte layouts between the instructions. Earlier attempts to shorten it had made the sentences denser, and harder to read.

## Choice

Each kind of reader has one page to start from, and the pages say fewer things. Nothing that `--help` says is repeated. Tables of past runs moved to this journal.
About 5,000 words of formats and timing rules moved into the documentation of the modules that implement them. That added 370 lines to the source, and
someone who writes a second implementation now reads a dozen module headers instead of three pages.

## What the caveats hid

| Caveat or option | Result |
|---|---|
| A feed shrinks in steps, or is cut at a line end | Both lost entries, and [are now held](list-guard.md#two-falls-that-passed) beyond a limit. |
| "Add each host's address to the placement" | The next `plan --output` replaced that file. It now refuses. |
| A suspected page runs behind the extension's neutral tab | Unchanged. Replacing the page spends single-use links on a [false match](browser-extension.md#false-matches). |
| `allow host.example` while `host.example/kit` is listed | It warns and exits with 0. The publisher has only hashes, so it cannot find that entry. |
| An Adblock exception below a listed host | The page stays listed, since the table has no negative records. The report now says so. |
| `load --publisher-socket` against a real list | It adds its `.example` entries without checking that the list is the synthetic one. |

## Earlier releases

`.ci/checks/manual/earlier-release` opens the data of 0.1.0 and 0.2.0, and runs their manuals' programs. The programs of 0.1.0 need two steps from the changelog:
a match arm for `FirstMatch`, and `--without-feed-state`. Those of 0.2.0 need none.

## The manual of 0.3.0

Two further releases brought docs/ to 27,500 words, and known issues filled much of the README. Nearly every fix had added a sentence about its special case.
A comparison with the module documentation showed that most of those sentences were there too: the loader's decisions, the admission limits, the election's rules and the pacing of versions.

| Cut | Where it is now |
|---|---|
| Options, defaults and the causes of refused commands | `--help` and the messages |
| The table of faults and their alerts | `deploy/prometheus/alerts.yml`, whose summaries name the action |
| Timers, backoffs and corner cases of clients, stores and feeds | The module that implements each, and the entry of its decision |
| Slice formats and the kernel's steps | The modules `format` and `kernel::x86` of `blindlist-scan` |
| The fields of the publisher's requests and results | `publisher_api.rs` |
| Single runs, and figures of earlier releases | [performance-runs](performance-runs.md), [declared-files-and-entry-text](declared-files-and-entry-text.md#times-of-publishing) and [scan-streams](scan-streams.md#whole-machines) |

The runbook's commands, which are two fifths of operations.md, did not change, since the tests run them. The changelog's table of conditions became one procedure and a list of incompatible changes.
The index of the journal had listed 408 bug files by number. It now lists them by decision, and two thirds belong to nine mechanisms that no longer exist.
