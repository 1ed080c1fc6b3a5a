/** @import { Room, SealKind } from "./room.js" */
import { callApi, encodePath } from "./api.js";
import { createButton, createElement, getElement, isolateText, showText, updateList } from "./dom.js";
import { renderUser } from "./message-view.js";
import { getServerName, SEAL_TYPE } from "./room.js";

const MAX_ROWS = 100;
/** @type {Record<SealKind, string>} */
const SEAL_LABELS = { none: "", automatic: "evading messages hidden", manual: "sealed" };

/**
 * Lists a room's people and servers, with the actions that the user's power permits.
 * @param {Room} room
 */
export function renderPeople(room) {
  const searchText = /** @type {HTMLInputElement} */ (getElement("people-search")).value.toLowerCase();
  const memberships = new Map(room.listMembers().map(({ userId, membership }) => [userId, membership]));
  const serverNames = new Set([...memberships.keys()].map(getServerName));
  // The target of a seal stays listed after it has left, so that the seal can be lifted.
  for (const key of room.listSeals()) {
    const target = key.slice(key.indexOf(":") + 1);
    if (key.startsWith("server:")) serverNames.add(target);
    else if (!memberships.has(target)) memberships.set(target, "leave");
  }
  const userIds = [...memberships.keys()].filter((userId) =>
    `${userId} ${room.getDisplayName(userId)}`.toLowerCase().includes(searchText),
  );
  const matchingServers = [...serverNames].filter((name) => name.includes(searchText));

  showText("room-address", `Room address: ${room.getAlias() || room.id}`);
  showText("people-heading", formatHeading("People", userIds.length));
  showText("servers-heading", formatHeading("Servers", matchingServers.length));
  updateList(
    "people-list",
    userIds
      .sort()
      .slice(0, MAX_ROWS)
      .map((userId) => renderPerson(room, userId, memberships.get(userId) ?? "")),
  );
  updateList(
    "server-list",
    matchingServers
      .sort()
      .slice(0, MAX_ROWS)
      .map((name) => renderServer(room, name)),
  );
}

/**
 * @param {string} title
 * @param {number} count
 */
function formatHeading(title, count) {
  return `${title} (${count > MAX_ROWS ? `first ${MAX_ROWS} of ` : ""}${count})`;
}

/**
 * @param {Room} room
 * @param {string} userId
 * @param {string} membership
 */
function renderPerson(room, userId, membership) {
  const isBanned = membership === "ban";
  const canModerate =
    room.hasPower(room.ownUserId, "ban") && room.getPowerLevel(room.ownUserId) > room.getPowerLevel(userId);
  const labels = [
    room.hasPower(userId, "ban") && "moderator",
    membership === "invite" && "invited",
    isBanned && "banned",
    SEAL_LABELS[room.getSealKind(`user:${userId}`)],
  ];
  return createElement(
    "li",
    { "data-key": userId },
    createElement(
      "div",
      {},
      ...renderUser(room, userId),
      createElement("p", { class: "detail" }, labels.filter(Boolean).join(", ")),
    ),
    canModerate && createButton(isBanned ? "Unban" : "Ban", () => setBanned(room, userId, !isBanned)),
    ...(canModerate ? createSealButtons(room, "user", userId) : []),
  );
}

/**
 * @param {Room} room
 * @param {string} name
 */
function renderServer(room, name) {
  const label = SEAL_LABELS[room.getSealKind(`server:${name}`)];
  const canModerate = room.hasPower(room.ownUserId, "ban") && name !== getServerName(room.ownUserId);
  return createElement(
    "li",
    { "data-key": name },
    createElement("div", {}, isolateText(name), label !== "" && createElement("p", { class: "detail" }, label)),
    ...(canModerate ? createSealButtons(room, "server", name) : []),
  );
}

/**
 * @param {Room} room
 * @param {string} userId
 * @param {boolean} isBanned
 */
async function setBanned(room, userId, isBanned) {
  if (
    !isBanned ||
    confirm(
      `Ban ${userId}? What they write before the ban reaches their server is still delivered, unless you also seal them.`,
    )
  ) {
    await callApi("POST", encodePath`/rooms/${room.id}/${isBanned ? "ban" : "unban"}`, { user_id: userId });
  }
}

/**
 * @param {Room} room
 * @param {"user" | "server"} kind
 * @param {string} target
 */
function createSealButtons(room, kind, target) {
  const stateKey = `${kind}:${target}`;
  const path = encodePath`/rooms/${room.id}/state/${SEAL_TYPE}/${stateKey}`;
  const sealKind = room.getSealKind(stateKey);
  const question = `Seal ${target}? Every message from this ${kind} that has not arrived here yet will be hidden, until you unseal.`;
  return [
    sealKind !== "manual" &&
      createButton("Seal", async () => {
        if (confirm(question)) await callApi("PUT", path, { sealed: true });
      }),
    sealKind !== "none" && createButton("Unseal", () => callApi("PUT", path, {})),
  ];
}
