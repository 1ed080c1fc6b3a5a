/** @import { ScaledPhoto } from "./photos.js" */
import { ApiError, callApi, encodePath, sleepMillis } from "./api.js";
import { notifyChange } from "./changes.js";
import { encryptFile } from "./encrypted-files.js";
import { PhotoFormatError, shrinkPhoto } from "./photos.js";
import { session } from "./storage.js";
import { RETRY_MILLIS } from "./task.js";

/** The operating system buffers an upload, so on a slow link its progress pauses for long. */
const IDLE_TIMEOUT_MILLIS = 120_000;
/** The server would cite an upload without a name in each encrypted event, whereas this page cites its own. */
const ENCRYPTED_FILE_NAME = "encrypted";

export class FileSizeError extends Error {
  /** @param {number} maxBytes */
  constructor(maxBytes) {
    super(`the file exceeds ${maxBytes} bytes`);
    this.maxBytes = maxBytes;
  }
}

/**
 * @typedef {object} UploadRecord
 * @property {string} id the transaction ID of the file's message
 * @property {string} roomId
 * @property {string} name
 * @property {number} [voiceMillis] the duration, if the file is a voice note
 * @property {import("./addressees.js").Addressees} [addressees]
 * @property {ReturnType<typeof serializeRefusal>} [refusal]
 */

/**
 * Returns the stored form of an error that another attempt with the same file would repeat.
 * @param {unknown} error
 */
export function serializeRefusal(error) {
  if (error instanceof FileSizeError) return { maxBytes: error.maxBytes };
  if (error instanceof ApiError && !error.isTemporary()) return { status: error.status, body: error.body };
  return error instanceof PhotoFormatError ? { photoError: error.message } : undefined;
}

/** @param {NonNullable<UploadRecord["refusal"]>} refusal */
function parseRefusal({ maxBytes, status, body, photoError }) {
  if (maxBytes !== undefined) return new FileSizeError(maxBytes);
  return body ? new ApiError(status, body) : new PhotoFormatError(photoError);
}

/** A file on its way to the server, until its message enters the outbox. */
export class Upload {
  /** When it was queued, or the connection last failed, by `performance.now()`. */
  queuedMillis = performance.now();
  controller = new AbortController();
  sentFraction = 0;
  isRetrying = false;
  /** @type {ApiError | undefined} the server's response to the last attempt, if that will be repeated */
  temporaryError;
  /** @type {unknown} the cause of a permanent failure */
  error = null;

  /** @param {UploadRecord} record */
  constructor({ id, roomId, name, voiceMillis, refusal }) {
    this.id = id;
    this.roomId = roomId;
    this.name = name;
    this.voiceMillis = voiceMillis;
    if (refusal) this.error = parseRefusal(refusal);
  }

  /**
   * Uploads `file`, and returns the content of its message.
   * @param {File} file
   * @param {() => Promise<boolean>} isEncrypted whether its room is
   */
  async createContent(file, isEncrypted) {
    const duration = this.voiceMillis;
    const scaled = await shrinkPhoto(file);
    if (scaled) {
      const body = `${file.name.replace(/\.[^.]*$/, "")}.jpg`;
      const source = await this.#uploadBlob(scaled.photo.blob, body, isEncrypted);
      const thumbnailSource = await this.#uploadBlob(scaled.thumbnail.blob, "", isEncrypted);
      const info = {
        ...describePhoto(scaled.photo),
        thumbnail_url: thumbnailSource.url,
        thumbnail_file: thumbnailSource.file,
        thumbnail_info: describePhoto(scaled.thumbnail),
      };
      return { msgtype: "m.image", body, ...source, info };
    }
    return {
      msgtype: `m.${/^(audio|video|image(?=\/gif$))\//.exec(file.type)?.[1] ?? "file"}`,
      body: file.name,
      ...(await this.#uploadBlob(file, file.name, isEncrypted)),
      info: { mimetype: file.type || undefined, size: file.size, duration },
      ...(duration !== undefined && { "org.matrix.msc3245.voice": {}, "org.matrix.msc1767.audio": { duration } }),
    };
  }

  /**
   * Retries after temporary failures, and returns the file's URI, or its EncryptedFile object.
   * @param {Blob} blob
   * @param {string} name
   * @param {() => Promise<boolean>} isEncrypted
   * @returns {Promise<{url?: string, file?: object}>}
   */
  async #uploadBlob(blob, name, isEncrypted) {
    for (;;) {
      try {
        const maxBytes = (await callApi("GET", "/_matrix/client/v1/media/config"))["m.upload.size"];
        if (blob.size > maxBytes) throw new FileSizeError(maxBytes);
        const encrypted = (await isEncrypted()) && (await encryptFile(blob));
        this.controller.signal.throwIfAborted();
        const url = await (encrypted
          ? this.#sendRequest(encrypted.blob, ENCRYPTED_FILE_NAME)
          : this.#sendRequest(blob, name));
        this.temporaryError = undefined;
        return encrypted ? { file: { ...encrypted.encryption, url } } : { url };
      } catch (error) {
        if (!(error instanceof ApiError) || !error.isTemporary() || this.controller.signal.aborted) throw error;
        this.isRetrying = true;
        this.temporaryError = error.status > 0 ? error : undefined;
        notifyChange();
        await sleepMillis(RETRY_MILLIS + (error.body.retry_after_ms ?? 0));
      }
    }
  }

  /**
   * Uses XMLHttpRequest, because fetch does not report the progress of a request body.
   * @param {Blob} blob
   * @param {string} name
   */
  #sendRequest(blob, name) {
    return new Promise((resolve, reject) => {
      const request = new XMLHttpRequest();
      const abortRequest = () => request.abort();
      let timer = setTimeout(abortRequest, IDLE_TIMEOUT_MILLIS);
      this.controller.signal.onabort = abortRequest;
      request.upload.onprogress = ({ loaded }) => {
        clearTimeout(timer);
        timer = setTimeout(abortRequest, IDLE_TIMEOUT_MILLIS);
        this.sentFraction = loaded / Math.max(1, blob.size);
        this.isRetrying = false;
        notifyChange();
      };
      request.onloadend = () => {
        clearTimeout(timer);
        if (request.response?.content_uri) resolve(request.response.content_uri);
        else reject(new ApiError(request.status, request.response ?? {}));
      };
      request.open("POST", encodePath`/_matrix/media/v3/upload?filename=${name}`);
      request.setRequestHeader("authorization", `Bearer ${session?.access_token}`);
      request.responseType = "json";
      request.send(blob);
    });
  }
}

/** @param {ScaledPhoto} photo */
function describePhoto({ blob, width, height }) {
  return { mimetype: blob.type, size: blob.size, w: width, h: height };
}
