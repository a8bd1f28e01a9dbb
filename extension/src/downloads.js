// Deletes downloads, whatever their progress, and stores those whose checks have no answer yet.

import { queryFileReplacement } from "./agent.js";

/** @typedef {{ downloadIds: number[], candidateUrls?: string[][], url?: string }} PendingDownloads Earlier releases stored one `url`. */

/** @type {Set<CheckedDownload>} */
const pendingChecks = new Set();
/** @type {Set<number>} The downloads that may still complete, because their cancellation came too late. */
const cancelledIds = new Set();

/** Serializes the deletions, since each starts a process. */
let latestDeletion = Promise.resolve();

/** Returns whether another file has taken the path of `download`. @param {chrome.downloads.DownloadItem} download */
async function isFileReplaced(download) {
  const { filename, endTime = "" } = download;
  const downloads = await chrome.downloads.search({ filename, state: "complete" });
  const hasLaterDownload = downloads.some((other) => other.filename === filename && (other.endTime ?? "") > endTime);
  return hasLaterDownload || queryFileReplacement(download);
}

/** The cancellation of an incomplete download removes its partial file. @param {number} id */
async function deleteFile(id) {
  const [download] = await chrome.downloads.search({ id, state: "complete" });
  if (download?.exists && !(await isFileReplaced(download))) await chrome.downloads.removeFile(id);
}

/** Cancels the download `id` and deletes its file. @param {number} id */
async function removeDownload(id) {
  cancelledIds.add(id);
  await chrome.downloads.cancel(id);
  // A cancellation ignores an interrupted download, which keeps its partial file and can be resumed after a restart.
  const [download] = await chrome.downloads.search({ id });
  if (download?.state === "interrupted" && download.canResume) await chrome.downloads.erase({ id });
  // It fails if the file is gone.
  await (latestDeletion = latestDeletion.then(() => deleteFile(id)).catch(() => {}));
}

/** Returns whether the verdict of `check` deletes downloads, or still can. @param {UrlCheck} check */
export function canDelete({ tab, url, verdict }) {
  return verdict?.status !== "not_listed" && !tab.isAccepted(url, { status: "listed" });
}

/** Removes `download` once each of its candidates has a listed URL. @param {CheckedDownload} download */
export async function applyVerdicts(download) {
  const candidates = download.candidates.map((checks) => checks.filter(canDelete));
  const isListed = candidates.every((checks) => checks.some(({ verdict }) => verdict?.status === "listed"));
  if (isListed) await removeDownload(download.id);
  setDownloadsPending(download, !isListed && candidates.every((checks) => checks.length > 0));
}

chrome.downloads.onChanged.addListener(async ({ id, state }) => {
  if (!state || !cancelledIds.has(id)) return;
  await removeDownload(id);
  if (state.current === "complete") cancelledIds.delete(id);
});

/** Records whether `download` must be checked after a restart. @param {CheckedDownload} download @param {boolean} isPending */
function setDownloadsPending(download, isPending) {
  // An incognito download has no history, and its URL must not reach the disk.
  if (chrome.extension.inIncognitoContext) return;
  if (isPending) pendingChecks.add(download);
  else if (!pendingChecks.delete(download)) return;
  void chrome.storage.local.set({
    pendingDownloads: [...pendingChecks].map(({ id, candidates }) => ({
      downloadIds: [id],
      // A check after a restart has no tab, and so would ignore an acceptance.
      candidateUrls: candidates.map((checks) => checks.filter(canDelete).map(({ url }) => url)),
    })),
  });
}

/** Returns the stored checks, without the downloads that have left the history, whose IDs may be used again. */
export async function loadPendingDownloads() {
  /** @type {{ pendingDownloads?: PendingDownloads[] }} */
  const { pendingDownloads = [] } = await chrome.storage.local.get("pendingDownloads");
  if (chrome.extension.inIncognitoContext || pendingDownloads.length === 0) return [];
  const knownIds = new Set((await chrome.downloads.search({ limit: 0 })).map(({ id }) => id));
  if (pendingChecks.size === 0) void chrome.storage.local.remove("pendingDownloads");
  return pendingDownloads.flatMap(({ downloadIds, url = "", candidateUrls = [[url]] }) =>
    downloadIds.filter((id) => knownIds.has(id)).map((id) => ({ id, candidateUrls })),
  );
}
