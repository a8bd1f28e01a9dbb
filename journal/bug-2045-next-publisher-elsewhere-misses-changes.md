# Bug 2045: a generation on another host was seeded, and got no later change

**Found by.** An independent tester of the operator's tools.

**How it showed.** The publisher of generation 2 had its own host, or both sites were symbolic links into different directories. The export, `init seed` and a later `allow` succeeded, and generation 2 kept the URL listed.

**Cause.** The export found no next site, which is normal for a backup. `init seed` required the export's marker only if it saw an earlier publisher.

**Fix.** Every generation after the first needs the marker. `--without-forwarding` waives that for a lost or retired generation, and only if that has no publisher beside the site.

**Test.** The scenario `next_publisher_elsewhere_misses_changes`, also with `--links`.

**Cost.** One more option, which a seed from the export of a store or a local `cluster` now needs, unless it is for generation 1.
