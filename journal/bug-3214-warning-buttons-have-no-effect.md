# Bug 3214: two buttons of the warning have no effect

**Found by.** An independent test, connectors 14.

**How it showed.** "Allow this site" did not release a form with `target=_blank`, and in Firefox "Go back" did nothing at the first history entry.

**Cause.** The exception went to a tab that the next submission does not use. `history.length` includes later entries, and no API gives the index of an entry among other origins.

**Fix.** The exception goes to the next tab that the form's tab opens. A warning that is not a new entry opens an empty page if its traversal has not begun after 1 s.

**Test.** `warnings`: "returns to a form that posts to a new tab ..." and "goes back to a blank page from a warning that has later history entries".
