/** @import { PublicRoom } from "../model/directory.js" */
/** @import { TextKey } from "../text/translate.js" */
import { createRoom, listKnownUserIds, resolveUserId, startJoin } from "../model/actions.js";
import { openDirectRoom } from "../model/direct-rooms.js";
import { DirectorySearch } from "../model/directory.js";
import { createNameFilter } from "../model/folding.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Button, Field, Form } from "./controls.js";
import { showDialog } from "./dialog.js";
import { Fragment, h, useState } from "./preact.js";
import { renderJoinState } from "./room-list.js";

const MAX_SUGGESTIONS = 20;
const MAX_LISTED_SERVERS = 10;

export function CreateRoomForm() {
  return h(
    Form,
    { label: "create", action: ({ name, alias, space }) => createRoom(name, alias, Boolean(space)) },
    h(Field, { label: "roomName", name: "name", autocapitalize: "sentences", required: true }),
    h(Field, { label: "publicAddress", name: "alias" }),
    h("label", { class: "checkbox" }, h("input", { type: "checkbox", name: "space" }), getText("createAsSpace")),
  );
}

export function DirectMessageForm() {
  return h(
    Form,
    {
      label: "startChat",
      action: async ({ user, encrypted }) => openDirectRoom(await resolveUserId(user), Boolean(encrypted)),
    },
    h(UserField, { label: "person" }),
    h(EncryptionField, { hintId: "encryption-hint", isPreset: false }),
  );
}

/** @param {{userId: string, prefersEncryption: boolean}} props */
export function DirectMessageButton({ userId, prefersEncryption }) {
  /** @param {() => void} closeDialog */
  const renderContent = (closeDialog) =>
    h(
      Form,
      { label: "startChat", action: ({ encrypted }) => openDirectRoom(userId, Boolean(encrypted)).then(closeDialog) },
      h("h3", { id: "question" }, h("bdi", null, userId)),
      h(EncryptionField, { hintId: "dialog-encryption-hint", isPreset: prefersEncryption }),
    );
  return h(Button, { label: "messageDirectly", action: () => showDialog({ closeLabel: "cancel", renderContent }) });
}

/**
 * A checkbox named "encrypted".
 * @param {{hintId: string, isPreset: boolean}} props
 */
function EncryptionField({ hintId, isPreset }) {
  return [
    h(
      "label",
      { class: "checkbox" },
      h("input", { type: "checkbox", name: "encrypted", defaultChecked: isPreset, "aria-describedby": hintId }),
      getText("encryptChat"),
    ),
    h("p", { id: hintId, class: "detail" }, getText("encryptChatHint")),
  ];
}

/**
 * An input named "user" that suggests the members of the user's rooms.
 * @param {{label: TextKey}} props
 */
export function UserField({ label }) {
  const [suggestions, setSuggestions] = useState(/** @type {string[]} */ ([]));
  /** @param {{currentTarget: HTMLInputElement}} event */
  const handleInput = ({ currentTarget }) => {
    setSuggestions(listKnownUserIds().filter(createNameFilter(currentTarget.value)).slice(0, MAX_SUGGESTIONS));
  };
  const list = `${label}-suggestions`;
  return h(
    Fragment,
    null,
    h(Field, {
      label,
      name: "user",
      placeholder: "@name:server",
      dir: "ltr",
      required: true,
      list,
      onInput: handleInput,
    }),
    h(
      "datalist",
      { id: list },
      suggestions.map((value) => h("option", { value })),
    ),
  );
}

export function RoomFinder() {
  const [search, setSearch] = useState(/** @type {DirectorySearch | undefined} */ (undefined));
  /** @param {Record<string, string>} fields */
  const startSearch = ({ term }) => {
    const newSearch = new DirectorySearch();
    setSearch(newSearch);
    return newSearch.startSearch(term);
  };
  return h(
    "div",
    { class: "stack" },
    h(
      Form,
      { label: "join", action: ({ address }) => startJoin(address), keepsValues: true },
      h(Field, { label: "roomAddress", name: "address", placeholder: "#name:server", dir: "ltr", required: true }),
    ),
    h(
      Form,
      { label: "search", action: startSearch, keepsValues: true },
      h(Field, { label: "findRoom", name: "term", type: "search" }),
    ),
    search && renderSearch(search),
  );
}

/** @param {DirectorySearch} search */
function renderSearch(search) {
  const { roomsById, failedServerNames, remainingQueries, isRunning } = search;
  const failedCount = failedServerNames.length;
  const servers =
    failedServerNames.slice(0, MAX_LISTED_SERVERS).join(", ") + (failedCount > MAX_LISTED_SERVERS ? "…" : "");
  return [
    h("ul", { id: "directory", class: "rows" }, [...roomsById.values()].map(renderPublicRoom)),
    !isRunning && roomsById.size + failedCount === 0 && h("p", { class: "detail" }, getText("noRoomFound")),
    failedCount > 0 && h("p", { class: "note warning" }, getText("serversDidNotAnswer", { servers })),
    remainingQueries.length > 0 && h(Button, { label: "searchMore", action: () => search.continueSearch() }),
  ];
}

/** @param {PublicRoom} room */
function renderPublicRoom({ room_id: roomId, name, canonical_alias: alias, serverName, num_joined_members: count }) {
  const title = name ?? alias ?? roomId;
  const join = store.joins.entriesByAddress.get(roomId);
  const button =
    store.rooms.get(roomId)?.section === "join"
      ? h(Button, { label: "open", action: () => store.selectRoom(roomId) })
      : h(Button, { label: "join", action: () => startJoin(roomId, title, serverName) });
  return h(
    "li",
    { key: roomId },
    h(
      "div",
      null,
      h("bdi", null, title),
      h("p", { class: "detail" }, getText("directoryEntry", { server: serverName, count })),
    ),
    join ? renderJoinState(join) : button,
  );
}
