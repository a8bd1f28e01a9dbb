# Bug 841: a second successor of one root made all saved versions unreadable

**Found by.** An independent tester of the core.

**How it showed.** Operator A replaced its root, and later sent a statement with another successor. At their next restart all stores of B and the
publisher exited, and `export` found no version. The documented recovery from a stolen root takes the same steps.

**Cause.** A restart prefers the configured statement and overwrote the stored one, whose root had signed the delegations in the saved receipts.

**Fix.** A node keeps each replaced statement, and verifies saved history with its roots too. That accepts no new signer: whoever signed such a successor
holds a root that history already accepts.

**Test.** The scenario `conflicting_root_destroys_history`, and `replaced_root_verifies_only_history`.

**Cost.** Up to 1.9 kB in `key-statements` for each replacement. Links do not carry replaced statements, since a party could sign any number of them. So an
empty data directory needs a copy of the file to take the versions of a replaced root.
