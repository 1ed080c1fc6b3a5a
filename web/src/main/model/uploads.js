/** @import { Outbox } from "./outbox.js" */
/** @import { ScaledPhoto } from "./photos.js" */
import { ApiError, callApi, createTransactionId, encodePath, sleepMillis } from "./api.js";
import { notifyChange } from "./changes.js";
import { shrinkPhoto } from "./photos.js";
import { session } from "./storage.js";
import { RETRY_MILLIS } from "./task.js";

/** The operating system buffers an upload, so on a slow link its progress pauses for long. */
const IDLE_TIMEOUT_MILLIS = 120_000;

export class FileSizeError extends Error {
  /** @param {number} maxBytes */
  constructor(maxBytes) {
    super(`the file exceeds ${maxBytes} bytes`);
    this.maxBytes = maxBytes;
  }
}

/** A file on its way to the server. It exists only in this tab, until its message enters the outbox. */
export class Upload {
  id = createTransactionId();
  controller = new AbortController();
  sentFraction = 0;
  isRetrying = false;
  /** @type {unknown} the cause of a permanent failure */
  error = null;

  /**
   * @param {string} roomId
   * @param {File} file
   * @param {number} [voiceMillis] the duration, if the file is a voice note
   */
  constructor(roomId, file, voiceMillis) {
    this.roomId = roomId;
    this.file = file;
    this.voiceMillis = voiceMillis;
  }

  /** Uploads the file, and returns the content of its message. */
  async createContent() {
    const { file, voiceMillis: duration } = this;
    const scaled = await shrinkPhoto(file);
    if (scaled) {
      const body = `${file.name.replace(/\.[^.]*$/, "")}.jpg`;
      const url = await this.#uploadBlob(scaled.photo.blob, body);
      const info = {
        ...describePhoto(scaled.photo),
        thumbnail_url: await this.#uploadBlob(scaled.thumbnail.blob, ""),
        thumbnail_info: describePhoto(scaled.thumbnail),
      };
      return { msgtype: "m.image", body, url, info };
    }
    return {
      msgtype: `m.${/^(audio|video|image(?=\/gif$))\//.exec(file.type)?.[1] ?? "file"}`,
      body: file.name,
      url: await this.#uploadBlob(file, file.name),
      info: { mimetype: file.type || undefined, size: file.size, duration },
      ...(duration !== undefined && { "org.matrix.msc3245.voice": {}, "org.matrix.msc1767.audio": { duration } }),
    };
  }

  /**
   * Retries after temporary failures, and returns the file's URI.
   * @param {Blob} blob
   * @param {string} name
   * @returns {Promise<string>}
   */
  async #uploadBlob(blob, name) {
    for (;;) {
      try {
        const maxBytes = (await callApi("GET", "/_matrix/client/v1/media/config"))["m.upload.size"];
        if (blob.size > maxBytes) throw new FileSizeError(maxBytes);
        this.controller.signal.throwIfAborted();
        return await this.#sendRequest(blob, name);
      } catch (error) {
        if (!(error instanceof ApiError) || !error.isTemporary() || this.controller.signal.aborted) throw error;
        this.isRetrying = true;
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

/** The unfinished and refused uploads of this tab. They run one at a time, in order. */
export class Uploads {
  /** @type {Upload[]} */
  items = [];
  #lastResult = Promise.resolve();
  #outbox;

  /** @param {Outbox} outbox */
  constructor(outbox) {
    this.#outbox = outbox;
    addEventListener("beforeunload", (event) => {
      if (session && this.items.some((upload) => !upload.error)) event.preventDefault();
    });
  }

  /** @param {Upload} upload */
  addUpload(upload) {
    this.items.push(upload);
    this.#lastResult = this.#lastResult.then(() => this.#runUpload(upload));
    notifyChange();
  }

  /** @param {Upload} upload */
  removeUpload(upload) {
    upload.controller.abort();
    this.items = this.items.filter((item) => item !== upload);
    notifyChange();
  }

  /** @param {Upload} upload */
  async #runUpload(upload) {
    try {
      const content = await upload.createContent();
      upload.controller.signal.throwIfAborted();
      this.#outbox.addMessage(upload.roomId, content.body, content);
      this.removeUpload(upload);
    } catch (error) {
      upload.error = error;
      notifyChange();
    }
  }
}

/** @param {ScaledPhoto} photo */
function describePhoto({ blob, width, height }) {
  return { mimetype: blob.type, size: blob.size, w: width, h: height };
}
