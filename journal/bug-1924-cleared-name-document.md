# Bug 1924: a listed popup that clears its opener's name loads a document there without a warning

**Found by.** An independent tester of the fixes of bugs 1860 to 1864.

**How it showed.** The popup found the window by its name, cleared that, and navigated it to a `blob:` URL.

**Cause.** The fix of [bug 1863](bug-1863-cleared-opener-popup-warning.md) trusts the name at the time of the `navigate` event. b996226 gave no warning either.

**Open.** No fix was attempted.

**Test.** The scenario `cleared_name_document_gets_no_verdict` is expected to fail.
