# Bug 3002: an expiring decision ended a permanent one

**Found by** an independent test, feeds 4 and two of its leads.

**How it showed.** `allow --expires-in` of a permanently allowlisted URL listed it at the expiry. An expiring update ended the override of a rollback, and an expiring delete the acceptance of a popular entry.

**Cause.** Each command edited its own subset of the state.

**Fix.** `add_allowed_url` never shortens a decision, and `allow` names the URLs that stay longer. `replace_decision` keeps the whole permanent decision below an expiring one.

**Tests.** `entry_model.rs`, `accepted_popular_site_returns_after_an_expiring_delete`, and the scenario `expiring_allow_ends_permanent_allow`.

**Cost.** Shortening an `allow` takes `allow --remove` first. An entry with a hidden override has one more trailing part, which an earlier release reads as a statement of the first list.
