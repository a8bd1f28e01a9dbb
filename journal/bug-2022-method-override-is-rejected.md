# Bug 2022: Safe Browsing v5 answered a long search of Google's Python client with 404

**Found by.** An independent tester of the agent.

**How it showed.** A search with 50 short URLs, or with one long URL, got 404.

**Cause.** Above 2,048 characters that client sends `POST` with `X-HTTP-Method-Override: GET`, and the query as the body. The agent routed only `GET`.

**Fix.** The agent takes that form, with the size limit and the timeout of a v4 body. A web page cannot send the header without a CORS preflight, which fails.

**Test.** The scenario `safe_browsing_method_override_is_rejected`.

**Cost.** None.
