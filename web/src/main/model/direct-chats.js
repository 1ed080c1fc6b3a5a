/** @import { Joins } from "./joins.js" */
/** @import { Room } from "./room.js" */
import { ownUserId } from "./storage.js";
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
    return this.createRoomLister()(room);
  }

  /** Returns a `listRooms` for many calls, which is valid until a room changes. */
  createRoomLister() {
    const listRoomsWith = this.#createPartnerIndex();
    return (/** @type {Room} */ room) => {
      const partnerId = findPartner(room);
      // A room that the partner has not joined stays apart, because its messages have not reached them.
      if (!partnerId || room.joinedCount < 2) return [room];
      const rooms = listRoomsWith(partnerId, room.isEncrypted()).filter(({ joinedCount }) => joinedCount === 2);
      return new Set(rooms.map(findCreator)).size === 2 ? rooms.sort((a, b) => (a.id < b.id ? -1 : 1)) : [room];
    };
  }

  /** Accepts each invite to a chat of two from a user with whom this user has started one. */
  acceptCrossedInvites() {
    const listRoomsWith = this.#createPartnerIndex();
    for (const room of this.#rooms.values()) {
      const inviterId = findDirectInviter(room);
      if (!inviterId || room.getExplicitName() || this.#acceptedInvites.has(room)) continue;
      if (!wasCreatedForTwo(room, inviterId)) continue;
      if (!listRoomsWith(inviterId, room.isEncrypted()).some((other) => findCreator(other) === ownUserId)) continue;
      this.#acceptedInvites.add(room);
      void this.#joins.acceptInvite(room);
    }
  }

  /** Returns a search for the rooms with a user. An encrypted chat and an unencrypted one are separate conversations. */
  #createPartnerIndex() {
    /** @type {Map<string | undefined, Room[]> | undefined} */
    let roomsByPartner;
    return (/** @type {string} */ userId, /** @type {boolean} */ isEncrypted) => {
      roomsByPartner ??= groupByPartner(this.#rooms.values());
      return (roomsByPartner.get(userId) ?? []).filter((room) => room.isEncrypted() === isEncrypted);
    };
  }
}

/** @param {Iterable<Room>} rooms */
function groupByPartner(rooms) {
  /** @type {Map<string | undefined, Room[]>} */
  const roomsByPartner = new Map();
  for (const room of rooms) {
    const partnerId = findPartner(room);
    const group = roomsByPartner.get(partnerId) ?? [];
    group.push(room);
    roomsByPartner.set(partnerId, group);
  }
  return roomsByPartner;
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
function findPartner(room) {
  if (getSuccessorId(room)) return undefined;
  const hasTwoUsers = room.section === "join" && room.joinedCount + room.invitedCount === 2;
  const [userId] = room.heroIds;
  return hasTwoUsers && !room.getExplicitName() && room.state.isPrivate() && wasCreatedForTwo(room, userId)
    ? userId
    : undefined;
}

/** @param {Room} room */
function findCreator(room) {
  return room.state.getEvent("m.room.create")?.sender;
}

/**
 * The preset of a direct chat makes each initial invitee a creator.
 * @param {Room} room
 * @param {string} partnerId
 */
function wasCreatedForTwo(room, partnerId) {
  const creatorIds = [findCreator(room), room.state.getContent("m.room.create").additional_creators].flat();
  return creatorIds.length === 2 && creatorIds.includes(ownUserId) && creatorIds.includes(partnerId);
}
