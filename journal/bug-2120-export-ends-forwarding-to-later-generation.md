# Bug 2120: an export for generation 3 marked the unseeded site of generation 2

**Found by.** An independent tester, by reading. A developer reproduced it.

**How it showed.** Generation 1 forwarded its changes to generation 3. After another export, `init seed` refused it for generation 3, and generation 1 took generation 2 for its successor, which has no publisher to confirm a change.

**Cause.** The fix of [bug 1641](bug-1641-unseeded-site-ends-forwarding.md) changed only the publisher's choice. `export` still took the lowest later site.

**Fix.** Both use `Successor::select_candidate`.

**Test.** The scenario `export_ends_forwarding_to_later_generation`.

**Cost.** A generation cannot be seeded from an export while a higher one on the same host has a list.
