/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { getArrivalIndex, toText } from "./events.js";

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
 * @param {MatrixEvent} memberEvent of a present member
 * @param {Addressees | undefined} addressees undefined for all members
 */
export function isAddressee(memberEvent, addressees) {
  return (
    !addressees ||
    addressees.userIds.includes(toText(memberEvent.state_key)) ||
    getArrivalIndex(memberEvent) < addressees.endIndex
  );
}
