/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath, fetchOptional, requireApiError } from "./api.js";
import { getArrivalIndex, MEMBER_TYPE, SEAL_TYPE, toText } from "./events.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

const BAN_INTERVAL_MILLIS = 10_000;

/** Tells which bans, kicks and seals no longer hold, where the sync does not. */
export class ModerationHistory {
  /** @type {Set<string>} the users whose member event was requested */
  #requestedUserIds = new Set();
  #targetTask = new Task();
  /** @type {Map<string, MatrixEvent | undefined>} replaced state events outside the window; undefined if hidden */
  #replacedEventsById = new Map();
  #lineageTask = new Task();
  /** The ID of the user's own ban, if the server that wrote it reports it as lifted. */
  liftedBanId = "";
  #banTask = new Task(BAN_INTERVAL_MILLIS);
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  /** A sync reports no change between a leave and a ban, and a server without a member of the room receives no unban. */
  startBanRequest() {
    const member = this.#room.getOwnMemberEvent();
    if (!member || !["ban", "leave"].includes(member.content.membership)) return;
    this.#banTask.startIfDue(async () => {
      try {
        const { banned } = await callApi("GET", encodePath`/_weft/client/v1/rooms/${this.#room.id}/ban`);
        if (banned && this.#room.getRemovalCause() !== "ban") await this.#loadBan(member);
        this.liftedBanId = banned ? "" : member.event_id;
      } catch (error) {
        // The other server may be unreachable for hours, so a failure keeps the interval.
        requireApiError(error);
      }
    });
  }

  /**
   * Replaces `member` with the user's current ban. Only an initial sync serves that to a former member.
   * @param {MatrixEvent} member
   */
  async #loadBan(member) {
    const { id, state } = this.#room;
    const filter = JSON.stringify({
      room: { rooms: [id], include_leave: true, timeline: { limit: 1 }, state: { lazy_load_members: true } },
    });
    const { rooms } = await callApi("GET", encodePath`/sync?filter=${filter}`);
    /** @type {MatrixEvent | undefined} */
    const event = rooms?.leave?.[id]?.timeline.events.at(-1);
    const isBan = event?.type === MEMBER_TYPE && event.state_key === ownUserId && event.content.membership === "ban";
    if (isBan && this.#room.getOwnMemberEvent() === member) state.applyEvents([event]);
  }

  /** Loads the current member event of one target that the lazily loaded state lacks. */
  startTargetRequest() {
    const { id, state, timeline } = this.#room;
    const userId = timeline.events
      .filter(isRemoval)
      .map((event) => toText(event.state_key))
      .find((userId) => !state.getEvent(MEMBER_TYPE, userId) && !this.#requestedUserIds.has(userId));
    if (!userId) return;
    this.#targetTask.startIfDue(async () => {
      const event = await fetchOptional(encodePath`/rooms/${id}/state/${MEMBER_TYPE}/${userId}?format=event`);
      if (event && !state.getEvent(MEMBER_TYPE, userId)) state.applyEvents([event]);
      this.#requestedUserIds.add(userId);
    });
  }

  /** Loads one event that `isCanceled` lacks to trace the current state back. */
  startLineageRequest() {
    const eventId = this.#room.timeline.events
      .map((event) => this.#traceLineage(event).missingId)
      .find((eventId) => eventId && !this.#replacedEventsById.has(eventId));
    if (!eventId) return;
    this.#lineageTask.startIfDue(async () => {
      this.#replacedEventsById.set(eventId, await fetchOptional(encodePath`/rooms/${this.#room.id}/event/${eventId}`));
    });
  }

  /**
   * Returns true if state resolution has dropped `event`: the current state differs from it, and does not derive from
   * it. Returns false if that is unknown.
   * @param {MatrixEvent} event
   */
  isCanceled(event) {
    return this.#traceLineage(event).isCanceled === true;
  }

  /**
   * Follows the events that the current state replaced, back to the arrival of `event`, or to one that the page lacks.
   * @param {MatrixEvent} event
   * @returns {{isCanceled?: boolean, missingId?: string}}
   */
  #traceLineage(event) {
    const { state, timeline, unread, section } = this.#room;
    if (event.state_key === undefined || (event.type !== SEAL_TYPE && !isRemoval(event))) return {};
    // The timeline can be ahead of the sync, which supplies the state.
    if (section !== "join" || getArrivalIndex(event) > unread.lastArrival.index) return {};
    let current = state.getEvent(event.type, event.state_key);
    if (!current) return { isCanceled: this.#requestedUserIds.has(event.state_key) };
    const property = event.type === SEAL_TYPE ? "sealed" : "membership";
    if (current.content[property] === event.content[property]) return {};
    while (getArrivalIndex(current) > getArrivalIndex(event)) {
      /** @type {string | undefined} */
      const replacedId = current.unsigned?.replaces_state;
      if (!replacedId) return { isCanceled: true };
      current = timeline.events[timeline.findIndex(replacedId)] ?? this.#replacedEventsById.get(replacedId);
      if (!current) return { missingId: replacedId };
    }
    return { isCanceled: current.event_id !== event.event_id };
  }
}

/** @param {MatrixEvent} event */
function isRemoval({ type, sender, state_key: target, content }) {
  return type === MEMBER_TYPE && target !== sender && ["ban", "leave"].includes(content.membership);
}
