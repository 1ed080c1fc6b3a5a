/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { encodePath, fetchOptional } from "./api.js";
import { CONVERSATION_TYPES, isRedacted, REACTION_TYPE, toText } from "./events.js";
import { Task } from "./task.js";

const PAGE_SIZE = 100;
const MAX_LOADED_COUNT = 1000;

/**
 * @typedef {{eventId: string, sender: string, key: string}} Reaction
 *
 * @typedef {object} ReactionList the reactions to one message; it is replaced at each change
 * @property {Reaction[]} reactions
 * @property {boolean} [isTruncated] whether the message has more than MAX_LOADED_COUNT
 */

/**
 * The reactions to the timeline's messages. Any number of events can lie between a message and its reactions, so they are
 * not part of the window. They are loaded when the message is on the screen, and the sync then updates them.
 */
export class Reactions {
  /** @type {Map<string, ReactionList>} */
  listsByTargetId = new Map();
  /** @type {Set<string>} the messages whose lists need no request */
  #currentIds = new Set();
  /** @type {MatrixEvent[]} what the sync has delivered during the running request, whose response may lack it */
  #concurrentEvents = [];
  #task = new Task();
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  markStale() {
    this.#currentIds = new Set();
  }

  /**
   * Call it after the timeline has `newEvents`.
   * @param {MatrixEvent[]} newEvents
   * @param {boolean} followsGap whether the sync may have skipped events
   */
  addLiveEvents(newEvents, followsGap) {
    if (this.#task.isRunning) this.#concurrentEvents.push(...newEvents);
    if (!followsGap) for (const event of newEvents) this.#currentIds.add(event.event_id);
    this.#applyEvents(newEvents);
  }

  startRequest() {
    const { timeline, id } = this.#room;
    const currentIds = this.#currentIds;
    const targetId = timeline.visibleIds.findLast((eventId) => {
      const event = timeline.events[timeline.findIndex(eventId)];
      return event && CONVERSATION_TYPES.includes(event.type) && !isRedacted(event) && !currentIds.has(eventId);
    });
    if (!targetId) return;
    this.#task.startIfDue(async () => {
      this.#concurrentEvents = [];
      this.listsByTargetId.set(targetId, await fetchReactions(id, targetId));
      currentIds.add(targetId);
      this.#applyEvents(this.#concurrentEvents.splice(0));
    });
  }

  /**
   * Also drops the lists of messages that have left the window.
   * @param {MatrixEvent[]} events
   */
  #applyEvents(events) {
    for (const event of events.filter(isReaction)) {
      const targetId = toText(event.content["m.relates_to"].event_id);
      const list = this.listsByTargetId.get(targetId);
      const others = list?.reactions.filter(({ eventId }) => eventId !== event.event_id) ?? [];
      this.listsByTargetId.set(targetId, { ...list, reactions: [...others, toReaction(event)] });
    }
    const redactedIds = new Set(events.map((event) => event.redacts));
    const usedIds = new Set(this.#room.timeline.events.map((event) => event.event_id));
    for (const eventId of this.#currentIds) if (!usedIds.has(eventId)) this.#currentIds.delete(eventId);
    for (const [targetId, list] of this.listsByTargetId) {
      const reactions = list.reactions.filter(({ eventId }) => !redactedIds.has(eventId));
      if (!usedIds.has(targetId) || reactions.length === 0) this.listsByTargetId.delete(targetId);
      else if (reactions.length < list.reactions.length) this.listsByTargetId.set(targetId, { ...list, reactions });
    }
  }
}

/**
 * @param {string} roomId
 * @param {string} targetId
 * @returns {Promise<ReactionList>}
 */
async function fetchReactions(roomId, targetId) {
  const path = encodePath`/_matrix/client/v1/rooms/${roomId}/relations/${targetId}/m.annotation?limit=${PAGE_SIZE}`;
  /** @type {MatrixEvent[]} */
  const events = [];
  let token = "";
  do {
    const page = await fetchOptional(token ? path + encodePath`&from=${token}` : path);
    events.push(...(page?.chunk ?? []));
    token = page?.next_batch ?? "";
  } while (token && events.length < MAX_LOADED_COUNT);
  return { reactions: events.filter(isReaction).map(toReaction).reverse(), isTruncated: token !== "" };
}

/** @param {MatrixEvent} event */
function isReaction({ type, content }) {
  const relation = content["m.relates_to"];
  return type === REACTION_TYPE && relation?.rel_type === "m.annotation" && toText(relation.key) !== "";
}

/**
 * @param {MatrixEvent} event
 * @returns {Reaction}
 */
function toReaction({ event_id: eventId, sender, content }) {
  return { eventId, sender, key: content["m.relates_to"].key };
}
