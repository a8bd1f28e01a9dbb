# Bug 1462: a former opener stayed a candidate after the user had typed another address

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The user typed a listed URL into a former popup. That page's download stayed, and the former opener's own `blob:` document got the warning. The same applied to a URL that was typed into the opener.

**Cause.** Nothing ended the relation of two tabs.

**Fix.** A navigation by the user clears the tab's opener reference, which the new document reports again if it remains. If it is cross-site, the tab also leaves its popups, as it does in Chromium.
A history traversal can return to them, so the relation counts again after one.

**Test.** The scenario `former_opener_stays_candidate`, with its variants.

**Cost.** The extension has no list of public suffixes, and so treats hosts with the same last two labels as one site. Their popups stay candidates, which deletes no file.
