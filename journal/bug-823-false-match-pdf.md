# Bug 823: an unlisted PDF with a false prefilter match keeps a warning

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The warning has the reason `page_not_paused`, and outlasts the verdict `not_listed`.

**Cause.** The fix of bug 208 cannot pause the PDF viewer, and replaces the page.

**Fix.** Open, not attempted.

**Test.** The scenario `false_match_pdf_is_replaced` is expected to fail.
