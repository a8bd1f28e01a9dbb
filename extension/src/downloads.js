// Deletes downloads, whatever their progress, and stores those whose checks have no answer yet.

/** @typedef {{ url: string, downloadIds: number[] }} PendingDownloads */

/** @type {Set<PendingDownloads>} */
const pendingChecks = new Set();
/** @type {Set<number>} The downloads that may still complete, because their cancellation came too late. */
const cancelledIds = new Set();

/** Returns whether a later download has taken the path of the download `id`. @param {number} id */
async function isFileReplaced(id) {
  const [{ filename = "", endTime = "" } = {}] = await chrome.downloads.search({ id });
  if (!filename || !endTime) return false;
  const downloads = await chrome.downloads.search({ filename, state: "complete" });
  return downloads.some((other) => other.filename === filename && (other.endTime ?? "") > endTime);
}

/** Cancels the download `id` and deletes its file. @param {number} id */
export async function removeDownload(id) {
  cancelledIds.add(id);
  await chrome.downloads.cancel(id);
  if (await isFileReplaced(id)) return;
  // It fails unless the download was complete, and the cancellation has then removed the partial file.
  await chrome.downloads.removeFile(id).catch(() => {});
}

chrome.downloads.onChanged.addListener(async ({ id, state }) => {
  if (!state || !cancelledIds.has(id)) return;
  await removeDownload(id);
  if (state.current === "complete") cancelledIds.delete(id);
});

/** Records whether the downloads of `check` must be checked after a restart. @param {PendingDownloads} check @param {boolean} isPending */
export function setDownloadsPending(check, isPending) {
  // An incognito download has no history, and its URL must not reach the disk.
  if (chrome.extension.inIncognitoContext) return;
  if (isPending) pendingChecks.add(check);
  else if (!pendingChecks.delete(check)) return;
  void chrome.storage.local.set({
    pendingDownloads: [...pendingChecks].map(({ url, downloadIds }) => ({ url, downloadIds })),
  });
}

/** Returns the stored checks, without the downloads that have left the history, whose IDs may be used again. */
export async function loadPendingDownloads() {
  /** @type {{ pendingDownloads?: PendingDownloads[] }} */
  const { pendingDownloads = [] } = await chrome.storage.local.get("pendingDownloads");
  if (chrome.extension.inIncognitoContext || pendingDownloads.length === 0) return [];
  const knownIds = new Set((await chrome.downloads.search({ limit: 0 })).map(({ id }) => id));
  if (pendingChecks.size === 0) void chrome.storage.local.remove("pendingDownloads");
  return pendingDownloads
    .map(({ url, downloadIds }) => ({ url, downloadIds: downloadIds.filter((id) => knownIds.has(id)) }))
    .filter(({ downloadIds }) => downloadIds.length > 0);
}
