/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi } from "./api.js";
import { getArrivalIndex, KEY_DEVICES_PROPERTY } from "./events.js";
import { findLatestEdit } from "./relations.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

/**
 * Finds the members whose logins have all ended since they were sent the key of one of the user's messages. In a split,
 * the page encrypts for a login without knowing of its end.
 */
export class EndedLogins {
  /**
   * A list is valid for the messages up to `arrivalIndex`. `deviceIds` is undefined if the user's server did not answer.
   * @type {Map<string, {deviceIds: string[] | undefined, arrivalIndex: number}>}
   */
  #listsByUserId = new Map();
  #task = new Task();
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  /** @param {string[]} [userIds] the users whose devices have changed; by default all */
  markStale(userIds) {
    // The new map also discards the result of a running request.
    this.#listsByUserId = new Map([...this.#listsByUserId].filter(([userId]) => userIds?.includes(userId) === false));
  }

  /** @param {MatrixEvent} event in its decrypted form */
  listUsers(event) {
    const version = findLatestEdit(event) ?? event;
    return listRecipients(version)
      .filter(([userId, keyDeviceIds]) => {
        const list = this.#listsByUserId.get(userId);
        return (
          list?.deviceIds &&
          getArrivalIndex(version) <= list.arrivalIndex &&
          !list.deviceIds.some((deviceId) => keyDeviceIds.includes(deviceId)) &&
          !["leave", "ban"].includes(this.#room.state.getMembership(userId))
        );
      })
      .map(([userId]) => userId);
  }

  /** @param {MatrixEvent[]} visibleEvents in their decrypted form */
  startRequest(visibleEvents) {
    const lists = this.#listsByUserId;
    const userIds = visibleEvents
      .flatMap((event) => listRecipients(findLatestEdit(event) ?? event))
      .map(([userId]) => userId)
      .filter((userId) => !lists.has(userId));
    if (userIds.length === 0) return;
    this.#task.startIfDue(async () => {
      const arrivalIndex = this.#room.unread.lastArrival.index;
      const { device_keys: keysByUser } = await callApi("POST", "/keys/query", {
        device_keys: Object.fromEntries(userIds.map((userId) => [userId, []])),
      });
      for (const userId of userIds)
        lists.set(userId, { deviceIds: keysByUser[userId] && Object.keys(keysByUser[userId]), arrivalIndex });
    });
  }
}

/**
 * @param {MatrixEvent} event
 * @returns {[string, string[]][]} each user ID with the devices that got the key, if `event` is the user's own
 */
function listRecipients({ sender, content, decryptionState }) {
  if (sender !== ownUserId || decryptionState !== "decrypted") return [];
  return Object.entries(content[KEY_DEVICES_PROPERTY] ?? {}).filter(([, deviceIds]) => Array.isArray(deviceIds));
}
