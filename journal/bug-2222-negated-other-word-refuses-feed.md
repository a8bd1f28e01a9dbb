# Bug 2222: one late `non-delivery scam` refused the whole feed

**Found by.** An independent tester of the attempted fix of [bug 2143](bug-2143-negation-of-other-threat-withdraws-row.md). No release had it.

**How it showed.** A feed with the category `non-delivery scam` or `phishing (no https)` after row 1,000 imported nothing. Earlier releases skip and report that row.

**Cause.** That attempt took any value with a negation and a kind of threat for a possible withdrawal, even if it negated no threat.

**Fix.** The attempt is undone.

**Test.** The scenario `negated_other_word_refuses_feed`.

**Cost.** Bug 2143 is open.
