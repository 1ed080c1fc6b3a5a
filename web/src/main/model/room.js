/** @import { MatrixEvent } from "./events.js" */
import { callApi, encodePath } from "./api.js";
import { notifyChange } from "./changes.js";
import { MEMBER_TYPE, POWER_TYPE, SEAL_TYPE, toText } from "./events.js";
import { LateMessages } from "./late.js";
import { ModerationHistory } from "./moderation.js";
import { RoomNetwork } from "./network.js";
import { RoomState } from "./room-state.js";
import { ownUserId, readValue, writeValue } from "./storage.js";
import { Task } from "./task.js";
import { Timeline } from "./timeline.js";
import { UnreadTracker } from "./unread.js";

/** @typedef {"join" | "invite" | "leave"} Section the section of the sync response that last had the room */

const MAX_NAME_LENGTH = 120;

/** All that the page knows of one room. Responses are applied to the room that requested them, whichever is open. */
export class Room {
  state = new RoomState();
  /** The member events that came with history pages. They supply display names that `state` lacks. */
  historicState = new RoomState();
  /** @type {Timeline} */
  timeline = new Timeline(this);
  /** @type {UnreadTracker} */
  unread = new UnreadTracker(this);
  /** @type {LateMessages} */
  late = new LateMessages(this);
  /** @type {RoomNetwork} */
  network = new RoomNetwork(this);
  /** @type {ModerationHistory} */
  moderation = new ModerationHistory(this);
  membersTask = new Task();
  /** @type {string[]} the users after whom an unnamed room is named */
  heroIds = [];
  /** Increases whenever earlier events may have been hidden or revealed. */
  historyRevision = 0;
  /** Whether state resolution has dropped the user's join. */
  isJoinCanceled = false;
  /** Whether the room came from the cache, and no sync has confirmed it yet. */
  isFromCache = false;
  /** Whether the room may differ from its entry in the cache. */
  isDirty = false;

  /**
   * @param {string} id
   * @param {Section} section
   */
  constructor(id, section) {
    this.id = id;
    this.section = section;
    this.draftText = toText(readValue("draft", id));
  }

  getName() {
    const userIds = this.section === "invite" ? [toText(this.getOwnMemberEvent()?.sender)] : this.heroIds;
    return this.getExplicitName() || userIds.map((userId) => this.getDisplayName(userId) || userId).join(", ");
  }

  /** Returns the room's name or else its alias, or an empty string. */
  getExplicitName() {
    return toText(this.state.getContent("m.room.name").name).trim().slice(0, MAX_NAME_LENGTH) || this.state.getAlias();
  }

  /** @param {string} userId */
  getDisplayName(userId) {
    return (this.state.getEvent(MEMBER_TYPE, userId) ? this.state : this.historicState).getDisplayName(userId);
  }

  getOwnMemberEvent() {
    return this.state.getEvent(MEMBER_TYPE, ownUserId);
  }

  /**
   * Returns why the user is out of a room of the section "leave", or undefined after their own leave or the end of an
   * invite. A room with a cause stays listed until the user dismisses it.
   */
  getRemovalCause() {
    const { event_id: eventId, sender = ownUserId, content, unsigned } = this.getOwnMemberEvent() ?? {};
    const previousMembership = unsigned?.prev_content?.membership;
    if (this.isJoinCanceled) return "canceledJoin";
    if (content?.membership === "ban") return eventId === this.moderation.liftedBanId ? "unban" : "ban";
    if (sender === ownUserId || previousMembership === "invite") return undefined;
    return previousMembership === "ban" ? "unban" : "kick";
  }

  /** @param {string} text */
  setDraft(text) {
    this.draftText = text;
    try {
      writeValue("draft", this.id, text || null);
    } catch {
      // The storage quota is exceeded. The draft stays in memory, and sending it reports the error.
    }
    notifyChange();
  }

  /**
   * @param {Section} section
   * @param {Record<string, any>} update the room's part of a sync response
   */
  applySync(section, update) {
    if (this.isFromCache) {
      this.historicState = this.state;
      this.state = new RoomState();
      this.unread = new UnreadTracker(this);
      this.isFromCache = false;
    }
    this.isDirty = true;
    /** @type {MatrixEvent[]} */
    const stateEvents = (update.invite_state ?? update.state_after)?.events ?? [];
    /** @type {MatrixEvent[]} */
    const events = update.timeline?.events ?? [];
    // Outside a window, the server repeats the full state only after it lost data. It then reuses arrival indexes.
    const hasLostData =
      !update.timeline?.limited &&
      stateEvents.some((event) => event.type === "m.room.create" && this.state.getEvent(event.type));
    if (hasLostData) {
      this.unread = new UnreadTracker(this);
      this.network = new RoomNetwork(this);
    }
    if (hasLostData || update.timeline?.limited || stateEvents.some((event) => this.#canChangeHistory(event))) {
      this.historyRevision++;
      this.timeline.markStale();
      this.late.markStale();
      this.unread.markStale();
    }
    this.membersTask.isStale ||= update.timeline?.limited === true;
    this.state.applyEvents(stateEvents);
    if (section === "leave") this.#applyDeparture(events);
    this.section = section;
    this.state.applyRedactions(events);
    this.historicState.applyRedactions(events);
    this.heroIds = update.summary?.["m.heroes"] ?? this.heroIds;
    this.timeline.addLiveEvents(events);
    this.late.addLiveEvents(events);
    this.unread.applySync(events, update.unread_notifications?.notification_count);
  }

  startMembersRequest() {
    this.membersTask.startIfStale(() => this.loadMembers());
  }

  async loadMembers() {
    const knownEvents = new Set(this.state.listEvents(MEMBER_TYPE));
    /** @type {{chunk: MatrixEvent[]}} */
    const { chunk } = await callApi("GET", encodePath`/rooms/${this.id}/members`);
    const concurrentEvents = this.state.listEvents(MEMBER_TYPE).filter((event) => !knownEvents.has(event));
    this.state.applyEvents([...chunk, ...concurrentEvents]);
  }

  /**
   * The state of a former room ends at the departure, but its timeline ends with the user's current member event.
   * @param {MatrixEvent[]} events
   */
  #applyDeparture(events) {
    this.state.applyEvents(events.filter((event) => event.type === MEMBER_TYPE && event.state_key === ownUserId));
    const isSynthetic = this.getOwnMemberEvent()?.unsigned?.["org.dunmore.weft.synthetic"] === true;
    this.isJoinCanceled = isSynthetic && (this.isJoinCanceled || this.section === "join");
  }

  /**
   * Returns whether a new state event can hide, reveal or relabel earlier events. A sync does not send those again.
   * @param {MatrixEvent} event
   */
  #canChangeHistory(event) {
    const previous = this.state.getEvent(event.type, event.state_key);
    if (previous?.event_id === event.event_id) return false;
    if (event.type !== MEMBER_TYPE) return event.type === SEAL_TYPE || event.type === POWER_TYPE;
    const memberships = [event.content, previous?.content, event.unsigned?.prev_content].map(
      (content) => content?.membership,
    );
    return memberships[0] === "leave" || memberships.includes("ban");
  }
}
