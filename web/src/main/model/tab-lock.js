import { addChangeListener } from "./changes.js";
import { session } from "./storage.js";

/**
 * @template Resource
 * @typedef {object} Lease
 * @property {Promise<Resource>} resource
 * @property {number} actionCount
 * @property {boolean} isEnding whether another tab waits, or the release has begun; no further action then starts
 * @property {IDBDatabase} [connection]
 * @property {(() => void)[]} releaseListeners
 */

/**
 * Lets one tab at a time have a resource open. Plain HTTP has no Web Locks, so the lock is the connection that created
 * an IndexedDB database: a deletion waits until it is closed, and the browser closes it if its tab ends or crashes.
 * @template Resource
 */
export class TabLock {
  /** @type {Lease<Resource> | undefined} */
  #lease;
  #name;
  #openResource;
  #closeResource;

  /**
   * @param {string} name
   * @param {() => Promise<Resource>} openResource
   * @param {(resource: Resource) => void} closeResource
   */
  constructor(name, openResource, closeResource) {
    this.#name = name;
    this.#openResource = openResource;
    this.#closeResource = closeResource;
    addChangeListener(() => this.#releaseIfIdle());
    document.addEventListener("visibilitychange", () => this.#releaseIfIdle());
  }

  /**
   * The actions of one tab run concurrently. An action must not wait for another one.
   * @template Result
   * @param {(resource: Resource) => Promise<Result>} action
   */
  async runAction(action) {
    while (this.#lease?.isEnding) await new Promise((resolve) => this.#lease?.releaseListeners.push(() => resolve(0)));
    this.#lease ??= this.#startLease();
    const lease = this.#lease;
    lease.actionCount++;
    try {
      return await action(await lease.resource);
    } finally {
      lease.actionCount--;
      this.#releaseIfIdle();
    }
  }

  #startLease() {
    const endLease = () => {
      lease.isEnding = true;
      this.#releaseIfIdle();
    };
    const resource = acquireDatabase(this.#name, endLease).then((connection) => {
      lease.connection = connection;
      return this.#openResource();
    });
    resource.catch(endLease);
    /** @type {Lease<Resource>} */
    const lease = { resource, actionCount: 0, isEnding: false, releaseListeners: [] };
    return lease;
  }

  /** A phone may suspend a hidden tab, which then could not release the lock on request. */
  #releaseIfIdle() {
    const lease = this.#lease;
    if (!lease || lease.actionCount > 0 || !(lease.isEnding || document.hidden || !session)) return;
    lease.isEnding = true;
    // The release counts as an action, so that it runs once.
    lease.actionCount++;
    void lease.resource
      .then(this.#closeResource, () => {})
      .finally(() => {
        lease.connection?.close();
        this.#lease = undefined;
        for (const listener of lease.releaseListeners) listener();
      });
  }
}

/**
 * Returns the only connection to the database `name`.
 * @param {string} name
 * @param {() => void} handleRequest called when another tab waits for that connection to close
 * @returns {Promise<IDBDatabase>}
 */
function acquireDatabase(name, handleRequest) {
  return new Promise((resolve, reject) => {
    indexedDB.deleteDatabase(name);
    const opening = indexedDB.open(name);
    let isCreator = false;
    opening.onupgradeneeded = () => {
      isCreator = true;
    };
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      if (isCreator) {
        opening.result.onversionchange = handleRequest;
        resolve(opening.result);
      } else {
        opening.result.close();
        resolve(acquireDatabase(name, handleRequest));
      }
    };
  });
}
