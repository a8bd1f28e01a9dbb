# Bug 3211: a warning outlasts the delisting of its page

**Found by.** An independent test, connectors 11.

**How it showed.** After `allow`, a reload or a restart still showed the old warning, with only "Proceed" to lead on.

**Cause.** The warning page rendered its stored state, and offered "Check again" only after a refusal.

**Fix.** The button and every later load of the page ask the agent, and open the URL only at `not_listed`. Repeating the request instead would open a listed page in an outage, as "Check again" did for a suspected one.

**Test.** `warnings`: "opens a page that is no longer listed after ...".
