# Bug 3076: Adblock rules silently missed URLs

**Found by** an independent test, contracts 5.

**How it showed.** A lowercased path missed the real URL, and `||host/clip_` missed its continuations.

**Cause.** Such a rule matches any case and continuation, and a record is the hash of one text.

**Fix.** Each such line has a warning. Warnings are apart from the skipped lines, which a list of thousands of path rules would otherwise hide. A rule with `$denyallow` was skipped, and is now listed unless that option names its own site.

**Open.** The other spellings are not listed. A path of 20 letters has a million, and a lookup of the lowercase form needs a new kind of record and twice the expressions in every client. `known_issue_3076_…` is expected to fail.

No import can close it. `||h.example/ab^` and `||h.example/ab^$match-case` must give different answers for `h.example/aB`. A client hashes only that URL's own expressions, so the first rule needs a record for it and for each other spelling:
2^n records for n letters, and infinitely many for a rule without an end anchor. The only other record that such a client finds is that of the directory or host, which would list the other pages of a shared site.
Adding only the lowercase spelling would cover one more of the 2^n, and was not built.

**Test.** `rule_that_matches_more_than_its_entries_is_listed_with_a_warning`.
