# Bug 3056: a TAXII server answered 406

**Found by** an independent test, contracts 9.

**How it showed.** The feed stayed `unreachable`.

**Cause.** The request accepted only `*/*`.

**Fix.** It also names TAXII 2.1's media type.

**Test.** The scenario `taxii_request_lacks_accept_header`.
