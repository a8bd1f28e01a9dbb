# Bug 3432: a partial TAXII page did not apply its revocations

**Found by** an independent test of the fix of [bug 3051](bug-3051-downloaded-page-counts-as-whole-feed.md), which had caused it. No release has it.

**How it showed.** A revoked indicator stayed listed for as long as the watched page had `"more": true`.

**Cause.** Such a page removes only the entries whose end it states, and only an expiry counted as that.

**Fix.** A revocation counts too. No cut can cause either, although it can hide another indicator of the entry: [bug 3551](bug-3551-partial-file-ends-other-indicator.md).

**Test.** The scenario `taxii_page_ignores_revocation`.

**Cost.** As with expiries, the size guard does not count revoked entries.
