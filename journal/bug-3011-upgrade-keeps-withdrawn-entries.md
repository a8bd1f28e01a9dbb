# Bug 3011: the upgrade from 0.1.0 kept withdrawn entries for ever

**Found by** an independent test, operator 4.

**How it showed.** A feed was delivered while the nodes were stopped. The entries that it had dropped stayed listed as unattributed.

**Cause.** That release has no feed state, and only its unchanged files were adopted.

**Fix.** If a file has changed, the first import is followed by a guarded reset, which is what 0.1.0 would have done. `published-feeds` is removed once no entry is in doubt. While it exists beside unattributed entries, `feeds status` has the fault `unconfirmed`, which covers a deployment that a later release has upgraded.

**Tests.** `upgrades.rs`, and the scenario `upgrade_keeps_withdrawn_entries`.

**Cost.** As in 0.1.0, that change of a file also removes the manual entries of that release.
