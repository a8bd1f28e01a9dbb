# Bug 1063: `allow` omitted the narrower entries of the next generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** A feed with `shop.example/cart` fit only generation 2. `allow shop.example` exited with 0, and that entry stayed listed.

**Cause.** The old generation returned its own result and dropped that of the next one.

**Fix.** The result has the narrower entries and the search error of both.

**Test.** The scenario `allow_omits_entries_of_next_generation`.

**Cost.** None.
