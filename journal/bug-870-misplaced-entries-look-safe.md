# Bug 870: misplaced `threatEntries` looked safe

**Found by.** An independent tester of the embedded client.

**How it showed.** A v4 request with `threatEntries` beside `threatInfo` got status 200 without a match.

**Cause.** Unknown fields at the top level were ignored, and an empty request is valid.

**Fix.** They give status 400, as those within `threatInfo` do.

**Test.** "rejects malformed requests" in `extension/test/safe-browsing.test.js`.

**Cost.** None.
