# Bug 2040: a line break or bullet before a threat cancelled a listing

**Found by.** An independent tester of the fix of bug 1903.

**How it showed.** Under a `row_filter`, `cleared (not malware- phishing)` unlisted its host without a fault. So did a line break, a bullet, a full-width comma or `=` in that position.

**Cause.** Since [bug 1903](bug-1903-space-in-remark-keeps-listing.md), only listed characters end a clause, and a negation continues from one threat word to the next.

**Fix.** Between two adjacent threat words, everything but a space, a quotation mark, `/`, `&`, `+` or the punctuation of a compound ends the clause. Other positions keep the rule of bug 1903.

**Test.** The scenario `threat_after_line_break_cancels_row`, and further cases of `withdrawal_with_a_remark_is_certain_only_with_a_reference`.

**Cost.** A remark that is wrapped between two threat words, as in `no active` and `phishing`, cancels no listing under a `row_filter`.
