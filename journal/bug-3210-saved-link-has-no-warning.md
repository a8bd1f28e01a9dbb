# Bug 3210: Firefox's "Save Link As" fails without a warning

**Found by.** An independent test, connectors 10.

**How it showed.** If the lookup took over 4 s, the download showed only "Failed", and "Retry" sent the request.

**Cause.** The gate takes that request for a subresource, and Firefox checked only resumed downloads.

**Fix.** Firefox checks every download at its creation, as Chromium does. The retry is [held](bug-3216-resumed-download-is-not-held.md).

**Test.** `warnings`: "warns about a listed link that is saved during its lookup".
