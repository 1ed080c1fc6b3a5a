/** @import { Joins } from "./joins.js" */
/** @import { Room } from "./room.js" */
import { getSuccessorId } from "./upgrades.js";

/**
 * Two users who start a chat with each other in a split create two rooms. Each page then joins the other's room, and both
 * continue in the same one.
 */
export class DirectChats {
  /** @type {WeakSet<Room>} */
  #acceptedInvites = new WeakSet();
  #rooms;
  #joins;

  /**
   * @param {Map<string, Room>} rooms
   * @param {Joins} joins
   */
  constructor(rooms, joins) {
    this.#rooms = rooms;
    this.#joins = joins;
  }

  /**
   * Returns the rooms of the conversation that `room` belongs to. It continues in the first.
   * @param {Room} room
   */
  listRooms(room) {
    const partnerId = findPartner(room);
    if (!partnerId) return [room];
    return this.#listRoomsWith(partnerId).sort((a, b) => b.joinedCount - a.joinedCount || (a.id < b.id ? -1 : 1));
  }

  /** Accepts each direct invite from a user with whom this user already has a chat. */
  acceptCrossedInvites() {
    for (const room of this.#rooms.values()) {
      const inviterId = findDirectInviter(room);
      if (!inviterId || room.getExplicitName() || this.#acceptedInvites.has(room)) continue;
      if (this.#listRoomsWith(inviterId).length === 0) continue;
      this.#acceptedInvites.add(room);
      void this.#joins.acceptInvite(room);
    }
  }

  /** @param {string} userId */
  #listRoomsWith(userId) {
    return [...this.#rooms.values()].filter((room) => findPartner(room) === userId);
  }
}

/** @param {Room} room */
export function findDirectInviter(room) {
  const member = room.getOwnMemberEvent();
  return room.section === "invite" && member?.content.is_direct === true ? member.sender : undefined;
}

/**
 * Returns the other user of an unnamed, private room of two that no upgrade has replaced.
 * @param {Room} room
 */
export function findPartner(room) {
  if (getSuccessorId(room)) return undefined;
  const hasTwoUsers = room.section === "join" && room.joinedCount + room.invitedCount === 2;
  return hasTwoUsers && !room.getExplicitName() && room.state.isPrivate() ? room.heroIds[0] : undefined;
}
