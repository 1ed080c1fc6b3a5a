/** @import { MatrixEvent } from "./api.js" */
/** @import { Outbox, OutgoingMessage } from "./outbox.js" */
/** @import { Room } from "./room.js" */
import { ApiError, callApi, encodePath } from "./api.js";
import { DeliveryTracker } from "./delivery.js";
import { getElement, showText, updateList } from "./dom.js";
import { toText } from "./format.js";
import { LateView } from "./late-view.js";
import { isMessage, renderMessage, renderNotice, renderOutgoingMessage } from "./message-view.js";
import { NetworkView } from "./network-view.js";
import { renderPeople } from "./people-view.js";
import { Timeline } from "./timeline.js";

/** The open room: its four panels and the requests that keep them current. */
export class RoomView {
  #outbox;
  #requestRender;
  #timeline;
  #delivery;
  #network;
  #late;
  #panel = "chat";
  #needsLateLabels = true;
  #readEventId = "";
  /** @type {Set<string>} */
  #runningTasks = new Set();

  /**
   * @param {Room} room
   * @param {Outbox} outbox
   * @param {() => void} requestRender
   */
  constructor(room, outbox, requestRender) {
    this.room = room;
    this.#outbox = outbox;
    this.#requestRender = requestRender;
    this.#timeline = new Timeline(room.id);
    this.#delivery = new DeliveryTracker(room.id);
    this.#network = new NetworkView(room.id);
    this.#late = new LateView(room.id);
    this.pollServer();
  }

  /**
   * @param {MatrixEvent[]} events
   * @param {boolean} hasGap
   */
  addEvents(events, hasGap) {
    if (hasGap || !this.#timeline.hasCapacityFor(events.length)) {
      this.#timeline = new Timeline(this.room.id);
      this.#startTask("history", () => this.#loadFirstPage());
    } else {
      this.#timeline.addLiveEvents(events);
    }
    this.#needsLateLabels ||= events.some((event) => event.sender !== this.room.ownUserId);
  }

  /**
   * Shows a confirmed message until the sync delivers its event.
   * @param {OutgoingMessage & {eventId: string}} message
   */
  addSavedMessage({ eventId, text, timestamp }) {
    if (!this.#timeline.hasLiveEvent(eventId)) {
      const event = {
        event_id: eventId,
        type: "m.room.message",
        sender: this.room.ownUserId,
        origin_server_ts: timestamp,
      };
      this.#timeline.addLiveEvents([{ ...event, content: { body: text } }]);
    }
  }

  /** @param {string} panel */
  async selectPanel(panel) {
    this.#panel = panel;
    this.#requestRender();
    if (panel === "late") await this.#late.loadFirstPage();
    this.#requestRender();
  }

  async loadMore() {
    await (this.#panel === "late" ? this.#late.loadNextPage() : this.#timeline.loadOlderEvents());
    this.#requestRender();
  }

  /** Starts the requests that are due. One that fails is repeated by a later call. */
  pollServer() {
    this.#startTask("history", () => this.#loadFirstPage());
    this.#startTask("status", async () => {
      const unreachableCount = this.#network.status.unreachable.length;
      await this.#network.pollStatus();
      if (this.#network.status.unreachable.length < unreachableCount) this.#delivery.resetInterval();
    });
    this.#startTask("holders", async () => {
      const eventId = this.#listOwnMessageIds().at(-1);
      if (eventId) await this.#delivery.pollHolders(eventId, this.#network.status.server_count);
    });
    this.#startTask("late", async () => {
      if (!this.#needsLateLabels) return;
      this.#needsLateLabels = false;
      await this.#late.loadLabels();
    });
    this.#startTask("receipt", async () => {
      const eventId = this.#timeline.findLastArrival()?.event_id;
      if (!eventId || eventId === this.#readEventId || this.#panel !== "chat") return;
      await callApi("POST", encodePath`/rooms/${this.room.id}/receipt/m.read.private/${eventId}`, {});
      this.#readEventId = eventId;
    });
  }

  renderRoom() {
    showText("room-name", this.room.getName());
    showText("room-topic", toText(this.room.getContent("m.room.topic").topic));
    for (const tab of getElement("tabs").children) {
      const panel = tab.getAttribute("data-panel");
      tab.setAttribute("aria-current", String(panel === this.#panel));
      getElement(`${panel}-panel`).hidden = panel !== this.#panel;
    }
    this.#network.renderStatus();
    if (this.#panel === "chat") this.#renderChat();
    if (this.#panel === "late") this.#late.renderList(this.room, this.#timeline);
    if (this.#panel === "people") renderPeople(this.room);
  }

  #renderChat() {
    const events = this.#timeline.listEvents();
    const ownMessageIds = this.#listOwnMessageIds();
    const holderCounts = this.#delivery.estimateHolders(ownMessageIds);
    const serverCount = this.#network.status.server_count;
    const items = events.flatMap((event) => {
      if (!isMessage(event)) return renderNotice(event);
      const holderCount = holderCounts.get(event.event_id);
      return renderMessage(this.room, event, {
        isRedacted: this.#timeline.isRedacted(event),
        receivedTimestamp: this.#late.receivedTimestamps.get(event.event_id),
        delivery: holderCount
          ? { holderCount, serverCount, isNewest: event.event_id === ownMessageIds.at(-1) }
          : undefined,
      });
    });
    const echoedIds = new Set(events.map((event) => event.unsigned?.transaction_id));
    const outgoingItems = this.#outbox.messages
      .filter(({ roomId, transactionId }) => roomId === this.room.id && !echoedIds.has(transactionId))
      .map((message) => renderOutgoingMessage(message, () => this.#outbox.removeMessage(message.transactionId)));
    getElement("load-older").hidden = !this.#timeline.hasOlderEvents();
    updateList("timeline", [...items, ...outgoingItems]);
  }

  async #loadFirstPage() {
    if (!this.#timeline.hasFirstPage()) await this.#timeline.loadOlderEvents();
  }

  #listOwnMessageIds() {
    return this.#timeline
      .listEvents()
      .filter((event) => isMessage(event) && event.sender === this.room.ownUserId)
      .map((event) => event.event_id);
  }

  /**
   * Runs `task` unless one of that name is running. The sync loop reports a lost connection, so API errors are dropped.
   * @param {string} name
   * @param {() => Promise<void>} task
   */
  async #startTask(name, task) {
    if (this.#runningTasks.has(name)) return;
    this.#runningTasks.add(name);
    try {
      await task();
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
    } finally {
      this.#runningTasks.delete(name);
      this.#requestRender();
    }
  }
}
