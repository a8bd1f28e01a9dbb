# Bug 403: a stored key statement marked a device

**Found by.** An independent tester of the key lifecycle.

**How it showed.** An operator kept revoked frontends running. Only the device that had been offline during the revocation took a lease at them on new
links.

**Cause.** New links started from the stored statements, which decided both the accepted keys and the requested objects.

**Fix.** New links start from the operators' configured statements and fetch newer ones again, and a join lasts until they have. Dropping the stored
statements would have revived revoked keys, so they still decide what no operator can see: slots carry only dummies until the links have caught up,
and a revoked frontend's listing makes no answer fresh. The publisher's statement was [bug 904](bug-904-publisher-statement-marks-device.md), and directories are
[bug 905](bug-905-stored-directory-marks-device.md).

**Test.** `new_links_treat_a_revoked_frontend_alike_with_and_without_a_kept_statement`, `kept_statement_lets_no_revoked_frontend_answer_on_new_links`;
the scenario `statement_serial_marks_device`.

**Cost.** Until a client has a current file, each join fetches the operators' statements, after a root rotation in a provisional session.
