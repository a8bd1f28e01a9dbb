# Bug 206: Safe Browsing v5 misread bytes that are not UTF-8, and refused long queries

**Found by** an independent tester of the connectors.

**Symptom.** A listed URL with the byte 0xE9 got status 200 without a threat, while `check` listed it. 50 URLs of 1,400 bytes got an empty 414.

**Cause.** The query was decoded into strings, with U+FFFD for such a byte. `http::Uri` holds at most 65,534 bytes, and hyper has no setting for that.

**Fix.** The query is decoded into bytes. `LongQueryStream` takes a query of up to 2 MiB out of the request line before hyper parses it. It sees a request only if that
follows the previous response, so a pipelined long request still gets the 414.

A related lead is fixed too: `file:////listed.test/x` had no host. Windows reads it as the name of a server, so it is now looked up as one. No browser on Windows was at hand to confirm that.

**Tests.** Two cases in `extension/test/safe-browsing.test.js`, which fail with the previous release, and `scenarios/agent/safe_browsing_v5_inputs.py`.

**Cost.** Each of the 64 connections can buffer 2 MiB of a request line, as it already could of a body.
