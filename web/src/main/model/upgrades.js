/** @import { Room } from "./room.js" */
import { callApi, encodePath, requireApiError } from "./api.js";
import { convertForSuccessor } from "./draft-relation.js";
import { toText } from "./events.js";

export const TOMBSTONE_TYPE = "m.room.tombstone";
const CREATE_TYPE = "m.room.create";

/** The links between upgraded rooms and their replacements, which the server joins for the user. */
export class Upgrades {
  /** @type {Room | undefined} the open room, if it had no replacement at the last check */
  #watchedRoom;
  #rooms;

  /** @param {Map<string, Room>} rooms */
  constructor(rooms) {
    this.#rooms = rooms;
  }

  /**
   * Returns the joined room that replaces `room`. After concurrent upgrades, it was created to replace a predecessor.
   * @param {Room} room
   */
  findSuccessor(room) {
    const successor = this.#rooms.get(getSuccessorId(room));
    if (successor?.section !== "join" || successor === room) return undefined;
    const roomIds = new Set([room.id]);
    for (const roomId of roomIds) {
      const listedRoom = this.#rooms.get(roomId);
      if (listedRoom && getPredecessorId(listedRoom)) roomIds.add(getPredecessorId(listedRoom));
    }
    return roomIds.has(getPredecessorId(successor)) ? successor : undefined;
  }

  /** @param {Room} room */
  listPredecessors(room) {
    return getPredecessorId(room)
      ? [...this.#rooms.values()].filter((other) => this.findSuccessor(other) === room)
      : [];
  }

  /**
   * Returns the replacement of `openRoom` if it has appeared while that room was open, and moves the draft there.
   * @param {Room | undefined} openRoom
   */
  followOpenRoom(openRoom) {
    const successor = openRoom && this.findSuccessor(openRoom);
    const isNew = this.#watchedRoom === openRoom;
    this.#watchedRoom = successor ? undefined : openRoom;
    if (!successor || !isNew) return undefined;
    if (openRoom.isEncrypted()) successor.markEncrypted();
    const text = [successor.draftText, openRoom.getUnsentText()].filter(Boolean).join("\n");
    successor.setDraft(text, successor.draftRelation ?? convertForSuccessor(openRoom.draftRelation));
    openRoom.setDraft("", null);
    return successor;
  }
}

/** @param {Room} room */
export function getSuccessorId(room) {
  return toText(room.state.getContent(TOMBSTONE_TYPE).replacement_room);
}

/** @param {Room} room */
export function getPredecessorId(room) {
  return toText(room.state.getContent(CREATE_TYPE).predecessor?.room_id);
}

/** @param {Room} room */
export function getRoomVersion(room) {
  return toText(room.state.getContent(CREATE_TYPE).room_version) || "12";
}

/**
 * Returns whether concurrent changes of different power levels all stay in `room`.
 * @param {Room} room
 */
export function mergesLevels(room) {
  return !["12", "org.dunmore.weft.1"].includes(getRoomVersion(room));
}

/** Returns the room versions that precede the server's default. The server lists its versions oldest first. */
export async function fetchOutdatedVersions() {
  const versions = (await callApi("GET", "/capabilities")).capabilities["m.room_versions"];
  const identifiers = Object.keys(versions.available);
  return identifiers.slice(0, identifiers.indexOf(versions.default));
}

/**
 * @param {Room} room
 * @returns {Promise<{version: string, outdatedServers: string[], uncheckedServers: string[]}>}
 */
export async function previewUpgrade(room) {
  const report = await callApi("GET", encodePath`/_weft/client/v1/rooms/${room.id}/upgrade`);
  return {
    version: report.new_version,
    outdatedServers: report["org.dunmore.weft.outdated_servers"],
    uncheckedServers: report["org.dunmore.weft.unchecked_servers"],
  };
}

/**
 * @param {Room} room
 * @param {string} version
 */
export function upgradeRoom(room, version) {
  const create = room.state.getEvent(CREATE_TYPE);
  return callApi("POST", encodePath`/rooms/${room.id}/upgrade`, {
    new_version: version,
    additional_creators: [create?.sender, ...(create?.content.additional_creators ?? [])],
  });
}

/**
 * Like `getSuccessorId`, but asks the server, which the sync may lag.
 * @param {string} roomId
 */
export async function fetchSuccessorId(roomId) {
  try {
    return toText((await callApi("GET", encodePath`/rooms/${roomId}/state/${TOMBSTONE_TYPE}/`)).replacement_room);
  } catch (error) {
    if (requireApiError(error).isTemporary()) throw error;
    return "";
  }
}
