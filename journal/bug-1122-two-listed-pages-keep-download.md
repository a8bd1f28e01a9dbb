# Bug 1122: a download stays if two listed pages of one host are related

**Found by.** An independent tester of the extension's fixes.

**How it showed.** One listed page opened another, which downloaded a file in a new window. The file stayed.

**Cause.** The fix of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) requires one URL in all candidate tabs, where a listed verdict for each would do.

**Fix.** A download keeps the checks of each candidate page, and is deleted once every candidate has a listed URL. The stored checks of a restart have the same form, and those of earlier releases still load.

**Test.** The scenario `two_listed_pages_keep_download`, and "deletes a download that either of two listed pages can have started".

**Cost.** An earlier release cannot read the stored checks. Beyond 64 candidates, which only a chain of ambiguous documents reaches, a deletion needs one check that is common to all.
