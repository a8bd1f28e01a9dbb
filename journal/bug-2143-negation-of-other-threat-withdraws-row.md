# Bug 2143: `phishing (not malware)` withdrew its row

**Found by.** A developer, who followed a tester's lead that the category `safe: no (phishing)` may refuse a feed. It does, with the column, the value and the remedy, as documented.

**How it showed.** The categories `phishing (not malware)`, `not malware but phishing` and `safe: no, phishing` counted as benign. They cancelled the other rows of their hosts, without a fault.

**Cause.** Any threat word anywhere after a negation made a value a withdrawal, whatever else the value stated.

**Open.** An attempt made a value doubtful if it names one kind of threat and negates only other kinds. It had to decide where a negation ends, and `not malware, phishing` can mean either.
It kept withdrawn entries listed ([bug 2220](bug-2220-negated-enumeration-keeps-listing.md)) and refused sound feeds ([bug 2222](bug-2222-negated-other-word-refuses-feed.md)), so it was undone.

**Test.** The scenario `negation_of_other_threat_withdraws_row` and `known_issue_2143_negation_of_a_threat_of_another_kind` are expected to fail.

**Cost.** None.
