// The documents of other extensions and of DevTools that are outside the tabs, such as popups, cause no event and run no
// content script. They can have started any download whose origin is unknown.

/** Returns whether one is open or can have been. A popup can close before the event of its download. */
export async function canHaveExternalDocument() {
  const [extensions, targets] = await Promise.all([chrome.management.getAll(), chrome.debugger.getTargets()]);
  const isExternal = (/** @type {chrome.debugger.TargetInfo} */ { type, tabId, url }) =>
    type !== "worker" &&
    tabId === undefined &&
    /^(chrome-extension|devtools):/.test(url) &&
    !url.startsWith(location.origin);
  return (
    extensions.some(({ id, enabled, type }) => enabled && type !== "theme" && id !== chrome.runtime.id) ||
    targets.some(isExternal)
  );
}
