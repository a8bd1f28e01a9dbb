# Bug 203: A listed page cancelled its own warning

**Found by** an independent tester of the connectors.

**Symptom.** A listed page stayed open if it called `history.back()` to an entry that answered 204, navigated between its `blob:` URLs, or opened dialogs in a loop.

**Cause.** The start of any request without an initiator counted as the user leaving the page, and so did the commit of any URL that was not HTTP. The warning's navigation had no timeout, and the cover closed before it committed.

**Fix.** Checks end early only when a navigation of the user commits, and then only those that began before it. History navigations and reloads never count, since a page can start them.
A warning ends only by a navigation that starts after it has committed. The cover stays until that commit. If it takes over 2 s, the page is covered and paused. After 17 s its tab is discarded, which runs no `beforeunload` listener.

A first version ended all checks but those of the committed navigation. Under load, a new tab's `about:blank` commits after the next navigation has started, and so dropped that one's verdict.
Discarding the tab after 3 s, or 10 s, also hit a page with a URL of 1.5 MB on busy CPUs.

**Tests.** `history_back_drops_verdict.py`, `blob_commit_cancels_warning.py`, `dialog_loop_blocks_warning.py` in `scenarios/connectors/`, and the suite "extension with hostile pages", with pages that ask to stay, never yield or stop every navigation.

**Cost.** A user who presses Back before a verdict arrives still gets its warning. A replaced tab loses its history.
