# Bug 883: an identifier in a fragment listed the whole host

**Found by.** An independent tester of the fixes of the list.

**How it showed.** `https://host/#form/7` and `https://host/#id=7Xk2` listed `host/`, without a report.

**Cause.** The fix of bug 308 recognized a route only after `#/` or `#!`.

**Fix.** Any fragment with `/`, `!`, `?` or an inner `=` is a route, unless it has a mail address. Phishing pages receive their victim's address there, also in Base64.
An opaque identifier such as `#7Xk2` looks like the latter, and still lists the host, as [a single word does](bug-308-misread-lines.md).

**Test.** `route_without_a_leading_slash_lists_no_host_but_the_address_of_a_victim_does`.

**Cost.** About 5 of the 425,934 distinct URLs in the history of OpenPhish are now skipped and reported.
