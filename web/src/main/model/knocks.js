/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath } from "./api.js";
import { notifyChange } from "./changes.js";
import { JOIN_RULES_TYPE, MEMBER_TYPE, toText } from "./events.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

const PUBLISHED_KNOCK_TYPE = "org.dunmore.weft.knock";
const LIST_INTERVAL_MILLIS = 500;

/** The user's own requests to join, and those that the user can answer. */
export class Knocks {
  /** @type {Map<string, {name: string, isRefused: boolean}>} */
  ownByRoomId = new Map();
  /** @type {Map<string, MatrixEvent[]>} */
  #eventsByRoomId = new Map();
  /** @type {Set<string>} */
  #staleRoomIds = new Set();
  #task = new Task(LIST_INTERVAL_MILLIS);

  /** @param {Room} room */
  listKnocks(room) {
    return (canAnswerKnocks(room) && this.#eventsByRoomId.get(room.id)) || [];
  }

  /** @param {Record<string, Record<string, any>>} sections the rooms of a sync response */
  applySync({ join = {}, invite = {}, leave = {}, knock = {} }) {
    for (const roomId of Object.keys({ ...join, ...invite })) this.ownByRoomId.delete(roomId);
    for (const roomId of Object.keys(leave)) Object.assign(this.ownByRoomId.get(roomId) ?? {}, { isRefused: true });
    for (const [roomId, update] of Object.entries(knock)) {
      /** @type {MatrixEvent[]} */
      const events = update.knock_state.events;
      const name = toText(events.find(({ type }) => type === "m.room.name")?.content.name);
      this.ownByRoomId.set(roomId, { name, isRefused: false });
    }
    for (const [roomId, { state_after: state, timeline }] of Object.entries(join)) {
      // A sync that loads members lazily can omit a knock from the state.
      const events = [...(state?.events ?? []), ...(timeline?.events ?? [])];
      if (timeline?.limited || events.some(canChangeKnocks)) this.#staleRoomIds.add(roomId);
    }
  }

  /** @param {Map<string, Room>} rooms */
  startRequest(rooms) {
    for (const roomId of this.#staleRoomIds) {
      const room = rooms.get(roomId);
      if (!room || !canAnswerKnocks(room)) this.#staleRoomIds.delete(roomId);
    }
    const [roomId] = this.#staleRoomIds;
    if (!roomId) return;
    this.#task.startIfDue(async () => {
      this.#staleRoomIds.delete(roomId);
      try {
        const { chunk } = await callApi("GET", encodePath`/rooms/${roomId}/members?membership=knock`);
        this.#eventsByRoomId.set(roomId, chunk);
      } catch (error) {
        this.#staleRoomIds.add(roomId);
        throw error;
      }
    });
  }

  /** @param {string} roomId */
  async removeOwnKnock(roomId) {
    if (!this.ownByRoomId.get(roomId)?.isRefused) await callApi("POST", encodePath`/rooms/${roomId}/leave`, {});
    this.ownByRoomId.delete(roomId);
    notifyChange();
  }
}

/**
 * @param {string} address a room ID or an alias
 * @param {string} serverName a server to ask first; may be empty
 * @param {string} reason
 */
export function sendKnock(address, serverName, reason) {
  return callApi("POST", encodePath`/knock/${address}?via=${serverName}`, { reason: reason.trim() || undefined });
}

/** @param {Room} room */
function canAnswerKnocks({ section, state }) {
  const joinRule = toText(state.getContent(JOIN_RULES_TYPE).join_rule);
  return section === "join" && joinRule.startsWith("knock") && state.hasPower(ownUserId, "kick");
}

/** @param {MatrixEvent} event */
function canChangeKnocks({ type, redacts }) {
  return [MEMBER_TYPE, PUBLISHED_KNOCK_TYPE, JOIN_RULES_TYPE, "m.room.power_levels"].includes(type) || Boolean(redacts);
}
