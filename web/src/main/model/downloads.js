/** @import { MatrixEvent } from "./events.js" */
import { callApi, requireApiError, sleepMillis } from "./api.js";
import { decryptFile } from "./encrypted-files.js";
import { toText } from "./events.js";
import { RETRY_MILLIS } from "./task.js";

const MEDIA_URI = /^mxc:\/\/([a-z0-9][a-z0-9.:-]*\/[\w-]+)$/;

/** Requests for files that the server lacks return this soon, so that they do not hold the browser's few connections. */
const SERVER_TIMEOUT_MILLIS = 2000;

/** A browser opens six connections to a server. The rest stay free for messages. */
const MAX_REQUEST_COUNT = 3;
const MAX_CACHED_THUMBNAIL_COUNT = 200;
/** An image without a thumbnail of its own crosses the servers' links whole, so a larger one gets no preview. */
const MAX_PREVIEW_SOURCE_BYTES = 1_000_000;
const MAX_PREVIEW_PIXEL_COUNT = 4_000_000;

/**
 * @typedef {object} MediaSource
 * @property {string} uri
 * @property {object} [encryption] the EncryptedFile object of an encrypted file
 * @property {string} [mediaType] as the sender declares it
 */

/** @type {Set<Promise<unknown>>} */
const runningRequests = new Set();
/** @type {Map<string, Blob>} */
const thumbnailsBySource = new Map();

/**
 * @param {unknown} url
 * @param {any} encryption
 * @returns {MediaSource | undefined} undefined unless one of the two has a well-formed mxc URI
 */
function toMediaSource(url, encryption) {
  if (MEDIA_URI.test(toText(encryption?.url))) return { uri: encryption.url, encryption };
  return MEDIA_URI.test(toText(url)) ? { uri: toText(url) } : undefined;
}

/**
 * @param {MatrixEvent["content"]} content
 * @returns {MediaSource | undefined}
 */
export function findFileSource({ url, file, info }) {
  const source = toMediaSource(url, file);
  return source && { ...source, mediaType: toText(info?.mimetype) };
}

/** @param {MatrixEvent["content"]} content */
export function findPreviewSource({ msgtype, url, file, info }) {
  const isSmallImage = msgtype === "m.image" && Number.isFinite(info?.size) && info.size <= MAX_PREVIEW_SOURCE_BYTES;
  return (
    toMediaSource(info?.thumbnail_url, info?.thumbnail_file) ?? (isSmallImage ? toMediaSource(url, file) : undefined)
  );
}

/**
 * Returns a thumbnail that the server has rendered, so that the browser decodes another user's image only on request.
 * The server cannot read an encrypted image, which is therefore returned only if it is small.
 * @param {MediaSource} source
 * @param {AbortSignal} signal
 * @param {() => void} handleDelay called whenever the file has not arrived yet
 * @returns {Promise<Blob>}
 */
export async function fetchThumbnail(source, signal, handleDelay) {
  const key = JSON.stringify(source);
  const blob =
    thumbnailsBySource.get(key) ??
    (await (source.encryption
      ? fetchEncryptedImage(source, signal, handleDelay)
      : fetchMedia(source.uri.replace(MEDIA_URI, "thumbnail/$1?width=320&height=240&"), signal, handleDelay)));
  thumbnailsBySource.set(key, blob);
  const [oldestKey] = thumbnailsBySource.keys();
  if (thumbnailsBySource.size > MAX_CACHED_THUMBNAIL_COUNT) thumbnailsBySource.delete(oldestKey);
  return blob;
}

/** @type {typeof fetchThumbnail} */
async function fetchEncryptedImage(source, signal, handleDelay) {
  // The hash of a longer file does not fit its prefix.
  const blob = await fetchFile(source, signal, handleDelay, { range: `bytes=0-${MAX_PREVIEW_SOURCE_BYTES - 1}` });
  // Loading reads the image's dimensions. The browser decodes its pixels only to paint them.
  const image = Object.assign(new Image(), { src: URL.createObjectURL(blob) });
  await new Promise((resolve) => Object.assign(image, { onload: resolve, onerror: resolve }));
  URL.revokeObjectURL(image.src);
  const pixelCount = image.naturalWidth * image.naturalHeight;
  if (pixelCount === 0 || pixelCount > MAX_PREVIEW_PIXEL_COUNT)
    throw new RangeError(`the preview has ${pixelCount} pixels, expected 1 to ${MAX_PREVIEW_PIXEL_COUNT}`);
  return blob;
}

/**
 * Returns a file. A blob's URL has the page's origin, so the blob keeps its type only if that is plain audio or video.
 * @param {MediaSource} source
 * @param {AbortSignal} signal
 * @param {() => void} handleDelay
 * @param {Record<string, string>} [headers]
 */
export async function fetchFile({ uri, encryption, mediaType = "" }, signal, handleDelay, headers) {
  const response = await fetchMedia(uri.replace(MEDIA_URI, "download/$1?"), signal, handleDelay, headers);
  const blob = encryption ? await decryptFile(response, encryption) : response;
  const playableType = /^(audio|video)\/[\w-]+/.exec(encryption ? mediaType : blob.type)?.[0];
  return blob.slice(0, blob.size, playableType ?? "application/octet-stream");
}

/**
 * @param {string} path ends with the separator for another query parameter
 * @param {AbortSignal} signal
 * @param {() => void} handleDelay
 * @param {Record<string, string>} [headers]
 * @returns {Promise<Blob>}
 */
async function fetchMedia(path, signal, handleDelay, headers) {
  for (;;) {
    while (runningRequests.size >= MAX_REQUEST_COUNT) await Promise.race(runningRequests).catch(() => {});
    signal.throwIfAborted();
    const controller = new AbortController();
    signal.onabort = () => controller.abort();
    const url = `/_matrix/client/v1/media/${path}timeout_ms=${SERVER_TIMEOUT_MILLIS}`;
    const request = callApi("GET", url, undefined, { controller, headers, returnsBlob: true });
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
