/** @import { PendingJoin } from "../model/joins.js" */
/** @import { Room } from "../model/room.js" */

import { leaveRoom, startJoin } from "../model/actions.js";
import { acceptInvite } from "../model/direct-rooms.js";
import { toText } from "../model/events.js";
import { InputError } from "../model/input-error.js";
import { isSpace, listChildIds } from "../model/spaces.js";
import { store } from "../model/store.js";
import { getSuccessorId } from "../model/upgrades.js";
import { formatDuration, formatNumber, getText } from "../text/translate.js";
import { IgnoreButton } from "./abuse.js";
import { Button, ErrorText } from "./controls.js";
import { KnockButton, renderOwnKnocks } from "./knocks.js";
import { h } from "./preact.js";
import { RoomHeading } from "./room-badges.js";

/** @typedef {{room: Room, title: string, className?: string}} ListEntry */

/** @param {Room} room */
export function getRoomTitle(room) {
  return room.getName() || getText("unnamedRoom");
}

export function RoomList() {
  const rooms = [...store.rooms.values()]
    .map((room) => ({ room, title: getRoomTitle(room) }))
    .sort((a, b) => a.title.localeCompare(b.title));
  const listRooms = store.directChats.createRoomLister();
  return h(
    "ul",
    { id: "room-list" },
    rooms.filter(({ room }) => room.section === "invite").map(renderInvite),
    groupBySpace(rooms.filter(({ room }) => room.section !== "invite")).map((entry) =>
      renderRoom(entry, listRooms(entry.room)[0]),
    ),
    renderOwnKnocks(),
    [...store.joins.entriesByAddress.values()]
      .filter((join) => store.rooms.get(join.address)?.section !== "invite")
      .map((join) =>
        h("li", { key: `join ${join.address}`, class: "card" }, h("bdi", null, join.name), renderJoinState(join)),
      ),
    rooms.length === 0 && h("li", { class: "detail empty" }, getText(store.hasSynced ? "noRooms" : "loading")),
  );
}

/**
 * Moves the spaces to the end, each followed by those of its rooms that no earlier space has.
 * @param {ListEntry[]} entries
 * @returns {ListEntry[]}
 */
function groupBySpace(entries) {
  const spaces = entries.filter(({ room }) => room.section === "join" && isSpace(room));
  const spacesByChildId = new Map(
    [...spaces].reverse().flatMap((space) => listChildIds(space.room).map((id) => [id, space])),
  );
  /** @param {ListEntry | undefined} space */
  const listChildren = (space) =>
    entries.filter((entry) => spacesByChildId.get(entry.room.id) === space && !spaces.includes(entry));
  return [
    ...listChildren(undefined),
    ...spaces.flatMap((space) => [
      { ...space, className: "space" },
      ...listChildren(space).map((entry) => ({ ...entry, className: "space-child" })),
    ]),
  ];
}

/**
 * @param {ListEntry} entry
 * @param {Room} currentRoom the room in which its conversation continues
 */
function renderRoom({ room, title, className }, currentRoom) {
  const knockCount = store.knocks.listKnocks(room).length;
  const isOpen = room === store.getOpenRoom();
  const messages = store.outbox.messages.filter((message) => message.roomId === room.id);
  const hasRefusal =
    messages.some((message) => message.isRefused) || store.uploads.listUploads(room.id).some((upload) => upload.error);
  const isWaiting = messages.some((message) => message.failure && !message.isRefused);
  const isEarlierChat = currentRoom !== room || store.upgrades.findSuccessor(room) !== undefined;
  if (isEarlierChat && !isOpen && !hasRefusal && !isWaiting && !room.hasDraft() && room.unread.count === 0) return null;
  return h(
    "li",
    { key: room.id, class: className },
    h(
      "button",
      { type: "button", class: "room", "aria-current": isOpen, onClick: () => store.selectRoom(room.id) },
      h(RoomHeading, { room, title }),
      (isEarlierChat || getSuccessorId(room)) && h("span", { class: "label" }, getText("earlierChat")),
      knockCount > 0 && h("span", { class: "label warning" }, getText("knockCount", { count: knockCount })),
      hasRefusal && h("span", { class: "label error" }, getText("notSent")),
      isWaiting && h("span", { class: "label warning" }, getText("messageWaiting")),
      room.section === "leave"
        ? h("span", { class: "label warning" }, getText("notMember"))
        : room.unread.count > 0 && h("span", { class: "count" }, formatNumber(room.unread.count)),
    ),
  );
}

/** @param {{room: Room, title: string}} entry */
function renderInvite({ room, title }) {
  const join = store.joins.entriesByAddress.get(room.id);
  return h(
    "li",
    { key: room.id, class: "card warning" },
    h("bdi", null, title),
    h("p", { class: "detail" }, getText("inviteFrom", { user: toText(room.getOwnMemberEvent()?.sender) })),
    h("p", { class: "detail" }, getText(room.isEncrypted() ? "roomEncrypted" : "notEncrypted")),
    join && renderJoinState(join),
    !join && h(Button, { label: "accept", class: "primary", action: () => acceptInvite(room) }),
    !join && h(Button, { label: "decline", action: () => leaveRoom(room) }),
    !join && h(IgnoreButton, { userId: toText(room.getOwnMemberEvent()?.sender) }),
  );
}

/** @param {PendingJoin} join */
export function renderJoinState({
  address,
  name,
  serverName,
  startMillis,
  progress,
  failure,
  suggestedAlias,
  isUnreachable,
}) {
  const removeEntry = () => store.joins.removeEntry(address);
  /** @param {string} alias */
  const joinAlias = (alias) => {
    removeEntry();
    startJoin(alias);
  };
  const received = progress?.event_count ?? 0;
  const total = received + (progress?.pending_event_count ?? 0);
  if (isUnreachable && total === 0)
    return [
      h("p", { class: "detail" }, getText("joinWaitsForHeal")),
      h(Button, { label: "cancel", action: removeEntry }),
    ];
  const details = [
    getText("joining", { duration: formatDuration(Date.now() - startMillis) }),
    total > 0 && getText("joinProgress", { received, total }),
    progress?.remaining_ms && getText("joinEstimate", { duration: formatDuration(progress.remaining_ms) }),
  ];
  return failure
    ? [
        h(ErrorText, { error: failure }),
        suggestedAlias && h(Button, { label: "join", class: "primary", action: () => joinAlias(suggestedAlias) }),
        failure instanceof InputError &&
          failure.textKey === "joinForbidden" &&
          h(KnockButton, { address, name, serverName }),
        h(Button, { label: "close", action: removeEntry }),
      ]
    : [
        h("p", { class: "detail" }, details.filter(Boolean).join(" ")),
        h("progress", total > 0 ? { key: "known", value: received, max: total } : null),
      ];
}
