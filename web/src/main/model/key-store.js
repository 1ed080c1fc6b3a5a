/** @import { OlmMachine } from "@matrix-org/matrix-sdk-crypto-wasm" */
/** @import { CryptoLibrary } from "./crypto-library.js" */
/** @import { MatrixEvent } from "./events.js" */
import { ApiError, createTransactionId } from "./api.js";
import { notifyChange } from "./changes.js";
import { loadCryptoLibrary, toEncryptionError, toUserIds } from "./crypto-library.js";
import { InputError } from "./input-error.js";
import { queueLogout } from "./logouts.js";
import { deleteValues, endSession, listValues, ownUserId, readValue, session, writeValue } from "./storage.js";
import { TabLock } from "./tab-lock.js";

/** The PBKDF2 iterations that protect a key file, as in Element. */
const KEY_FILE_ROUND_COUNT = 500_000;

/** @typedef {{deviceId: string, identityKey?: string}} DeviceRecord a login of the user that has a key store here */

/**
 * @typedef {object} InboxEntry the part of a sync response that the key store needs
 * @property {string} id
 * @property {string | undefined} deviceId the login that received it
 * @property {MatrixEvent[]} events to-device events
 * @property {string[]} changedUserIds
 * @property {Record<string, number>} keyCounts of the one-time keys that the server has
 * @property {string[] | undefined} fallbackKeyTypes
 */

const ownDeviceId = session?.device_id ?? "";
/** An OlmMachine caches its store, so two open ones would reuse message keys and corrupt each other's sessions. */
const lock = new TabLock("weft.keys.lock", openMachine, closeMachine);

/** Returns whether this device has keys, or is creating them. */
export function hasKeyStore() {
  return readValue("device", ownDeviceId) !== null;
}

/** Returns whether this or an earlier login of the user has keys in this browser. */
export function hasAnyKeyStore() {
  return listValues("device").length > 0;
}

/** Returns a value that changes whenever any tab may have stored a room key. */
export function getKeyRevision() {
  return readValue("revision", "keys");
}

function advanceKeyRevision() {
  writeValue("revision", "keys", createTransactionId());
  notifyChange();
}

/**
 * Runs `action` while no other tab uses this device's keys, which are created if they are missing. Throws only ApiError.
 * @template Result
 * @param {(machine: OlmMachine, library: CryptoLibrary) => Promise<Result>} action
 */
export async function runWithKeys(action) {
  try {
    const library = await loadCryptoLibrary();
    return await lock.runAction((machine) => action(machine, library));
  } catch (error) {
    throw toEncryptionError(error);
  }
}

/**
 * Applies and deletes the stored sync responses of the device of `machine`.
 * @param {OlmMachine} machine
 * @param {CryptoLibrary} library
 */
export async function applyInbox(machine, library) {
  for (const entry of /** @type {InboxEntry[]} */ (listValues("inbox"))) {
    if (entry.deviceId !== machine.deviceId.toString()) continue;
    await machine.receiveSyncChanges(
      JSON.stringify(entry.events),
      new library.DeviceLists(toUserIds(library, entry.changedUserIds)),
      new Map(Object.entries(entry.keyCounts)),
      entry.fallbackKeyTypes && new Set(entry.fallbackKeyTypes),
    );
    writeValue("inbox", entry.id, null);
    if (entry.events.length > 0) advanceKeyRevision();
  }
}

/** Deletes the keys of all the user's logins. A tab that has a store open deletes it again when it closes it. */
export function deleteKeyStores() {
  for (const { deviceId } of listValues("device")) deleteKeyStore(deviceId);
  deleteValues("device", "inbox", "revision", "boot");
}

/**
 * Returns all room keys in Matrix's key export format.
 * @param {string} passphrase
 */
export function exportRoomKeys(passphrase) {
  return runWithKeys(async (machine, { OlmMachine }) =>
    OlmMachine.encryptExportedRoomKeys(await machine.exportRoomKeys(() => true), passphrase, KEY_FILE_ROUND_COUNT),
  );
}

/**
 * Returns the number of room keys in `file`.
 * @param {Blob} file
 * @param {string} passphrase
 */
export async function importRoomKeys(file, passphrase) {
  const { OlmMachine } = await loadCryptoLibrary();
  let keysJson;
  try {
    keysJson = OlmMachine.decryptExportedRoomKeys(await file.text(), passphrase);
  } catch {
    throw new InputError("wrongKeyFile");
  }
  return runWithKeys((machine) => addRoomKeys(machine, keysJson));
}

/**
 * @param {OlmMachine} machine
 * @param {string} keysJson
 */
async function addRoomKeys(machine, keysJson) {
  const { totalCount } = await machine.importExportedRoomKeys(keysJson, () => {});
  advanceKeyRevision();
  return totalCount;
}

/** @param {string} deviceId */
function getStoreName(deviceId) {
  return `weft.keys.${ownUserId} ${deviceId}`;
}

/** @param {string} deviceId */
function deleteKeyStore(deviceId) {
  for (const suffix of ["", "-meta"]) indexedDB.deleteDatabase(`${getStoreName(deviceId)}::matrix-sdk-crypto${suffix}`);
}

/** @param {string} deviceId */
async function openKeyStore(deviceId) {
  const { DeviceId, OlmMachine, UserId } = await loadCryptoLibrary();
  return OlmMachine.initialize(new UserId(ownUserId), new DeviceId(deviceId), getStoreName(deviceId));
}

async function openMachine() {
  if (!session) throw new ApiError(401, {});
  /** @type {DeviceRecord} */
  const record = readValue("device", ownDeviceId) ?? { deviceId: ownDeviceId };
  writeValue("device", ownDeviceId, record);
  const machine = await openKeyStore(ownDeviceId);
  try {
    const identityKey = machine.identityKeys.ed25519.toBase64();
    if (record.identityKey && record.identityKey !== identityKey) {
      // The browser has deleted the store. Other devices reject new keys under the same device ID.
      queueLogout();
      endSession("keysLost");
      throw new ApiError(401, {});
    }
    if (!record.identityKey) await createFallbackKey(machine);
    writeValue("device", ownDeviceId, { ...record, identityKey });
    for (const { deviceId } of listValues("device"))
      if (deviceId !== ownDeviceId) await moveRoomKeys(deviceId, machine);
    return machine;
  } catch (error) {
    closeMachine(machine);
    throw error;
  }
}

/**
 * The library creates this key once a sync reports none. The first upload needs it, because a split can follow at once.
 * @param {OlmMachine} machine
 */
async function createFallbackKey(machine) {
  const { DeviceLists } = await loadCryptoLibrary();
  await machine.receiveSyncChanges("[]", new DeviceLists(), new Map(), new Set());
}

/**
 * Moves the room keys of an expired login to `machine`, so that its messages stay readable.
 * @param {string} deviceId
 * @param {OlmMachine} machine
 */
async function moveRoomKeys(deviceId, machine) {
  const earlierMachine = await openKeyStore(deviceId);
  try {
    await applyInbox(earlierMachine, await loadCryptoLibrary());
    await addRoomKeys(machine, await earlierMachine.exportRoomKeys(() => true));
  } finally {
    earlierMachine.close();
  }
  deleteKeyStore(deviceId);
  writeValue("device", deviceId, null);
}

/** @param {OlmMachine} machine */
function closeMachine(machine) {
  machine.close();
  if (!session && !hasKeyStore()) deleteKeyStore(ownDeviceId);
}
