// Runs in the page's own world. A click on a link outside the document has no event path to `content-script.js`, so in
// a document without `navigate` events only the link's methods can report it. Other windows are not changed.

if (!navigation.currentEntry) {
  const { apply, defineProperty, get } = Reflect;
  const { dispatchEvent } = EventTarget.prototype;
  const { prototype } = HTMLElement;
  const target = navigation;
  /** @param {Event} event */
  const reportLink = ({ currentTarget }) => {
    const link = /** @type {HTMLAnchorElement} */ (currentTarget);
    if (link.hasAttribute("download"))
      apply(dispatchEvent, target, [new CustomEvent("detacheddownload", { detail: link.href })]);
  };
  for (const name of ["click", "dispatchEvent"]) {
    /** @type {unknown} The receiver of the running call. */
    let currentLink;
    const value = new Proxy(get(prototype, name), {
      apply(originalMethod, link, parameters) {
        if (link?.isConnected === false) link.addEventListener("click", reportLink, { capture: true });
        // The page may replace the inherited method later, also by one that calls this proxy.
        const method = link === currentLink ? originalMethod : get(prototype, name);
        const outerLink = currentLink;
        currentLink = link;
        try {
          return apply(method, link, parameters);
        } finally {
          currentLink = outerLink;
        }
      },
    });
    defineProperty(HTMLAnchorElement.prototype, name, { value, writable: true, configurable: true });
  }
}
