// Runs in the page's own world. A click on a link outside the document has no event path to `content-script.js`, so in
// a document without `navigate` events only the link's methods can report it. Other documents are not changed.

if (!navigation.currentEntry) {
  const { apply, defineProperty, get } = Reflect;
  const { dispatchEvent } = EventTarget.prototype;
  const target = navigation;
  /** @param {Event} event */
  const reportLink = ({ currentTarget }) => {
    const link = /** @type {HTMLAnchorElement} */ (currentTarget);
    if (link.hasAttribute("download"))
      apply(dispatchEvent, target, [new CustomEvent("detacheddownload", { detail: link.href })]);
  };
  for (const name of ["click", "dispatchEvent"]) {
    const value = new Proxy(get(HTMLElement.prototype, name), {
      apply(_, link, parameters) {
        if (link?.isConnected === false) link.addEventListener("click", reportLink, { capture: true });
        // The page may replace the inherited method later.
        return apply(get(HTMLElement.prototype, name), link, parameters);
      },
    });
    defineProperty(HTMLAnchorElement.prototype, name, { value, writable: true, configurable: true });
  }
}
