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
