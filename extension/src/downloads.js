// Checks the downloads whose requests the gate does not see, such as resumed and retried ones. It deletes no file.

import { isFalseMatch } from "./false-matches.js";
import { releases } from "./gate.js";
import { isBlocked, policyLoaded } from "./policy.js";
import { RecentMap } from "./recent-map.js";
import { Severity, getSeverity } from "./verdict.js";
import { IS_FIREFOX, Warning } from "./warnings.js";

const NO_TAB_ID = -1;
/** Only root can listen on this port. `null` ends Firefox's list, so that it tries no other route. */
const FAILING_PROXIES = [{ type: "http", host: "127.0.0.1", port: 1 }, null];

/** @type {Map<string, chrome.downloads.DownloadItem>} The download of each request that Firefox repeats, by request ID. */
const requestDownloads = new RecentMap(256);

/**
 * Returns whether `url` blocks the download, at its verdict or at a timeout. A later threat still cancels the download.
 * @param {string} url @param {boolean} isPrivate @param {() => void} cancelDownload @returns {Promise<boolean>}
 */
async function checkHop(url, isPrivate, cancelDownload) {
  const release = releases.get(url);
  const { caller = { name: "#downloads" }, isAccepted, isNew } = release ?? {};
  if (release) release.isNew = false;
  if (isAccepted || !/^https?:/.test(url)) return false;
  const [warning, { promise, resolve }] = [new Warning(NO_TAB_ID, { url, isPrivate }), Promise.withResolvers()];
  let isReleased = false;
  const handlePending = (/** @type {Verdict} */ verdict) => {
    if (!isBlocked(verdict, NO_TAB_ID, url, false)) {
      isReleased = true;
      warning.closeSeparateTab();
      return resolve(false);
    }
    // Silence does not undo the gate's verdict for this request, and a repetition would turn a POST into a GET.
    if (isReleased || (getSeverity(verdict) === Severity.DANGEROUS ? isFalseMatch(verdict) : isNew)) return;
    // Firefox holds the request itself. Chromium holds a download for only 15 s, which can be less than a lookup.
    if (!IS_FIREFOX) cancelDownload();
    void warning.openSeparateTab();
  };
  void warning.waitForVerdict(caller, handlePending).then((verdict) => {
    const isHopBlocked = isReleased
      ? getSeverity(verdict) === Severity.DANGEROUS
      : isBlocked(verdict, NO_TAB_ID, url, false);
    if (isHopBlocked) cancelDownload();
    if (isHopBlocked && !warning.state.isLeaving) void warning.openSeparateTab();
    else warning.closeSeparateTab();
    resolve(isHopBlocked);
  });
  return promise;
}

/** @param {chrome.downloads.DownloadItem} download */
async function checkDownload({ id, url, finalUrl = url, incognito }) {
  await policyLoaded;
  /** @type {Promise<unknown> | undefined} */
  let cancellation;
  const cancelDownload = () => void (cancellation ??= chrome.downloads.cancel(id).catch(() => {}));
  const results = await Promise.all(
    [...new Set([url, finalUrl])].map((hopUrl) => checkHop(hopUrl, incognito, cancelDownload)),
  );
  await cancellation;
  // After a false match the download starts again. The API would move a private one to the user's profile.
  if (cancellation && !results.includes(true) && !incognito) await chrome.downloads.download({ url: finalUrl });
}

/**
 * Firefox shows the request of a resumed or retried download, and each redirect, only to a listener that selects proxies.
 * @param {RequestDetails} request
 */
async function holdRepeatedRequest({ requestId, url, originUrl }) {
  if (originUrl !== undefined) return undefined;
  const download = requestDownloads.get(requestId) ?? (await chrome.downloads.search({ url, state: "in_progress" }))[0];
  if (!download) return undefined;
  requestDownloads.set(requestId, download);
  await policyLoaded;
  const cancelDownload = () => void chrome.downloads.cancel(download.id).catch(() => {});
  return (await checkHop(url, download.incognito, cancelDownload)) ? FAILING_PROXIES : undefined;
}

if (IS_FIREFOX) {
  // "Save Link As" creates its download while the gate holds the request, and has no tab for a warning.
  chrome.downloads.onCreated.addListener((download) => download.state !== "interrupted" && checkDownload(download));
  const filter = { urls: ["http://*/*", "https://*/*"], types: ["other"] };
  /** @type {any} */ (chrome.proxy).onRequest.addListener(holdRepeatedRequest, filter);
} else {
  chrome.downloads.onDeterminingFilename.addListener((download, suggest) => {
    void checkDownload(download).finally(() => suggest());
    return true;
  });
  chrome.downloads.onChanged.addListener(async ({ id, state, paused }) => {
    if (state?.current !== "in_progress" && paused?.current !== false) return;
    for (const download of await chrome.downloads.search({ id, state: "in_progress" })) await checkDownload(download);
  });
}
