import { ownUserId } from "./storage.js";

const DATABASE_NAME = `weft.files.${ownUserId}`;
const STORE_NAME = "files";

/** The file of an unfinished upload is not in the browser's storage. */
export class LostFileError extends Error {}

/**
 * Runs one request on the user's files in IndexedDB, and returns its result after the commit. Returns undefined if
 * the browser refuses it, as it may in private mode or beyond its quota.
 * @param {(files: IDBObjectStore) => IDBRequest} createRequest
 * @returns {Promise<any>}
 */
function runTransaction(createRequest) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(DATABASE_NAME);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
    opening.onerror = reject;
    opening.onsuccess = () => resolve(opening.result);
  })
    .then((/** @type {IDBDatabase} */ database) => {
      const transaction = database.transaction(STORE_NAME, "readwrite");
      const request = createRequest(transaction.objectStore(STORE_NAME));
      database.close();
      return new Promise((resolve, reject) => {
        transaction.oncomplete = () => resolve(request.result);
        transaction.onabort = reject;
      });
    })
    .catch(() => undefined);
}

/**
 * @param {string} id
 * @param {File} file
 */
export function saveFile(id, file) {
  return runTransaction((files) => files.put(file, id));
}

/**
 * @param {string} id
 * @returns {Promise<File>}
 */
export async function loadFile(id) {
  const file = await runTransaction((files) => files.get(id));
  if (!file) throw new LostFileError(`no file is stored for upload ${id}`);
  return file;
}

/** @param {string} id */
export function deleteFile(id) {
  return runTransaction((files) => files.delete(id));
}

export function deleteAllFiles() {
  indexedDB.deleteDatabase(DATABASE_NAME);
}
