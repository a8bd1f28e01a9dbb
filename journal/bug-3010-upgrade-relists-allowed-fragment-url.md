# Bug 3010: the upgrade listed allowed and deleted URLs with a fragment again

**Found by** an independent test, operator 3.

**How it showed.** After an upgrade from a release before 0.3.0, the first import listed `shop.example/#/login` although `allow --list` had its entry.

**Cause.** Those releases dropped the fragment, so the decision was stored for `shop.example/`.

**Fix.** An import gives a new entry with a fragment the `allow`, delete or removal of its directory, if the same feed lists that directory without an expression. Where that link is gone, as after an upgrade by dade355c, `feeds status` has the fault `unconfirmed` and names the URLs. Copying the decision there could unlist a real threat on a shared site.

**Tests.** `entry_with_a_fragment_inherits_…` and `listed_fragment_of_an_earlier_decision_…` in `upgrades.rs`, and the scenario `upgrade_relists_allowed_fragment_url`.

**Cost.** Each report reads every header once more. A rollback's removal that dade355c has already ended leaves no trace. An `allow` through the socket without an audit note, or a delete of a bare hash, looks like an earlier release's.
