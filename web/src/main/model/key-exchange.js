/** @import { KeysClaimRequest, OlmMachine, OutgoingRequest, ToDeviceRequest } from "@matrix-org/matrix-sdk-crypto-wasm" */
/** @import { Addressees } from "./addressees.js" */
/** @import { CryptoLibrary } from "./crypto-library.js" */
/** @import { MatrixEvent } from "./events.js" */
/** @import { InboxEntry } from "./key-store.js" */
/** @import { Room } from "./room.js" */
import { LATER_USERS_PROPERTY, selectRecipients } from "./addressees.js";
import { ApiError, callApi, createTransactionId, encodePath } from "./api.js";
import { toEncryptionError, toUserIds } from "./crypto-library.js";
import { ENCRYPTION_TYPE, KEY_DEVICES_PROPERTY, KEYLESS_USERS_PROPERTY, toText } from "./events.js";
import { fetchDeviceKeys, fetchOneTimeKeys } from "./key-requests.js";
import { applyInbox, hasKeyStore, runWithKeys } from "./key-store.js";
import { ownUserId, readValue, session, writeValue } from "./storage.js";
import { Task } from "./task.js";

/** The error code with which the page delays a message that no other member could ever decrypt. */
export const NO_RECIPIENT_CODE = "ORG.DUNMORE.WEFT_NO_RECIPIENT_KEYS";
/** Each check asks the recipients' servers. A change of their devices in the sync ends the delay. */
const RECIPIENT_CHECK_INTERVAL_MILLIS = 30_000;
const NO_RECIPIENT_BODY = { errcode: NO_RECIPIENT_CODE, retry_after_ms: RECIPIENT_CHECK_INTERVAL_MILLIS };
/** A message names at most this many members who cannot decrypt it. */
const MAX_KEYLESS_USER_COUNT = 20;
/** A message for more devices than this does not list them. */
export const MAX_LISTED_DEVICE_COUNT = 20;

/** Publishes this device's keys, receives room keys, and shares this device's room keys before it encrypts with them. */
export class KeyExchange {
  task = new Task();
  /** @type {Promise<unknown>} The library permits one exchange of requests at a time. */
  #lastExchange = Promise.resolve();
  /** @type {Set<string>} the rooms for which the sync has reported each change of a member's devices since a query */
  #queriedRoomIds = new Set();
  #keyCountsJson = "";

  /**
   * Stores the keys in a sync response, because the next request deletes them on the server. Throws ApiError if the
   * device is full; the sync is then repeated.
   * @param {Record<string, any>} response
   * @param {boolean} isInitial
   */
  saveSync(response, isInitial) {
    if (isInitial) this.#queriedRoomIds.clear();
    if (!hasKeyStore()) return;
    /** @type {InboxEntry} */
    const entry = {
      id: createTransactionId(),
      deviceId: session?.device_id,
      events: response.to_device?.events ?? [],
      changedUserIds: response.device_lists?.changed ?? [],
      keyCounts: response.device_one_time_keys_count ?? {},
      fallbackKeyTypes: response.device_unused_fallback_key_types,
    };
    const keyCountsJson = JSON.stringify([entry.keyCounts, entry.fallbackKeyTypes]);
    if (entry.events.length + entry.changedUserIds.length === 0 && keyCountsJson === this.#keyCountsJson) return;
    try {
      writeValue("inbox", entry.id, entry);
    } catch (error) {
      throw toEncryptionError(error);
    } finally {
      this.task.isStale = true;
    }
    this.#keyCountsJson = keyCountsJson;
  }

  startRequests() {
    this.task.startIfStale(() => this.updateKeys());
  }

  /** Applies the stored sync responses, and publishes this device's keys. */
  updateKeys() {
    return this.#runExchange(async () => {});
  }

  /**
   * Returns the content of an m.room.encrypted event, after the server has stored its room key for the addressees' devices.
   * @param {Room} room
   * @param {string} type
   * @param {MatrixEvent["content"]} content
   * @param {(memberIds: string[]) => Addressees | undefined} getAddressees gets the present members
   * @returns {Promise<MatrixEvent["content"]>}
   */
  async encryptContent(room, type, content, getAddressees) {
    // The members come from the server, because the sync may lag.
    /** @type {[{chunk: MatrixEvent[]}, {boot_id: string}]} */
    const [{ chunk: memberEvents }, { boot_id: bootId }] = await Promise.all([
      callApi("GET", encodePath`/rooms/${room.id}/members?not_membership=leave`),
      callApi("GET", "/_weft/client/v1/boot"),
    ]).catch((error) => {
      this.#queriedRoomIds.clear();
      throw error;
    });
    const addressees = getAddressees(listUserIds(selectMembers(memberEvents, ["join", "invite"])));
    const members = selectMembers(
      memberEvents,
      getHistoryVisibility(room) === "joined" ? ["join"] : ["join", "invite"],
    );
    const recipients = await selectRecipients(room.id, members, addressees);
    const userIds = listUserIds(recipients);
    const laterUserIds = listUserIds(members.filter((event) => !recipients.includes(event)));
    return this.#runExchange(async (machine, library) => {
      const hasAllUsers = (await this.#loadDevices(machine, library, room, recipients)) && laterUserIds.length === 0;
      const deviceIdsByUser = await claimKeys(machine, library, userIds);
      const settings = createSettings(library, room);
      const roomId = new library.RoomId(room.id);
      if (readValue("boot", room.id) !== bootId) {
        // Any start of the server may follow the loss of an undelivered room key, which the library never shares again.
        await machine.invalidateGroupSession(roomId);
        writeValue("boot", room.id, bootId);
      }
      for (const request of await machine.shareRoomKey(roomId, toUserIds(library, userIds), settings))
        await sendRequest(machine, library, request);
      if (hasAllUsers) this.#queriedRoomIds.add(room.id);
      const plaintext = { ...content, ...describeRecipients(deviceIdsByUser, laterUserIds) };
      return JSON.parse(await machine.encryptRoomEvent(roomId, type, JSON.stringify(plaintext)));
    });
  }

  /**
   * @template Result
   * @param {(machine: OlmMachine, library: CryptoLibrary) => Promise<Result>} action
   */
  #runExchange(action) {
    const exchange = this.#lastExchange.then(() =>
      runWithKeys(async (machine, library) => {
        await applyInbox(machine, library);
        await sendPendingRequests(machine, library);
        return action(machine, library);
      }),
    );
    // After a loss of the connection, a retry can precede the sync that reports a new device.
    this.#lastExchange = exchange.catch(() => this.#queriedRoomIds.clear());
    return exchange;
  }

  /**
   * Updates the devices of `members`, and returns whether the server omitted none.
   * @param {OlmMachine} machine
   * @param {CryptoLibrary} library
   * @param {Room} room
   * @param {MatrixEvent[]} members
   */
  async #loadDevices(machine, library, room, members) {
    const userIds = listUserIds(members);
    await machine.updateTrackedUsers(toUserIds(library, userIds));
    await sendPendingRequests(machine, library);
    // The sync need not report the devices of an invited user.
    if (this.#queriedRoomIds.has(room.id) && members.every(({ content }) => content.membership !== "invite"))
      return true;
    const response = await sendRequest(machine, library, machine.queryKeysForUsers(toUserIds(library, userIds)));
    return userIds.every((userId) => userId in response.device_keys);
  }
}

/**
 * @param {MatrixEvent[]} memberEvents
 * @param {string[]} memberships
 */
function selectMembers(memberEvents, memberships) {
  return memberEvents.filter(({ content }) => memberships.includes(content.membership));
}

/** @param {MatrixEvent[]} memberEvents */
function listUserIds(memberEvents) {
  return memberEvents.map((event) => toText(event.state_key));
}

/**
 * Starts the missing Olm sessions, and returns for each other user the devices that would get the room key. Throws
 * ApiError if there are other users, and none would get it.
 * @param {OlmMachine} machine
 * @param {CryptoLibrary} library
 * @param {string[]} userIds
 */
async function claimKeys(machine, library, userIds) {
  const request = await machine.getMissingSessions(toUserIds(library, userIds));
  const requestedKeys = request ? JSON.parse(request.body).one_time_keys : {};
  const response = request ? await fetchResponse(library, request) : {};
  const otherUserIds = toUserIds(
    library,
    userIds.filter((userId) => userId !== ownUserId),
  );
  /** @type {Map<string, string[]>} */
  const deviceIdsByUser = new Map();
  for (const userId of otherUserIds) {
    const devices = await machine.getUserDevices(userId);
    const deviceIds = devices
      .keys()
      .map(String)
      .filter((deviceId) => !requestedKeys[`${userId}`]?.[deviceId] || response.one_time_keys[`${userId}`]?.[deviceId]);
    // The object keeps the store's database open.
    devices.free();
    deviceIdsByUser.set(`${userId}`, deviceIds);
  }
  if (otherUserIds.length > 0 && [...deviceIdsByUser.values()].flat().length === 0)
    throw new ApiError(503, NO_RECIPIENT_BODY);
  // The library would omit a failed server or device from its claims for minutes, which looks like an existing session.
  // It finds the failed devices only through the request's ID.
  if (request)
    await machine.markRequestAsSent(createTransactionId(), request.type, JSON.stringify({ ...response, failures: {} }));
  return deviceIdsByUser;
}

/**
 * Returns the properties of a plaintext from which its sender's pages tell who cannot read it.
 * @param {Map<string, string[]>} deviceIdsByUser
 * @param {string[]} laterUserIds the members who are no addressees
 */
function describeRecipients(deviceIdsByUser, laterUserIds) {
  const entries = [...deviceIdsByUser];
  const keylessIds = entries.filter(([, deviceIds]) => deviceIds.length === 0).map(([userId]) => userId);
  const deviceCount = [...deviceIdsByUser.values()].flat().length;
  return {
    ...(keylessIds.length > 0 && { [KEYLESS_USERS_PROPERTY]: keylessIds.slice(0, MAX_KEYLESS_USER_COUNT) }),
    ...(laterUserIds.length > 0 && { [LATER_USERS_PROPERTY]: laterUserIds.slice(0, MAX_KEYLESS_USER_COUNT) }),
    ...(deviceCount <= MAX_LISTED_DEVICE_COUNT && {
      [KEY_DEVICES_PROPERTY]: Object.fromEntries(entries.filter(([, deviceIds]) => deviceIds.length > 0)),
    }),
  };
}

/** @param {Room} room */
function getHistoryVisibility(room) {
  return room.state.getContent("m.room.history_visibility").history_visibility;
}

/**
 * A room can shorten the life of a room key below the library's week and 100 messages.
 * @param {CryptoLibrary} library
 * @param {Room} room
 */
function createSettings({ EncryptionSettings, HistoryVisibility }, room) {
  const settings = new EncryptionSettings();
  const { rotation_period_ms: millis, rotation_period_msgs: count } = room.state.getContent(ENCRYPTION_TYPE);
  if (Number.isSafeInteger(millis) && millis > 0 && millis * 1000 < settings.rotationPeriod)
    settings.rotationPeriod = BigInt(millis * 1000);
  if (Number.isSafeInteger(count) && count > 0 && count < settings.rotationPeriodMessages)
    settings.rotationPeriodMessages = BigInt(count);
  // This page never passes room keys to later members, and permits that to other clients only for a shared history.
  if (getHistoryVisibility(room) !== "shared") settings.historyVisibility = HistoryVisibility.Joined;
  return settings;
}

/**
 * @param {OlmMachine} machine
 * @param {CryptoLibrary} library
 */
async function sendPendingRequests(machine, library) {
  for (const request of await machine.outgoingRequests()) await sendRequest(machine, library, request);
}

/**
 * @param {OlmMachine} machine
 * @param {CryptoLibrary} library
 * @param {OutgoingRequest} request
 */
async function sendRequest(machine, library, request) {
  const response = await fetchResponse(library, request);
  await machine.markRequestAsSent(toText(request.id), request.type, JSON.stringify(response));
  return response;
}

/**
 * Without verification, cross-signing and backups, the library makes only these four kinds of request.
 * @param {CryptoLibrary} library
 * @param {OutgoingRequest | KeysClaimRequest} request
 * @returns {Promise<Record<string, any>>}
 */
function fetchResponse({ RequestType }, request) {
  const body = JSON.parse(request.body);
  if (request.type === RequestType.ToDevice) {
    const { event_type: type, txn_id: transactionId } = /** @type {ToDeviceRequest} */ (request);
    return callApi("PUT", encodePath`/sendToDevice/${type}/${transactionId}`, body);
  }
  if (request.type === RequestType.KeysUpload) return callApi("POST", "/keys/upload", body);
  if (request.type === RequestType.KeysQuery) return fetchDeviceKeys(body.device_keys);
  if (request.type === RequestType.KeysClaim) return fetchOneTimeKeys(body.one_time_keys);
  throw new Error(`unexpected request type ${RequestType[request.type]}`);
}
