# The Safe Browsing API and real clients

A comparison with public clients and Google's discovery documents found five mismatches.

| Mismatch | Decision |
|---|---|
| Google answers `urls:search` in protobuf, and clients expect that without asking. | Protobuf is the default. Google's generated clients read only JSON and need not send `alt`, so their header `x-goog-api-client: gdcl/` selects JSON. The cost: a caller with `curl` or `urllib` must add `alt=json`. |
| Google's Java client gzips its requests. | Bodies are decompressed, up to the same 2 MiB. |
| v4 ignored `alt=proto`. | v4 reads and writes protobuf. |
| Thirteen threat types of the discovery document got 400. | They are accepted. A match appears under a requested type, but four of them are allowlists, under which a caller would trust the URL. So those are never used. Their numbers follow the document's order. |
| `pysafebrowsing` raised `KeyError` for a response with only `invalidUrls`. | That response has `"matches":[]`. A request without any valid URL still gets 400: with 200, that client would report `<https://listed.example/>` as harmless. |

A wholly percent-encoded URL is decoded once in this API only, and is reported as it was sent. Google was not contacted, and the Java client was not run.

Tests: `extension/test/safe-browsing.test.js`. Its two raw v5 requests, four scenarios and the history checker now pass `alt=json`; their assertions are unchanged.
