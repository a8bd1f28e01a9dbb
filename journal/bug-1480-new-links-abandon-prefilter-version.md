# Bug 1480: new links left the prefilter's version, and then depended on a current mirror

**Found by.** An independent tester of the fix of [bug 847](bug-847-withheld-version-marks-device.md), which caused it.

**How it showed.** A client started or woke while the mirror lagged. Its prefilter lacked two small deltas, or one that exceeds the lanes.
It stayed `degraded` until the mirror had caught up, and refused a listed URL with a path with `too_many_lookups`.

**Cause.** New links fetched only the newest version's delta, and named only that version. Without its prefilter, each expression needs two slots.

**Fix.** All new links fetch the deltas of all listed versions, newest first, whatever the client holds. The client keeps a delta until the older ones have arrived.

**Open.** A delta that exceeds the lanes. Only slots that name the prefilter's version would avoid the refusals. A device that has the newer prefilter cannot
use that version, so its slots would differ, and an operator that had listed the newer version to it alone would recognize it. That is bug 847,
and the leak is worse than refusals while a mirror lags. For the same reason, the older versions are not nameable just for clients that are behind.

**Test.** `new_links_are_alike_and_update_the_prefilter_however_many_listed_versions_it_lacks`. The scenario `new_links_abandon_prefilter_version`
is expected to fail, and passes with `--small-deltas`.

**Cost.** Each join fetches up to two more deltas, within the same limit of 3 s.

**Closed.** [The design's entry](link-identity.md#a-lagging-mirror-after-a-large-delta-is-a-limit-bug-1480) has what became of the open part, and its present tests.
