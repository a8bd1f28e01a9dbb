# Bug 2001: a lost version's manifest blocked a frontend's prefilter deltas

**Found by.** An independent tester of the core.

**How it showed.** The stores failed just after a version was saved, and an earlier backup was restored. A `protected` agent then stayed one version behind, and answered `not_listed` for a confirmed record, within the freshness bound.

**Cause.** The frontends had a grant for the lost version but no manifest. They asked for it before any delta until the grant expired, and no store had it.

**Fix.** A frontend fetches nothing of a version that one with a later grant has jumped over. Ordering all objects by their grants was rejected: the stores' grants alternate, and would restart the downloads.

**Test.** The scenario `lost_manifest_blocks_lane_deltas`.

**Cost.** None.
