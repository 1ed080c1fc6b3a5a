import { callApi, encodePath, requireApiError } from "./api.js";
import { notifyChange } from "./changes.js";
import { getServerName } from "./events.js";
import { ownUserId } from "./storage.js";

/** Each request may open a connection over a scarce link, so one step of a search asks only this many servers. */
const SERVERS_PER_STEP = 12;
/** A browser opens six connections to a server. The rest stay free for the sync and for sending. */
const CONCURRENT_REQUEST_COUNT = 3;

/**
 * @typedef {object} PublicRoom
 * @property {string} room_id
 * @property {string} serverName
 * @property {number} num_joined_members
 * @property {string} [name]
 * @property {string} [canonical_alias]
 */

/** One search of the room directories of this server and the others. */
export class DirectorySearch {
  /** @type {Map<string, PublicRoom>} */
  roomsById = new Map();
  /** @type {string[]} */
  failedServerNames = [];
  /** @type {{serverName: string, term: string, since?: string}[]} */
  remainingQueries = [];
  isRunning = true;
  /** @type {Set<string>} the servers whose last contact failed; only a new request shows that one is back */
  #unreachableNames = new Set();

  /** @param {string} text part of a room's name, topic or address, or of a server's name; empty for all rooms */
  async startSearch(text) {
    const term = text.trim().toLowerCase();
    /** @type {{servers: string[], unreachable: string[]}} */
    const { servers, unreachable } = await callApi("GET", "/_weft/client/v1/servers");
    this.#unreachableNames = new Set(unreachable);
    const serverNames = [getServerName(ownUserId), ...servers, ...unreachable];
    const queries = serverNames.map((serverName) => ({ serverName, term: serverName.startsWith(term) ? "" : term }));
    this.remainingQueries = queries.sort((a, b) => a.term.length - b.term.length);
    await this.continueSearch();
  }

  async continueSearch() {
    this.isRunning = true;
    /** @param {{serverName: string}} query */
    const getRank = ({ serverName }) => Number(this.#unreachableNames.has(serverName));
    this.remainingQueries.sort((a, b) => getRank(a) - getRank(b));
    const queries = this.remainingQueries.splice(0, SERVERS_PER_STEP).values();
    const runQueries = async () => {
      for (const query of queries) await this.#runQuery(query);
    };
    await Promise.all(Array.from({ length: CONCURRENT_REQUEST_COUNT }, runQueries));
    this.isRunning = false;
    notifyChange();
  }

  /** @param {DirectorySearch["remainingQueries"][0]} query */
  async #runQuery({ serverName, term, since }) {
    try {
      const body = { since, filter: { generic_search_term: term } };
      const page = await callApi("POST", encodePath`/publicRooms?server=${serverName}`, body);
      for (const room of page.chunk) {
        if (!this.roomsById.has(room.room_id)) this.roomsById.set(room.room_id, { ...room, serverName });
      }
      if (page.next_batch) this.remainingQueries.push({ serverName, term, since: page.next_batch });
    } catch (error) {
      requireApiError(error);
      this.failedServerNames.push(serverName);
    }
    notifyChange();
  }
}
