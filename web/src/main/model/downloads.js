import { callApi, requireApiError, sleepMillis } from "./api.js";
import { toText } from "./events.js";
import { RETRY_MILLIS } from "./task.js";

const MEDIA_URI = /^mxc:\/\/([a-z0-9][a-z0-9.:-]*\/[\w-]+)$/;

/** Requests for files that the server lacks return this soon, so that they do not hold the browser's few connections. */
const SERVER_TIMEOUT_MILLIS = 2000;

/** A browser opens six connections to a server. The rest stay free for messages. */
const MAX_REQUEST_COUNT = 3;
const MAX_CACHED_THUMBNAIL_COUNT = 200;

/** @type {Set<Promise<unknown>>} */
const runningRequests = new Set();
/** @type {Map<string, Blob>} */
const thumbnailsByUri = new Map();

/**
 * Returns `value` if it is a well-formed mxc URI, and otherwise an empty string.
 * @param {unknown} value
 */
export function toMediaUri(value) {
  return MEDIA_URI.exec(toText(value))?.[0] ?? "";
}

/**
 * Returns a thumbnail that the server has rendered, so that the browser decodes another user's image only on request.
 * @param {string} uri
 * @param {AbortSignal} signal
 * @param {() => void} handleDelay called whenever the file has not arrived yet
 */
export async function fetchThumbnail(uri, signal, handleDelay) {
  const blob =
    thumbnailsByUri.get(uri) ??
    (await fetchMedia(uri.replace(MEDIA_URI, "thumbnail/$1?width=320&height=240&"), signal, handleDelay));
  thumbnailsByUri.set(uri, blob);
  const [oldestUri] = thumbnailsByUri.keys();
  if (thumbnailsByUri.size > MAX_CACHED_THUMBNAIL_COUNT) thumbnailsByUri.delete(oldestUri);
  return blob;
}

/**
 * Returns a file. A blob's URL has the page's origin, so the blob keeps its type only if that is plain audio or video.
 * @type {typeof fetchThumbnail}
 */
export async function fetchFile(uri, signal, handleDelay) {
  const blob = await fetchMedia(uri.replace(MEDIA_URI, "download/$1?"), signal, handleDelay);
  return blob.slice(0, blob.size, /^(audio|video)\/[\w-]+/.exec(blob.type)?.[0] ?? "application/octet-stream");
}

/**
 * @param {string} path ends with the separator for another query parameter
 * @param {AbortSignal} signal
 * @param {() => void} handleDelay
 * @returns {Promise<Blob>}
 */
async function fetchMedia(path, signal, handleDelay) {
  for (;;) {
    while (runningRequests.size >= MAX_REQUEST_COUNT) await Promise.race(runningRequests).catch(() => {});
    signal.throwIfAborted();
    const controller = new AbortController();
    signal.onabort = () => controller.abort();
    const url = `/_matrix/client/v1/media/${path}timeout_ms=${SERVER_TIMEOUT_MILLIS}`;
    const request = callApi("GET", url, undefined, { controller, returnsBlob: true });
    runningRequests.add(request);
    try {
      return await request;
    } catch (error) {
      if (signal.aborted || !requireApiError(error).isTemporary()) throw error;
    } finally {
      runningRequests.delete(request);
    }
    handleDelay();
    await sleepMillis(RETRY_MILLIS);
  }
}
