# Bug 1641: an unseeded site ended the forwarding to a later generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** Generation 1 forwarded its changes to generation 3. Once the site of a generation 2 without a list reached the host, `publish` exited with 0 and changed only generation 1.

**Cause.** The publisher took the lowest later site for its successor, and failed only if that was above the recorded one.

**Fix.** The successor is the lowest later site that is recorded or has a list. A change fails if it goes to any other generation than the recorded one. `feeds end-forwarding` looks at every site too.

**Test.** The scenario `abandoned_site_hides_next_generation`.

**Cost.** None.
