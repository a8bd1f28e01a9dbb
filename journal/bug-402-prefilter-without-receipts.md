# Bug 402: clients took a prefilter that no operator had saved

**Found by.** The manual listed it; an independent tester of the key lifecycle reproduced it.

**How it showed.** A mirror with the publisher's stolen key suppressed `suspected`, and a client without links kept that prefilter after the
revocation.

**Cause.** The check of the receipts had been removed, because a client without links could not follow an operator's root.

**Fix.** The loader verifies the receipts before it downloads a snapshot or applies deltas. Once an operator has rotated its root, the publisher
writes all statements beside each pointer, and the loader fetches them when a signature is unknown. They are a separate `.index` file because
installed clients reject a longer pointer, and installed mirrors serve no other extension. Without links, a prefilter of a revoked signer yields to
any saved version, and a pointer alone no longer leads to an older one.

**Test.** `lookup_path/receipts.rs`, for snapshots and deltas with a foreign and a rotated root; the scenario `prefilter_without_receipts`.

**Cost.** Eight more signature checks for each download step. After an operator's rotation, one more request, and the publisher must be upgraded
before clients.
