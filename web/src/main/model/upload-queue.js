/** @import { Outbox, OutgoingMessage } from "./outbox.js" */
import { findAddressees } from "./addressees.js";
import { createTransactionId, encodePath, fetchOptional } from "./api.js";
import { notifyChange } from "./changes.js";
import { ENCRYPTION_TYPE } from "./events.js";
import { deleteFile, loadFile, saveFile } from "./file-storage.js";
import { Room } from "./room.js";
import { listValues, readValue, session, writeValue } from "./storage.js";
import { serializeRefusal, Upload } from "./uploads.js";

/** An upload delays its room's later messages for at most this long, so that a large file cannot block a text. */
const ORDER_TIMEOUT_MILLIS = 15_000;

/**
 * The unfinished and refused uploads. They run one at a time, in order. Each has a stored record and a stored file, so
 * that the next page resumes it, or shows that its file is lost. Two tabs that run one upload send one message.
 */
export class Uploads {
  /** @type {Upload[]} */
  items = [];
  #lastResult = Promise.resolve();
  #rooms;
  #outbox;

  /**
   * @param {Map<string, Room>} rooms
   * @param {Outbox} outbox
   */
  constructor(rooms, outbox) {
    this.#rooms = rooms;
    this.#outbox = outbox;
    addEventListener("beforeunload", (event) => {
      if (session && this.items.some((upload) => !upload.error)) event.preventDefault();
    });
    addEventListener("storage", () => {
      for (const upload of this.items) if (!readValue("upload", upload.id)) this.removeUpload(upload);
    });
  }

  resumeUploads() {
    for (const record of listValues("upload")) this.#queueUpload(new Upload(record), () => loadFile(record.id));
  }

  /**
   * @param {string} roomId
   * @param {File} file
   * @param {number} [voiceMillis] the duration, if the file is a voice note
   */
  addUpload(roomId, file, voiceMillis) {
    const addressees = findAddressees(this.#rooms.get(roomId));
    const record = { id: createTransactionId(), roomId, name: file.name, voiceMillis, addressees };
    const upload = new Upload(record);
    try {
      writeValue("upload", record.id, record);
      void saveFile(record.id, file);
    } catch (error) {
      upload.error = error;
    }
    this.#queueUpload(upload, async () => file);
  }

  /** @param {Upload} upload */
  removeUpload(upload) {
    upload.controller.abort();
    this.items = this.items.filter((item) => item !== upload);
    // After the end of the session, the record and the file stay for the next login.
    if (session) {
      writeValue("upload", upload.id, null);
      void deleteFile(upload.id);
    }
    notifyChange();
  }

  /** @param {string} roomId */
  listUploads(roomId) {
    return this.items.filter((upload) => upload.roomId === roomId);
  }

  /** Call it while there is no connection. */
  restartOrderTimeouts() {
    for (const upload of this.items) upload.queuedMillis = performance.now();
  }

  /**
   * Returns whether `message` must wait for an earlier upload.
   * @param {OutgoingMessage} message
   */
  isDelaying({ roomId, transactionId }) {
    return this.listUploads(roomId).some(
      ({ id, error, queuedMillis }) =>
        id < transactionId && !error && performance.now() - queuedMillis < ORDER_TIMEOUT_MILLIS,
    );
  }

  /**
   * @param {Upload} upload
   * @param {() => Promise<File>} getFile
   */
  #queueUpload(upload, getFile) {
    this.items.push(upload);
    if (!upload.error) this.#lastResult = this.#lastResult.then(() => this.#runUpload(upload, getFile));
    notifyChange();
  }

  /**
   * Returns whether a room is encrypted. The sync may lag, and the server cannot refuse an upload, which names no room.
   * @param {string} roomId
   */
  async #fetchEncryptionFlag(roomId) {
    const room = this.#rooms.get(roomId) ?? new Room(roomId, "join");
    if (!room.isEncrypted() && (await fetchOptional(encodePath`/rooms/${roomId}/state/${ENCRYPTION_TYPE}`)))
      room.markEncrypted();
    return room.isEncrypted();
  }

  /**
   * @param {Upload} upload
   * @param {() => Promise<File>} getFile
   */
  async #runUpload(upload, getFile) {
    try {
      const content = await upload.createContent(await getFile(), () => this.#fetchEncryptionFlag(upload.roomId));
      upload.controller.signal.throwIfAborted();
      const details = { attachment: content, addressees: readValue("upload", upload.id)?.addressees };
      this.#outbox.addMessage(upload.roomId, content.body, details, upload.id);
      this.removeUpload(upload);
    } catch (error) {
      upload.error = error;
      // Without its file, a refused upload stays refused after a reload.
      if (session) void deleteFile(upload.id);
      notifyChange();
      const record = readValue("upload", upload.id);
      try {
        if (record) writeValue("upload", upload.id, { ...record, refusal: serializeRefusal(error) });
      } catch {
        // The storage quota is exceeded. After a reload, the page reports the file as lost.
      }
    }
  }
}
