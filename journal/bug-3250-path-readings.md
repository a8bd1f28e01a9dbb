# Bug 3250: An exception cleared, and an entry missed, paths that a server serves from the listed directory

**Found by** an independent test, client 2.

**Symptom.** With `v.test/` listed and `v.test/allowed/` allowed, `/allowed//..%2Fkit/login.html` was not listed, although nginx serves `/kit/login.html` for it. `w.test/x//..%2Fkit/login.html` evaded the entry `w.test/kit/`.

**Cause.** The canonical form decodes repeatedly, splits at backslashes, and lets `..` remove an empty segment. A server decodes once, merges slashes, and then resolves. No expression had that reading.

**Fix.** `readings.rs` holds one rule: an entry lists a URL if it covers any reading, and an exception clears it only if it covers all. See [the design](path-readings.md). No entry expression changes, so stored entries and decisions stay as they are.

**Tests.** `scenarios/agent/path_spellings.py` sends 6,000 generated paths to nginx and to Apache in its three modes of `AllowEncodedSlashes`. Of the 1,213 URLs of listed pages among them, 103 were not listed before, and none is now. `blindlist-url/tests/coverage.rs` has single cases.

**Cost.** An exception for `/a/` no longer clears `/a%2Fb`. One for a directory whose name has an encoded slash or a double encoding clears only that very URL. A path that decoding restructures has up to 185 further expressions instead of 45.
