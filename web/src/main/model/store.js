/** @import { MatrixEvent } from "./events.js" */
/** @import { Recording } from "./recording.js" */
/** @import { Section } from "./room.js" */
/** @import { Search } from "./search.js" */

import { updateIgnoredIds } from "./abuse.js";
import { sleepMillis } from "./api.js";
import { deleteRoom, loadRooms, saveRoom } from "./cache.js";
import { notifyChange } from "./changes.js";
import { Decryption } from "./decryption.js";
import { DirectChats } from "./direct-chats.js";
import { FileRequests } from "./file-requests.js";
import { Joins } from "./joins.js";
import { KeyExchange, MAX_LISTED_DEVICE_COUNT } from "./key-exchange.js";
import { hasKeyStore } from "./key-store.js";
import { Knocks } from "./knocks.js";
import { Outbox } from "./outbox.js";
import { getTargetId, isEdit } from "./relations.js";
import { Room } from "./room.js";
import { RoomBadges } from "./room-badges.js";
import { session } from "./storage.js";
import { SyncLoop } from "./sync.js";
import { Upgrades } from "./upgrades.js";
import { Uploads } from "./upload-queue.js";
import { UrgentMessages } from "./urgent.js";

/** Delayed requests start, and durations on the screen advance, at this interval. */
const TICK_INTERVAL_MILLIS = 500;
const SAVE_INTERVAL_MILLIS = 5000;

/** All state of the page. Views render from it, and after each change it starts the requests that the state calls for. */
class Store {
  rooms = new Map(loadRooms().map((room) => [room.id, room]));
  keyExchange = new KeyExchange();
  decryption = new Decryption(() => this.#needsKeys());
  outbox = new Outbox(this.rooms, this.keyExchange);
  uploads = new Uploads(this.rooms, this.outbox);
  urgent = new UrgentMessages(this.outbox);
  knocks = new Knocks();
  joins = new Joins(this.rooms);
  directChats = new DirectChats(this.rooms, this.joins);
  badges = new RoomBadges();
  fileRequests = new FileRequests();
  /** @type {Recording | undefined} */
  recording;
  upgrades = new Upgrades(this.rooms);
  sync = new SyncLoop();
  hasSynced = false;
  /** The selected tab of the open room. */
  panel = "chat";
  /** @type {Search | undefined} the latest search of messages and people */
  search;
  /** The message of the open room to which the user has jumped from a search result or a quotation. */
  markedEventId = "";
  #selectedRoomId = location.hash.slice(1);
  #lastReloadedRoomId = "";

  startUpdates() {
    addEventListener("hashchange", () => {
      if (location.hash.slice(1) !== this.#selectedRoomId) this.selectRoom(location.hash.slice(1));
    });
    addEventListener("beforeunload", (event) => {
      if (this.recording?.status === "recording" || this.fileRequests.hasRunningRequest()) event.preventDefault();
    });
    addEventListener("storage", ({ key, oldValue, newValue }) => {
      if (!key?.startsWith("weft.outbox.") || oldValue || !newValue) return;
      const { roomId, text } = JSON.parse(newValue);
      this.rooms.get(roomId)?.dropSentDraft(text);
    });
    addEventListener("pagehide", () => this.#saveRooms());
    document.addEventListener("visibilitychange", () => (document.hidden ? this.#saveRooms() : notifyChange()));
    setInterval(notifyChange, TICK_INTERVAL_MILLIS);
    setInterval(() => this.#saveRooms(), SAVE_INTERVAL_MILLIS);
    this.uploads.resumeUploads();
    // Unsent messages outlast a login, and must be visible even if the sync no longer lists their room.
    for (const { roomId } of [...this.outbox.messages, ...this.uploads.items]) {
      if (!this.rooms.has(roomId))
        this.rooms.set(roomId, Object.assign(new Room(roomId, "join"), { isFromCache: true }));
    }
    this.sync.runLoop(
      (response) => this.#applySync(response),
      () => this.#handleRollback(),
    );
  }

  /** Returns once the rooms are known, or throws the error of the initial sync. */
  async waitForSync() {
    while (!this.hasSynced) {
      if (this.sync.failure) throw this.sync.failure;
      await sleepMillis(TICK_INTERVAL_MILLIS);
    }
  }

  hasEncryptedRoom() {
    return [...this.rooms.values()].some((room) => room.isEncrypted());
  }

  getOpenRoom() {
    const room = this.rooms.get(this.#selectedRoomId);
    return room?.section === "invite" ? undefined : room;
  }

  /** @param {string} roomId empty to select no room */
  selectRoom(roomId) {
    const previousRoom = this.getOpenRoom();
    if (previousRoom && previousRoom.id !== roomId) {
      previousRoom.unread.resetDivider();
      previousRoom.seen.saveProgress();
      previousRoom.network.status = undefined;
    }
    this.markedEventId = "";
    location.hash = this.#selectedRoomId = roomId;
    this.selectPanel("chat");
  }

  /**
   * @param {Room} room
   * @param {string} eventId
   */
  selectEvent(room, eventId) {
    this.selectRoom(room.id);
    this.markedEventId = eventId;
    room.timeline.jumpToEvent(eventId);
  }

  discardRecording() {
    void this.recording?.releaseMicrophone();
    this.recording = undefined;
    notifyChange();
  }

  /** @param {string} panel */
  selectPanel(panel) {
    const late = this.getOpenRoom()?.late;
    if (panel !== "late" && late?.pageTokens.length) late.selectPage([]);
    this.panel = panel;
    notifyChange();
  }

  /** @param {string} roomId */
  removeRoom(roomId) {
    this.rooms.delete(roomId);
    this.joins.discardAcceptance(roomId);
    deleteRoom(roomId);
    notifyChange();
  }

  /**
   * Call it after each render, when the viewport is known.
   * @param {boolean} isRoomCovered whether a dialog hides the open room
   */
  startRequests(isRoomCovered) {
    this.joins.removeFinishedEntries();
    const successor = this.upgrades.followOpenRoom(this.getOpenRoom());
    if (successor) this.selectRoom(successor.id);
    this.outbox.redirectRefusedMessages((room) => this.upgrades.findSuccessor(room));
    this.joins.resumeAcceptedInvites();
    this.directChats.acceptCrossedInvites();
    if (this.sync.failure) this.uploads.restartOrderTimeouts();
    if (this.#needsKeys()) this.keyExchange.startRequests();
    this.decryption.startRequests();
    this.outbox.startRequests((message) => this.uploads.isDelaying(message));
    if (this.hasSynced) this.urgent.startRequests();
    this.knocks.startRequest(this.rooms);
    this.search?.startRequest();
    for (const room of this.rooms.values()) {
      if (this.hasSynced && room.section === "join" && this.upgrades.findSuccessor(room)) room.unread.trackEdits();
      room.unread.sendPendingReceipt();
      room.seen.sendPendingReports();
    }
    const room = this.getOpenRoom();
    this.#discardUncheckedTexts();
    if (!document.hidden && this.hasSynced && !this.sync.failure) this.badges.startRequest(room?.id);
    if (this.hasSynced && !this.sync.failure && !this.sync.isCatchingUp) this.#startCacheRequest();
    if (!room || document.hidden) return;
    room.isDirty = true;
    if (room.isFromCache || this.sync.failure?.status === 0) return;
    if (this.panel === "chat" || room.section !== "join") room.timeline.startRequests();
    const shownEvents = this.panel === "late" ? (room.late.page?.events ?? []) : room.timeline.events;
    room.targets.startRequest([...shownEvents.map(getTargetId), room.draftRelation?.eventId ?? ""]);
    if (room.timeline.isCurrent()) room.reactions.startRequest();
    if (room.section !== "join") return room.moderation.startBanRequest();
    room.network.startRequests();
    if (!isRoomCovered && ["chat", "late"].includes(this.panel)) {
      const { visibleIds, contentBounds } = this.panel === "late" ? room.late : room.timeline;
      // The row of an edit has no text while its original is loading.
      const events = this.#listVisibleEvents(room, shownEvents, visibleIds).filter(
        (event) => !isEdit(event) || !getTargetId(event) || room.targets.findTarget(getTargetId(event)) !== undefined,
      );
      room.unread.recordViewport(events, room.seen.recordViewport(events, contentBounds), this.panel === "chat");
    }
    if (this.panel === "chat") {
      room.late.startLabelRequest();
      const events = this.#listVisibleEvents(room, shownEvents, room.timeline.visibleIds);
      if (room.timeline.isCurrent()) room.endedLogins.startRequest(events);
      const needsNames = events.some((event) => room.endedLogins.listUsers(event).length > 0);
      room.readers.startRequest(needsNames ? MAX_LISTED_DEVICE_COUNT + 1 : 1);
      room.moderation.startTargetRequest();
      room.moderation.startLineageRequest();
    }
    // The addressees of a message that is written without a connection are the members that the page knows.
    if (this.panel === "people" || room.isEncrypted()) room.startMembersRequest();
    // The list is also loaded in advance, once the room is idle, so that it can be read without a connection.
    const isIdle = room.timeline.isCurrent() && room.network.status?.pending_event_count === 0;
    if (this.panel === "late" || isIdle) room.late.startListRequest(this.panel === "late");
  }

  /**
   * Returns the decrypted form of those `events` that are on the screen.
   * @param {Room} room
   * @param {MatrixEvent[]} events
   * @param {string[]} visibleIds
   */
  #listVisibleEvents(room, events, visibleIds) {
    return events
      .filter((event) => visibleIds.includes(event.event_id))
      .map((event) => this.decryption.getPlainEvent(room.id, event));
  }

  /** Deletes the texts whose redactions the sync may have skipped. The open room keeps them until they are loaded again. */
  #discardUncheckedTexts() {
    for (const room of this.rooms.values()) {
      if (room === this.getOpenRoom()) continue;
      if (room.timeline.mayMissRedactions) room.timeline.discardWindow();
      if (room.late.mayMissRedactions) room.late.discardPage();
    }
  }

  /** Loads the discarded and the unchecked texts again, one list at a time. Rooms take turns, because gaps can recur. */
  #startCacheRequest() {
    const rooms = [...this.rooms.values()].filter((room) => !room.isFromCache && room.section !== "invite");
    /** @param {Room} room */
    const isLoading = ({ timeline, late }) => timeline.loadTask.isRunning || late.listTask.isRunning;
    if (rooms.some(isLoading)) return;
    const startIndex = rooms.findIndex((room) => room.id === this.#lastReloadedRoomId) + 1;
    for (const room of [...rooms.slice(startIndex), ...rooms.slice(0, startIndex)]) {
      const { timeline, late } = room;
      if (timeline.needsReload() && timeline.loadTask.error?.isTemporary() !== false) timeline.startReload();
      else if (late.needsReload() && room.section === "join") late.startListRequest(false);
      if (isLoading(room)) {
        this.#lastReloadedRoomId = room.id;
        return;
      }
    }
  }

  /** An invite counts, because its sender's messages wait for this device's keys. */
  #needsKeys() {
    return (
      hasKeyStore() ||
      session?.createsKeys === true ||
      [...this.rooms.values()].some((room) => room.section !== "leave" && room.isEncrypted())
    );
  }

  /** A restored server reuses arrival indexes and may lack rooms, so each room counts as cached until a sync confirms it. */
  #handleRollback() {
    for (const room of this.rooms.values()) room.isFromCache = true;
    this.hasSynced = false;
    this.urgent.markStale();
    this.knocks.ownByRoomId.clear();
  }

  /** @param {Record<string, any>} response */
  #applySync(response) {
    this.keyExchange.saveSync(response, !this.hasSynced);
    if (response.device_lists?.changed?.length > 0) {
      this.outbox.retryKeylessMessages();
      for (const room of this.rooms.values()) room.endedLogins.markStale(response.device_lists.changed);
    }
    updateIgnoredIds(response.account_data?.events ?? []);
    this.knocks.applySync(response.rooms ?? {});
    const unconfirmedCount = this.#listUnconfirmedRooms().length;
    for (const section of /** @type {Section[]} */ (["leave", "invite", "join"])) {
      for (const [roomId, update] of Object.entries(response.rooms?.[section] ?? {})) {
        this.#applyRoomUpdate(roomId, section, update);
      }
    }
    // A large initial sync takes several responses. It has ended when one confirms no further room.
    const unconfirmedRooms = this.#listUnconfirmedRooms();
    if (this.hasSynced && unconfirmedRooms.length === unconfirmedCount) {
      for (const room of unconfirmedRooms) {
        if (room.isJoinCanceled || room.isMissing() || room.hasDraft() || this.#hasUnsentMessages(room))
          room.section = "leave";
        else this.removeRoom(room.id);
      }
    }
    this.hasSynced = true;
    this.#discardUncheckedTexts();
  }

  /**
   * @param {string} roomId
   * @param {Section} section
   * @param {Record<string, any>} update
   */
  #applyRoomUpdate(roomId, section, update) {
    const knownRoom = this.rooms.get(roomId);
    // A new join or invite comes with the full state, which replaces the known one.
    const room =
      knownRoom && (knownRoom.section === section || section === "leave") ? knownRoom : new Room(roomId, section);
    if (section === "invite" && knownRoom && knownRoom !== room) {
      // If the invite is withdrawn, the room returns with its notice and its draft.
      room.memberBeforeInvite = knownRoom.getOwnMemberEvent();
      room.isJoinCanceled = knownRoom.isJoinCanceled;
    }
    const { historyRevision } = room;
    room.applySync(section, update);
    if (room.historyRevision !== historyRevision) this.search?.markRoomStale(roomId);
    this.urgent.applySync(roomId, update);
    for (const { redacts } of update.timeline?.events ?? []) this.fileRequests.removeRequest(redacts);
    this.outbox.removeRedactedMessages(update.timeline?.events ?? []);
    this.search?.applyTimeline(roomId, update.timeline?.events ?? []);
    this.rooms.set(roomId, room);
    // The end of an invite that the page has missed comes without the room's state.
    const isUnknown = !knownRoom && !room.state.getEvent("m.room.create", "");
    if (section === "leave" && (isUnknown || !room.getRemovalCause()) && !this.#hasUnsentMessages(room))
      this.removeRoom(roomId);
  }

  /** @param {Room} room */
  #hasUnsentMessages(room) {
    return (
      this.uploads.listUploads(room.id).length > 0 || this.outbox.listMessages(room).some(({ eventId }) => !eventId)
    );
  }

  #listUnconfirmedRooms() {
    return [...this.rooms.values()].filter((room) => room.isFromCache);
  }

  #saveRooms() {
    for (const room of this.rooms.values()) {
      if (room.isDirty) saveRoom(room);
      room.isDirty = false;
    }
  }
}

export const store = new Store();
