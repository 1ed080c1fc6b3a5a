/** @import { Room } from "./room.js" */
import { callApi, encodePath } from "./api.js";
import { addClickAction, addSubmitAction, createButton, createElement, isolateText, updateList } from "./dom.js";
import { formatCount } from "./format.js";
import { MEMBER_TYPE } from "./room.js";

/** Returns the ID of the room that the page's URL selects, or an empty string. */
export function getSelectedRoomId() {
  return location.hash.slice(1);
}

/** @param {string} roomId empty to select no room */
export function selectRoom(roomId) {
  location.hash = roomId;
}

/** @param {Iterable<Room>} rooms */
export function renderRoomList(rooms) {
  const sortedRooms = [...rooms]
    .map((room) => ({ room, name: room.getName() }))
    .sort((a, b) => Number(b.room.isInvite) - Number(a.room.isInvite) || a.name.localeCompare(b.name));
  updateList(
    "room-list",
    sortedRooms.map(({ room, name }) => (room.isInvite ? renderInvite(room, name) : renderJoinedRoom(room, name))),
  );
}

export function addRoomListActions() {
  addSubmitAction("join-room", ({ address }) => joinRoom(address.trim(), ""));
  addSubmitAction("create-room", async ({ name, alias }) => {
    const publicOptions = alias ? { visibility: "public", room_alias_name: alias.trim() } : {};
    selectRoom((await callApi("POST", "/createRoom", { name, ...publicOptions })).room_id);
  });
  addSubmitAction("list-rooms", async ({ server }) => {
    await showDirectory(server.trim(), "");
    return false;
  });
}

/** @param {string} roomId */
export function leaveRoom(roomId) {
  return callApi("POST", encodePath`/rooms/${roomId}/leave`, {});
}

/**
 * @param {string} address a room ID or an alias
 * @param {string} serverName may be empty
 */
async function joinRoom(address, serverName) {
  selectRoom((await callApi("POST", encodePath`/join/${address}?via=${serverName}`, {})).room_id);
}

/**
 * @param {string} serverName empty for this server
 * @param {string} pageToken
 */
async function showDirectory(serverName, pageToken) {
  /** @type {{chunk: {room_id: string, name?: string, num_joined_members: number}[], next_batch?: string}} */
  const { chunk, next_batch: nextToken } = await callApi(
    "GET",
    encodePath`/publicRooms?server=${serverName}&since=${pageToken}`,
  );
  const items = chunk.map((entry, index) =>
    createElement(
      "li",
      { "data-key": `${serverName} ${index} ${entry.room_id}` },
      createElement(
        "div",
        {},
        isolateText(entry.name ?? entry.room_id),
        createElement("p", { class: "detail" }, formatCount(entry.num_joined_members, "member")),
      ),
      createButton("Join", () => joinRoom(entry.room_id, serverName)),
    ),
  );
  const end = nextToken ? createButton("Next page", () => showDirectory(serverName, nextToken)) : "No more rooms.";
  updateList("directory", [
    ...items,
    createElement("li", { class: "detail", "data-key": `${serverName} ${nextToken}` }, end),
  ]);
}

/**
 * @param {Room} room
 * @param {string} name
 */
function renderJoinedRoom(room, name) {
  const button = createElement(
    "button",
    { type: "button", class: "room", "aria-current": String(room.id === getSelectedRoomId()) },
    isolateText(name),
    room.unreadCount > 0 && createElement("span", { class: "count" }, String(room.unreadCount)),
  );
  addClickAction(button, () => selectRoom(room.id));
  return createElement("li", { "data-key": room.id }, button);
}

/**
 * @param {Room} room
 * @param {string} name
 */
function renderInvite(room, name) {
  const inviter = room.getEvent(MEMBER_TYPE, room.ownUserId)?.sender ?? "";
  return createElement(
    "li",
    { class: "invite", "data-key": room.id },
    createElement(
      "div",
      {},
      isolateText(name),
      createElement("p", { class: "detail" }, "Invite from ", isolateText(inviter)),
    ),
    createButton("Accept", () => joinRoom(room.id, "")),
    createButton("Decline", () => leaveRoom(room.id)),
  );
}
