// One server's copy of a room, as its export shows it, and the tips, state and order that follow from it.
import { compareEvents } from "./identifiers.js";
import { CurrentModeration } from "./moderation.js";
import { sortTopologically } from "./topological-sort.js";

/** @typedef {import("./room.js").RoomEvent} RoomEvent */

export class Replica {
  /** @type {RoomEvent[] | undefined} */
  #historyOrder;

  /**
   * @param {import("./room.js").Room} room With all its exports loaded.
   * @param {number} server @param {RoomEvent[]} events
   * @param {import("./moderation.js").PossibleModeration} possibleModeration
   */
  constructor(room, server, events, possibleModeration) {
    this.room = room;
    this.server = server;
    this.eventCount = events.length;
    /** 1 for each event index that the server holds. */
    this.held = new Uint8Array(room.events.length);
    const cited = new Uint8Array(room.events.length);
    for (const { index } of events) {
      this.held[index] = 1;
      for (const citedIndex of room.getCitations(index)) cited[citedIndex] = 1;
    }
    this.tips = events.filter((event) => cited[event.index] === 0);
    const { stateGraph } = room;
    this.frontier = stateGraph.getFrontierBefore(stateGraph.mergeFrontiers(this.tips.map((tip) => tip.frontierAfter)));
    this.stateEvents = stateGraph.table.listEvents(stateGraph.getState(this.frontier));
    /** In the register version: the winner of each entry of the levels. */
    this.entryWinners = stateGraph.registers?.listEntryWinners(stateGraph.getState(this.frontier)) ?? [];
    /** @type {CurrentModeration} */
    this.moderation = new CurrentModeration(this, possibleModeration);
  }

  /** The held events, always taking the ready event with the least timestamp and ID. */
  getHistoryOrder() {
    const { room } = this;
    this.#historyOrder ??= sortTopologically(room.events, (index) => room.getCitations(index), compareEvents).filter(
      (event) => this.held[event.index] === 1,
    );
    return this.#historyOrder;
  }
}
