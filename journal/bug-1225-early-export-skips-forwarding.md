# Bug 1225: an early export seeded a generation without later changes

**Found by.** An independent tester of the list and of the move to a new generation.

**How it showed.** The export ran before the next site had its configuration. An `allow` after it was confirmed, and generation 2, seeded from that export, listed the host.

**Cause.** The export found no next generation and started no forwarding. `init seed` accepted it nevertheless.

**Fix.** `init seed --feed-state` requires [an export that has found the site](bug-1404-failed-export-admits-early-export.md) if an earlier generation has a publisher on the host. The export cannot refuse, since it may precede the site altogether.

**Test.** The scenario `early_export_skips_forwarding`.

**Cost.** An export by an earlier release must be repeated.
