# Bug 746: A gzip file cut between its members removed almost a whole feed

**Found by** an independent tester of the operator's tools.

**Symptoms.** 20 of 2,000 entries remained, with no fault.

**Cause.** Any valid gzip stream counted as complete.

**Fix.** That of bug 303: gzip proves nothing.

**Tests.** `gzip_cut_between_members.py`.

**Cost.** See bug 303.
