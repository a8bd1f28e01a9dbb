# Bug 3218: 20 flooding tabs stall the others, and a slow browser closes newly listed tabs

**Found by.** Earlier [independent tests](holding-requests.md#independent-test).

**How it showed.** With about 20 sites that each waited for many lookups, the subresources of any other page waited too. A loaded Firefox closed 5 of 8 newly listed tabs with their history.

**Cause.** Each caller could take a third of the connection's free capacity, so the twentieth got none. A replacement that missed its 2 s counted as the page's resistance.

**Fix.** A fifth of the capacity is reserved, so that each of the agent's 64 callers can always have three checks. After the 2 s the tab is discarded, which stops the page, and gets 10 s to show the warning. It is closed only if that fails too.

**Unchanged.** A hung agent still holds each navigation behind a provisional warning, from which the user can proceed, and fails subresources. It states nothing, so any release could be that of a listed URL, and a page can starve it. Only a supervisor that restarts it could shorten that.

**Test.** `agent.test.js`: "serves a page while 63 sites wait ...". `faults`: "keeps the tab and the history of a listed page whose replacement is too slow".

**Cost.** A site has at most 200 checks at the agent instead of 250.
