# Bug 823: an unlisted PDF with a false prefilter match kept a warning

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The warning had the reason `page_not_paused`, and outlasted the verdict `not_listed`.

**Cause.** The PDF viewer is another extension, so no debugger attaches to a tab that contains it. The fix of bug 208 replaced such a page, and only a click ended that warning.

**Fix.** A top-level PDF stays covered and is not replaced. Any other page that cannot be paused is still replaced, because a hostile one could embed a PDF.
Once all its checks are `not_listed`, the tab goes back in its history. That return is checked, but not covered a second time.

**Test.** The scenario `false_match_pdf_is_replaced`, and "returns to a page that it could not pause after a false match, and repeats no request".

**Cost.** A replaced page loses its state unless the back/forward cache kept it. If its response was not cacheable, the return repeats a GET request, and the browser asks before it repeats a submission.
