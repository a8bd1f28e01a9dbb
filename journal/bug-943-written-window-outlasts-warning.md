# Bug 943: a listed page kept running in an `about:blank` window

**Found by.** An independent tester of the extension's fixes.

**How it showed.** Before its record, the page opened an empty window and wrote a form and a script into it. The warning replaced only the opener.

**Cause.** The opener's checks applied only to the window's downloads.

**Fix.** If the opener's verdict warns while the window has no page of its own, the window checks that URL too, and is covered or replaced like any tab.

**Test.** The scenario `written_window_outlasts_warning`.

**Cost.** A new tab that is still loading a listed page's link gets the warning as well.
