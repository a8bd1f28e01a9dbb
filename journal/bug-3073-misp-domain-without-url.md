# Bug 3073: MISP domains of objects without a URL were skipped

**Found by** an independent test, contracts 5.

**How it showed.** 1,004 domains of one event were missing.

**Cause.** Every `domain` of an unknown object counted as part of a URL.

**Fix.** It does so only if the object has a URL on that host, or a path. A CSV export or attribute search does not show the other attributes, so its row is still skipped and reported.

**Test.** `domain_of_a_misp_object_is_listed_unless_…`. `misp_object_is_recognised_in_each_layout` asserted the bug for one layout, and now expects the domain there.
