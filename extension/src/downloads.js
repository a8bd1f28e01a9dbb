// Checks the downloads whose requests the gate does not see, such as resumed and retried ones. It deletes no file.

import { releases } from "./gate.js";
import { isBlocked, policyLoaded } from "./policy.js";
import { Warning } from "./warnings.js";

const NO_TAB_ID = -1;

/** Returns whether `url` blocks the download. @param {string} url @param {() => void} cancelDownload */
async function checkHop(url, cancelDownload) {
  const release = releases.get(url);
  const { caller = { name: "#downloads" }, isAccepted, isNew, isFalseMatch } = release ?? {};
  if (release) release.isNew = false;
  if (isAccepted || !/^https?:/.test(url)) return false;
  const warning = new Warning(NO_TAB_ID, { url });
  // Chromium holds a download for only 15 s, which can be less than a lookup.
  const verdict = await warning.waitForVerdict(caller, ({ status, suspected }) => {
    // Silence does not undo the gate's verdict for this request, and a repetition would turn a POST into a GET.
    const hasMatch = status === "suspected" || suspected;
    if (hasMatch ? isFalseMatch : isNew) return;
    cancelDownload();
    void warning.openSeparateTab();
  });
  const isHopBlocked = isBlocked(verdict, NO_TAB_ID, url, false);
  if (isHopBlocked) cancelDownload();
  else if (verdict.suspected) releases.set(url, { caller, isFalseMatch: true });
  if (isHopBlocked && !warning.state.isLeaving) void warning.openSeparateTab();
  else warning.closeSeparateTab();
  return isHopBlocked;
}

/** @param {chrome.downloads.DownloadItem} download */
async function checkDownload({ id, url, finalUrl = url, incognito }) {
  await policyLoaded;
  /** @type {Promise<unknown> | undefined} */
  let cancellation;
  const cancelDownload = () => void (cancellation ??= chrome.downloads.cancel(id).catch(() => {}));
  const results = await Promise.all([...new Set([url, finalUrl])].map((hopUrl) => checkHop(hopUrl, cancelDownload)));
  await cancellation;
  // After a false match the download starts again. The API would move a private one to the user's profile.
  if (cancellation && !results.includes(true) && !incognito) await chrome.downloads.download({ url: finalUrl });
}

// Firefox lacks this event.
chrome.downloads.onDeterminingFilename?.addListener((download, suggest) => {
  void checkDownload(download).finally(() => suggest());
  return true;
});
chrome.downloads.onChanged.addListener(async ({ id, state, paused }) => {
  if (state?.current !== "in_progress" && paused?.current !== false) return;
  for (const download of await chrome.downloads.search({ id, state: "in_progress" })) await checkDownload(download);
});
