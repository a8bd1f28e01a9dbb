# Bug 703: a store without replication links made frontends forget versions in use

**Found by.** An independent tester of the core.

**How it showed.** With one store cut off and versions as frequent as the pacing allows, 43 of 262 slots were refused at the 30 s tick.

**Cause.** A frontend kept 12 versions, and protected those of the grant that had just arrived. The cut store's eight old versions displaced four live
ones in every control tick.

**Fix.** A frontend has room for the versions of one lagging store beside the 12. Two lagging stores are a quorum, without which no version is saved.

**Test.** The scenario `lagging_store_evicts_live_versions`.
