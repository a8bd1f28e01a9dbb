# Bug 725: A client without links returned to an older prefilter at a takeover

**Found by** an independent tester of the client.

**Symptom.** After two changes of configuration, a URL that had been suspected no longer was, until the next update.

**Cause.** The new connection downloaded once and then waited for its turn, while updates reached only the active one. The takeover compared versions that a client without links does not have.

**Fix.** The takeover compares the prefilters' manifests, and updates a candidate that is behind every 30 s. With links it now uses the newer of the active connection's two versions.

**Tests.** `scenarios/prefilter/takeover_without_links_reverts_prefilter.py`.

**Cost.** A move to a mirror that lags waits until that mirror has the client's version.
