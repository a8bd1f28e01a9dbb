# Bug 3307: a version retires before its clients can follow

**Found by.** A review of the causes of the bugs at full size.

**How it showed.** Behind a slow transfer, queued versions retired the one in use half of the follow time after its successor was listed.

**Cause.** The publisher counts the follow time from the save, and only the stores know when the workers have a version.

**Fix.** A store's vote waits until the follow time after that, while clients use the version. See [table transfers](table-transfers.md).

**Test.** `transfers::version_in_use_stays_until_its_clients_have_followed`.
