/** @import { DraftRelation } from "./draft-relation.js" */
/** @import { MatrixEvent } from "./events.js" */
import { callApi, encodePath } from "./api.js";
import { notifyChange } from "./changes.js";
import { EndedLogins } from "./ended-logins.js";
import { ENCRYPTED_CHAT_PROPERTY, getArrivalIndex, MEMBER_TYPE, POWER_TYPE, SEAL_TYPE, toText } from "./events.js";
import { LateMessages } from "./late.js";
import { ModerationHistory } from "./moderation.js";
import { RoomNetwork } from "./network.js";
import { Reactions } from "./reactions.js";
import { Readers } from "./readers.js";
import { RoomState } from "./room-state.js";
import { SeenMessages } from "./seen.js";
import { ownUserId, readValue, writeValue } from "./storage.js";
import { RelationTargets } from "./targets.js";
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
  /** @type {SeenMessages} */
  seen = new SeenMessages(this);
  /** @type {LateMessages} */
  late = new LateMessages(this);
  /** @type {RoomNetwork} */
  network = new RoomNetwork(this);
  /** @type {ModerationHistory} */
  moderation = new ModerationHistory(this);
  /** @type {RelationTargets} */
  targets = new RelationTargets(this);
  /** @type {Reactions} */
  reactions = new Reactions(this);
  /** @type {Readers} */
  readers = new Readers(this);
  /** @type {EndedLogins} */
  endedLogins = new EndedLogins(this);
  membersTask = new Task();
  /** Both counts are 0 until a sync has the room. */
  joinedCount = 0;
  invitedCount = 0;
  /** The unread messages for which the user's push rules ask for an alert. */
  notificationCount = 0;
  /** @type {string[]} the users after whom an unnamed room is named */
  heroIds = [];
  /** Increases whenever earlier events may have been hidden or revealed. */
  historyRevision = 0;
  /** Whether state resolution has dropped the user's join. */
  isJoinCanceled = false;
  /** @type {MatrixEvent | undefined} the user's member event when an invite replaced the listed room */
  memberBeforeInvite;
  /** Whether the room came from the cache or predates a restore of the server, and no sync has confirmed it yet. */
  isFromCache = false;
  /** @type {string | undefined} the last timeline event that a sync has delivered */
  lastSyncedEventId;
  /** The sync has delivered or skipped all events below this arrival index. */
  syncedEndIndex = 0;
  /** Whether the room may differ from its entry in the cache. */
  isDirty = false;
  #wasEncrypted;

  /**
   * @param {string} id
   * @param {Section} section
   */
  constructor(id, section) {
    this.id = id;
    this.section = section;
    this.#wasEncrypted = readValue("encrypted", id) === true;
    this.draftText = toText(readValue("draft", id));
    /** @type {DraftRelation | null} */
    this.draftRelation = readValue("draft", `${id} relation`);
  }

  /** A room stays encrypted for this user if a heal or a restore drops its encryption event. */
  isEncrypted() {
    return (
      this.#wasEncrypted ||
      this.state.isEncrypted() ||
      this.state.getContent("m.room.create")[ENCRYPTED_CHAT_PROPERTY] === true
    );
  }

  markEncrypted() {
    if (this.#wasEncrypted) return;
    this.#wasEncrypted = true;
    try {
      writeValue("encrypted", this.id, true);
    } catch {
      // The storage quota is exceeded, so no message can be queued. After a reload, the sync marks the room again.
    }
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

  /** Returns whether the user was joined when the page last knew the room, and no sync has listed it since. */
  isMissing() {
    return this.isFromCache && this.state.getMembership(ownUserId) === "join";
  }

  /**
   * Returns why the user is out of a room of the section "leave", or undefined after their own leave or the end of an
   * invite. A room with a cause stays listed until the user dismisses it.
   */
  getRemovalCause() {
    const { event_id: eventId, sender = ownUserId, content, unsigned } = this.getOwnMemberEvent() ?? {};
    const previousMembership = unsigned?.prev_content?.membership;
    if (content?.membership === "ban") return eventId === this.moderation.liftedBanId ? "unban" : "ban";
    if (this.isJoinCanceled) return "canceledJoin";
    if (this.isMissing() || !eventId) return "missing";
    if (sender === ownUserId || previousMembership === "invite") return undefined;
    return previousMembership === "ban" ? "unban" : "kick";
  }

  hasDraft() {
    return Boolean(this.draftText || this.draftRelation?.edit?.previousDraft);
  }

  /** Returns the draft, and the one that a running edit has replaced. */
  getUnsentText() {
    return [this.draftRelation?.edit?.previousDraft, this.draftText].filter(Boolean).join("\n");
  }

  /** @param {string} text */
  setDraft(text, relation = this.draftRelation) {
    this.draftText = text;
    this.draftRelation = relation;
    try {
      writeValue("draft", `${this.id} relation`, relation);
      writeValue("draft", this.id, text || null);
    } catch {
      // The storage quota is exceeded. The draft stays in memory, and sending it reports the error.
    }
    notifyChange();
  }

  /** @param {string} text a message that another tab has queued; that tab also updates the stored draft */
  dropSentDraft(text) {
    if (text !== this.draftText) return;
    this.draftText = this.draftRelation?.edit?.previousDraft ?? "";
    this.draftRelation = null;
  }

  /**
   * @param {Section} section
   * @param {Record<string, any>} update the room's part of a sync response
   */
  applySync(section, update) {
    const previousMember = this.memberBeforeInvite ?? this.getOwnMemberEvent();
    const isFirstUpdate = this.isFromCache;
    if (isFirstUpdate) {
      this.historicState = this.state;
      this.state = new RoomState();
      this.unread = new UnreadTracker(this);
      this.network = Object.assign(new RoomNetwork(this), { cachedHolders: this.network.createSnapshot() });
      this.moderation = new ModerationHistory(this);
      this.endedLogins.markStale();
      this.isFromCache = false;
    }
    this.isDirty = true;
    /** @type {MatrixEvent[]} */
    const stateEvents = (update.invite_state ?? update.state_after)?.events ?? [];
    /** @type {MatrixEvent[]} */
    const events = update.timeline?.events ?? [];
    const followsGap = isFirstUpdate || update.timeline?.limited === true;
    if (followsGap || stateEvents.some((event) => this.#canChangeHistory(event))) {
      this.historyRevision++;
      this.timeline.markStale();
      this.targets.markStale();
      this.reactions.markStale();
      this.late.markStale();
      this.unread.markStale();
    }
    const lastEventId = events.at(-1)?.event_id;
    const windowEndIndex = update.timeline?.["org.dunmore.weft.end_position"];
    // A late redaction precedes the last event of the history, and a restored server reuses arrival indexes.
    const isUnchanged = lastEventId && lastEventId === this.lastSyncedEventId && windowEndIndex === this.syncedEndIndex;
    if (followsGap && !isUnchanged) {
      this.timeline.markGap();
      this.late.markGap();
    }
    this.lastSyncedEventId = lastEventId ?? this.lastSyncedEventId;
    this.syncedEndIndex =
      windowEndIndex ?? Math.max(this.syncedEndIndex, ...events.map((event) => getArrivalIndex(event) + 1));
    this.membersTask.isStale ||= followsGap;
    this.state.applyEvents(stateEvents);
    if (this.state.isEncrypted()) this.markEncrypted();
    if (section === "leave") this.#applyDeparture(events, previousMember, isFirstUpdate);
    if (section !== "invite") this.memberBeforeInvite = undefined;
    this.section = section;
    this.state.applyRedactions(events);
    this.historicState.applyRedactions(events);
    this.heroIds = update.summary?.["m.heroes"] ?? this.heroIds;
    this.joinedCount = update.summary?.["m.joined_member_count"] ?? this.joinedCount;
    this.invitedCount = update.summary?.["m.invited_member_count"] ?? this.invitedCount;
    this.timeline.addLiveEvents(events);
    this.targets.addLiveEvents(events);
    this.reactions.addLiveEvents(events, followsGap);
    this.late.addLiveEvents(events);
    const counts = update.unread_notifications;
    this.notificationCount = counts?.notification_count ?? this.notificationCount;
    this.unread.applySync(events, counts && counts.notification_count + (counts["org.dunmore.weft.notice_count"] ?? 0));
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
   * @param {MatrixEvent | undefined} previous the user's member event before this update
   * @param {boolean} isPreviousCached whether a restore of the server may have reused the arrival index of `previous`
   */
  #applyDeparture(events, previous, isPreviousCached) {
    const ownEvents = events.filter((event) => event.type === MEMBER_TYPE && event.state_key === ownUserId);
    const departure = this.getOwnMemberEvent();
    this.state.applyEvents(ownEvents);
    const member = this.getOwnMemberEvent();
    if (!member || !previous || member.event_id === previous.event_id) return;
    const endsInvite = member.sender !== ownUserId && member.unsigned?.prev_content?.membership === "invite";
    const isWithdrawal = endsInvite && member.content.membership === "leave";
    if (previous.content.membership !== "join") {
      if (isWithdrawal && ["leave", "ban"].includes(previous.content.membership)) {
        const isLaterDeparture =
          departure?.unsigned?.prev_content?.membership === "join" &&
          getArrivalIndex(departure) > getArrivalIndex(previous);
        this.#restoreDeparture(isLaterDeparture ? departure : previous);
      } else {
        this.isJoinCanceled &&= getArrivalIndex(member) < 0;
      }
      return;
    }
    /**
     * A synthetic event has no arrival index, and follows nothing.
     * @param {MatrixEvent} event
     */
    const followsJoin = (event) =>
      getArrivalIndex(event) >= 0 &&
      (getArrivalIndex(event) > getArrivalIndex(previous) ||
        (isPreviousCached && event.origin_server_ts > previous.origin_server_ts));
    const removal = [departure, ...ownEvents].findLast(
      (event) =>
        event?.content.membership !== "join" &&
        event?.unsigned?.prev_content?.membership === "join" &&
        followsJoin(event),
    );
    if (isWithdrawal && !removal && previous === this.memberBeforeInvite) {
      // The page missed the end of the join. The room counts as missing until an initial sync names the cause.
      this.state.applyEvents([previous]);
      this.isFromCache = true;
      return;
    }
    // The withdrawal of an invite cancels the join only if nothing has ended that join before.
    this.isJoinCanceled = !followsJoin(member) || (endsInvite && !removal);
    if (isWithdrawal && removal) this.#restoreDeparture(removal);
  }

  /**
   * Replaces the withdrawal of an invite with the earlier `departure`. If that is a ban, the invite shows it is lifted.
   * @param {MatrixEvent} departure
   */
  #restoreDeparture(departure) {
    this.state.applyEvents([departure]);
    if (departure.content.membership === "ban") this.moderation.liftedBanId = departure.event_id;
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
