# Bug 3212: the badge is not on the toolbar

**Found by.** An independent test, connectors 12.

**How it showed.** Both browsers put the button into their menu, so an unchecked page looked like a checked one.

**Cause.** `install` did not pin it.

**Fix.** It sets Chromium's `toolbar_pin` in the policy file that is in effect, unless the administrator has, and Firefox's `default_area`.

**Test.** `warnings`: "has its button on the toolbar"; `installation_keeps_other_policies_in_effect`.
