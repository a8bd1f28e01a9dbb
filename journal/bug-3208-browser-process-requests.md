# Bug 3208: three further kinds of request reach listed URLs in Chromium (open)

**Found by.** An independent test, connectors 8.

**How it showed.** "Save page as" fetched and stored a blocked script. A page that names a listed URL as a payment method or a FedCM provider caused a request without a gesture.

**Cause.** The browser process sends these without the hooks of extensions.

**Attempts.** One run of each in Chromium 156, with a test extension and a server that records its requests:

| Means | The page's own script | Saved page | Payment method | FedCM |
|---|---|---|---|---|
| `webRequest` with `extraHeaders` | Seen | Not seen | Not seen | Not seen |
| A `declarativeNetRequest` rule for the host | Blocked | Sent | Sent | Sent |
| That, and the policies `URLBlocklist` for the host and `PaymentMethodQueryEnabled: false` | Blocked | Sent | Sent | Sent |
| `downloads.onDeterminingFilename`, which can hold a download | | Not called | | |
| `downloads.onCreated`, which cannot | | 33 and 48 ms before the request | | |

Two means were not built. A PAC script would replace the user's proxy settings, sees no path of an HTTPS URL, and cannot wait for the agent. A `Permissions-Policy` header on every response would disable payments and sign-in on all sites.

**Test.** `requests`: "holds the request for a payment method (an identity provider)" are expected to fail. Saving needs a window, so no test in CI shows it.
