# Bug 733: One unusual value failed a whole Safe Browsing v4 request

**Found by** an independent tester of the connectors, as a lead, which a second one confirmed.

**Symptom.** A lone surrogate in one URL, a numeric enum or a `null` list gave status 400, so the request's listed URL was not reported.

**Cause.** The request's types accepted less than protobuf's JSON mapping and JavaScript produce.

**Fix.** Enums are read by name or number, and `null` as the default. A URL is read as bytes, with U+FFFD for a lone surrogate, as in a browser. An unknown enum value is still an error.

**Tests.** A case in `extension/test/safe-browsing.test.js`, which fails with the previous release, and `scenarios/agent/safe_browsing_v4_odd_values.py`.

**Cost.** None was measured.
