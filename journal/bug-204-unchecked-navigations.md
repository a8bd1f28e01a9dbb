# Bug 204: Navigations through a service worker or `pushState` were not checked

**Found by** an independent tester of the connectors.

**Symptom.** A listed download or redirect of a site with a service worker gave no warning, and neither did a listed path of a single-page application. The toolbar said "Not listed".

**Cause.** Only a tab's own requests and committed URLs were checked. The toolbar showed the latest check, whatever its URL.

**Fix.** A navigation collects its hops from `onBeforeNavigate`, requests, redirects (also those of a site's service worker) and the commit, and each is checked. So are the URLs of `onHistoryStateUpdated`, of downloads,
and of tabs that were open before the extension started. The toolbar shows the worse verdict of the page and of a later URL, and "Not listed" only if both have it.

**Tests.** `site_service_worker_hides_navigation.py`, `same_document_navigation_unchecked.py` in `scenarios/connectors/`, and the suite "extension with hostile pages".

**Cost.** Without a prefilter, each new URL of a single-page application takes slots.
