# Bug 1864: `link.click()` threw in a page that wrapped the inherited method

**Found by.** An independent tester of the fix of [bug 827](bug-827-ambiguous-download-is-kept.md), which caused it.

**How it showed.** In an empty frame, a page saved `link.click` and installed a wrapper of it on `HTMLElement.prototype`. The next call exceeded the stack size.

**Cause.** The proxy of `detached-links.js` called the current inherited method, which called the proxy. It also read the global `HTMLElement`, which a page can replace.

**Fix.** The proxy saves the prototype, and a nested call for the same link gets the original method.

**Test.** The scenario `link_wrapper_breaks_click`.

**Cost.** A page's wrapper misses a nested call for the same link. The proxies still outlast an initial empty document whose window Chromium reuses for a page of its origin.
