# Bug 3050: a 304 confirmed an interrupted download

**Found by** an independent test, contracts 1.

**How it showed.** A response without a length was reset 15 entries before its end. After `removal_delay` those left the list, and the cut line listed a whole shared host.

**Cause.** Its ETag was kept and its interval started, although nothing showed that it was whole.

**Fix.** Only a whole response stores validators. Any other is repeated until two are equal, never passes as an edit of the last entries, and cannot end its own delay.

**Test.** `response_without_a_marked_end_keeps_no_validator_…`, `download_model.rs`, and the scenario `interrupted_download_is_confirmed_by_304`.

**Cost.** A server that marks no end gets two requests for each change, and one at each poll if every response differs.
