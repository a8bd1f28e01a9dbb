# Bug 2024: a listed download stays if the last incognito window closes before the verdict

**Found by.** An independent tester of the clients and connectors.

**How it shows.** With "Allow in Incognito", the user downloads a listed file and closes that window during the lookup. The file stays, and no warning appears.

**Cause.** The incognito service worker ends with its profile, and so does the list entry that `chrome.downloads.removeFile` needs.

**Failed attempt.** With `"incognito": "spanning"` the check outlasts the window and a warning appears, but the file still stays. That warning also shows an incognito URL in a regular window. It was dropped.

**Open.** As for [bug 1626](bug-1626-erased-download-is-kept.md), only the native messaging host could delete the file.

**Test.** The scenario `closed_incognito_window_keeps_download` is expected to fail.
