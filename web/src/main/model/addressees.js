/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { encodePath, fetchOptional } from "./api.js";
import { getArrivalIndex, toText } from "./events.js";
import { ownUserId } from "./storage.js";

/** The most member events of one user that are read for one message. */
const MAX_MEMBER_EVENT_COUNT = 10;

/** The property of an encrypted message's plaintext that lists the members who came after it was written. */
export const LATER_USERS_PROPERTY = "org.dunmore.weft.later_users";

/**
 * The members of an encrypted room when the user wrote a message. No other user gets its key, however long it waits.
 * @typedef {object} Addressees
 * @property {string[]} userIds
 * @property {number} endIndex The page loads members lazily, so it also has the users whose member event arrived before this.
 */

/**
 * Returns the addressees of a new message as far as the page knows them, or undefined if `room` is not encrypted.
 * @param {Room | undefined} room
 * @returns {Addressees | undefined}
 */
export function findAddressees(room) {
  if (!room?.isEncrypted()) return undefined;
  return { userIds: room.state.listUserIds("join", "invite"), endIndex: room.syncedEndIndex };
}

/**
 * @param {string} roomId
 * @param {MatrixEvent[]} memberEvents of present members
 * @param {Addressees | undefined} addressees undefined for all members
 * @returns {Promise<MatrixEvent[]>} those of this user and of the addressees
 */
export async function selectRecipients(roomId, memberEvents, addressees) {
  if (!addressees) return memberEvents;
  const knownIds = new Set([ownUserId, ...addressees.userIds]);
  const recipients = [];
  for (const event of memberEvents)
    if (knownIds.has(toText(event.state_key)) || (await wasMemberBefore(roomId, event, addressees.endIndex)))
      recipients.push(event);
  return recipients;
}

/**
 * A new name or the acceptance of an invite replaces a member event, so this follows the replaced events.
 * @param {string} roomId
 * @param {MatrixEvent} memberEvent
 * @param {number} endIndex
 */
async function wasMemberBefore(roomId, memberEvent, endIndex) {
  /** @type {MatrixEvent | undefined} */
  let event = memberEvent;
  for (let count = 0; event && endIndex > 0 && count < MAX_MEMBER_EVENT_COUNT; count++) {
    if (getArrivalIndex(event) < endIndex) return true;
    const previousMembership = event.unsigned?.prev_content?.membership;
    if (event.content.membership !== "join" || !["join", "invite"].includes(previousMembership)) return false;
    event = await fetchOptional(encodePath`/rooms/${roomId}/event/${event.unsigned?.replaces_state}`);
  }
  return false;
}
