import { callApi, encodePath } from "./api.js";
import { createElement, getElement, showText, updateList } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

/**
 * @typedef {object} RoomStatus
 * @property {number} server_ts
 * @property {number} server_count
 * @property {number} event_count
 * @property {number} pending_event_count
 * @property {{server: string, since_ts: number}[]} unreachable
 */

/** Shows which of a room's servers are unreachable, and the progress of a catch-up. */
export class NetworkView {
  /** @type {RoomStatus} */
  status = { server_ts: 0, server_count: 0, event_count: 0, pending_event_count: 0, unreachable: [] };
  #eventCountBeforeCatchUp = 0;

  /** @param {string} roomId */
  constructor(roomId) {
    this.roomId = roomId;
  }

  async pollStatus() {
    this.status = await callApi("GET", encodePath`/_weft/client/v1/rooms/${this.roomId}/status`);
    if (this.status.pending_event_count === 0 || this.#eventCountBeforeCatchUp === 0) {
      this.#eventCountBeforeCatchUp = this.status.event_count;
    }
  }

  renderStatus() {
    const { server_ts: now, server_count: serverCount, unreachable } = this.status;
    const servers = formatCount(serverCount, "server");
    const summary = unreachable.length > 0 ? `${unreachable.length} of ${servers} unreachable` : "";
    const earliest = Math.min(...unreachable.map((entry) => entry.since_ts));
    showText(
      "unreachable-summary",
      summary && `${summary}${unreachable.length > 1 ? ", the first" : ""} since ${formatTime(earliest)}`,
    );
    showText(
      "network-heading",
      summary || (serverCount > 0 ? `This room has ${servers}. None is known to be unreachable.` : ""),
    );
    updateList(
      "unreachable-list",
      unreachable.map(({ server, since_ts: since }) =>
        createElement(
          "li",
          { "data-key": server },
          createElement("span", {}, server),
          createElement("span", { class: "detail" }, `since ${formatTime(since)} (${formatDuration(now - since)})`),
        ),
      ),
    );
    this.#renderCatchUp();
  }

  #renderCatchUp() {
    const receivedCount = this.status.event_count - this.#eventCountBeforeCatchUp;
    const totalCount = receivedCount + this.status.pending_event_count;
    getElement("catch-up").hidden = this.status.pending_event_count === 0;
    showText(
      "catch-up-text",
      `Catching up: ${receivedCount.toLocaleString("en")} of ${formatCount(totalCount, "event")}`,
    );
    getElement("catch-up-progress").setAttribute("value", String(receivedCount / Math.max(1, totalCount)));
  }
}
