/** @import { SearchResult } from "../model/search.js" */
import { notifyChange } from "../model/changes.js";
import { Search } from "../model/search.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { formatTime, getText } from "../text/translate.js";
import { Button, Field, Form, UserName } from "./controls.js";
import { MessageBody } from "./message-body.js";
import { h } from "./preact.js";
import { DirectMessageButton } from "./room-forms.js";
import { getRoomTitle } from "./room-list.js";

export function SearchPanel() {
  return h(
    "div",
    { id: "search", class: "stack" },
    h(
      Form,
      { label: "search", action: startSearch, keepsValues: true },
      h(Field, { label: "searchWords", name: "term", type: "search", required: true }),
    ),
    store.search && renderSearch(store.search),
  );
}

/** @param {Record<string, string>} fields */
async function startSearch({ term }) {
  store.search = undefined;
  notifyChange();
  const search = new Search(term);
  await Promise.all([search.loadPeople(), search.loadPage()]);
  store.search = search;
}

/** @param {Search} search */
function renderSearch(search) {
  const { people, results } = search;
  return [
    h("ul", { class: "rows" }, people.map(renderPerson)),
    search.hasMorePeople && h("p", { class: "detail" }, getText("morePeopleMatch")),
    results.map((result) => !result.isStale && renderResult(search, result)),
    people.length + results.length === 0 && h("p", { class: "detail", role: "status" }, getText("noSearchResults")),
    store.hasEncryptedRoom() && h("p", { class: "note" }, getText("searchOmitsEncrypted")),
    search.nextToken && h(Button, { label: "searchMore", action: () => search.loadPage() }),
  ];
}

/** @param {Search["people"][0]} person */
function renderPerson({ user_id: userId, display_name: displayName = "" }) {
  return h(
    "li",
    { key: userId },
    h("div", null, h(UserName, { userId, displayName })),
    userId !== ownUserId && h(DirectMessageButton, { userId, prefersEncryption: false }),
  );
}

/**
 * @param {Search} search
 * @param {SearchResult} result
 */
function renderResult(search, result) {
  const room = store.rooms.get(result.roomId);
  return h(
    "section",
    { key: result.eventId },
    h("h3", null, h("bdi", null, room ? getRoomTitle(room) : getText("formerRoom"))),
    result.events.map((event) =>
      h(
        "div",
        {
          key: event.event_id,
          class: "message",
          "aria-current": result.hasContext && event.event_id === result.eventId,
        },
        h(
          "p",
          { class: "sender" },
          h(UserName, { userId: event.sender, displayName: room?.getDisplayName(event.sender) ?? "" }),
        ),
        h(MessageBody, {
          event: store.decryption.getPlainEvent(result.roomId, event),
          searchTerm: search.term,
          fileRequest: store.fileRequests.requestsByEventId.get(event.event_id),
        }),
        h("footer", { class: "detail" }, h("bdi", null, formatTime(event.origin_server_ts))),
      ),
    ),
    h(
      "div",
      { class: "actions" },
      !result.hasContext && h(Button, { label: "showContext", action: () => search.loadContext(result) }),
      room && h(Button, { label: "open", action: () => store.selectEvent(room, result.eventId) }),
    ),
  );
}
