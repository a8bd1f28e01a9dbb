# Bug 205: A listed download stayed on disk

**Found by** an independent tester of the connectors.

**Symptom.** The warning opened, but the file stayed: after 12 of 90 plain links, after a redirect of a link with `download`, from a listed page, and after "Check again".

**Cause.** Downloads were searched once, at the verdict, and only by the navigation's first URL.

**Fix.** Each new download is attached to the checks of its hops and of the page that started it, and is deleted when one of them is listed, whichever comes first. A cancellation that loses the race with the completion is
followed by a deletion. The refused check of a download is repeated every minute, for up to a day.

The browser names no tab for a download. Its request identifies one. [Bug 821](bug-821-unrelated-download-is-deleted.md) has the rule for downloads without a request.

**Tests.** `plain_download_races_verdict.py`, `listed_download_is_kept.py`, `download_kept_after_second_check.py` in `scenarios/connectors/`, and the suite "extension with hostile pages".
The first once found Chromium's temporary file in 7 of 90 trials, 1 s after the warning and during a build. A delay of 2 s in `unlinkat` gives the same result for downloads that are already cancelled, so it now waits for that file's removal.

**Cost.** The first rule for such downloads caused bugs 821 and 822.
