# Bug 886: `URL phishing (false positive)` listed the URL

**Found by.** An independent tester of the fixes of the list.

**How it showed.** That line of a plain list listed the page, without a report.

**Cause.** The fix of bug 308 split the line at each space, so no label had a withdrawal of two words.

**Fix.** Adjacent labels, and the whole remark, must not withdraw the URL either.

**Test.** Three cases of `page_with_a_threat_label_is_listed`.

**Cost.** None known.
