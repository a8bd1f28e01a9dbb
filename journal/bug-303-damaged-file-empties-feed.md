# Bug 303: A damaged file removed almost a whole feed

**Found by** an independent tester of the publisher.

**Symptoms.** Gzip of cut text, a JSON error response with a link, an unclosed `!#if false`, and a rolling window cut within a line each removed 99% of a feed.

**Cause.** A valid container counted as proof of complete contents, and a complete file or a window could fall to one entry.

**Fix.** Gzip proves nothing. A JSON document or a trailer raises the limit of a fall from a fifth to half, and no further. A window has no exemption for an unterminated line if its count falls.
A held file of at most five unknown entries adds nothing, so an error's link is not listed. A list that ends inside a disabled block is refused.
`feeds accept` no longer takes a file of unsupported entries as empty. It still takes a file of comments, which is how an empty feed looks; the fault now says that this removes every entry.

**Tests.** `endings.rs` of `blindlist-feed`, `json_error_response_neither_removes_nor_adds`, and four scenarios. Two assertions that gzip is complete now assert the opposite.

**Cost.** A gzipped feed that really falls by over a fifth, or a JSON feed by over half, needs `feeds accept` or `rolling_window`. An error response can still replace a feed of at most six entries, with a notice.
