# Bug 2143: `phishing (not malware)` withdrew its row

**Found by.** A developer, who followed a tester's lead that the category `safe: no (phishing)` may refuse a feed. It does, with the column, the value and the remedy, as documented.

**How it showed.** The categories `phishing (not malware)`, `not malware but phishing` and `safe: no, phishing` counted as benign. They cancelled the other rows of their hosts, without a fault.

**Cause.** Any threat word anywhere after a negation made a value a withdrawal, whatever else the value stated.

**Fix.** A value that names one kind of threat, and negates only other kinds, is doubtful: the file is refused until it has a `row_filter`. It is not listed, since `reported as phishing, no malware found` may be a withdrawal.
The negation of any other threat word, as in `phishing (not confirmed)`, withdraws as before.

**Test.** The scenario `negation_of_other_threat_withdraws_row`, and `negation_does_not_withdraw_a_threat_of_another_kind`.

**Cost.** A feed with such a value needs a `row_filter`, also for `not malware, phishing or spam`, which is a withdrawal. It keeps its entries until then.
