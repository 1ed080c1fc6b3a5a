/** @import { Room } from "../model/room.js" */
import { startJoin } from "../model/actions.js";
import { getServerName, toText } from "../model/events.js";
import { store } from "../model/store.js";
import {
  fetchOutdatedVersions,
  getPredecessorId,
  getRoomVersion,
  getSuccessorId,
  previewUpgrade,
  TOMBSTONE_TYPE,
  upgradeRoom,
} from "../model/upgrades.js";
import { getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { showConfirmation } from "./dialog.js";
import { h, useLayoutEffect, useState } from "./preact.js";
import { getRoomTitle, renderJoinState } from "./room-list.js";

const MAX_LISTED_SERVERS = 20;

/** @param {{room: Room}} props */
export function UpgradeButton({ room }) {
  const [outdatedVersions, setOutdatedVersions] = useState(/** @type {string[]} */ ([]));
  const isOffered = room.state.canSendState(TOMBSTONE_TYPE) && !getSuccessorId(room) && !store.sync.failure;
  useLayoutEffect(() => {
    // The sync reports a lost connection, and its return repeats this request.
    if (isOffered) fetchOutdatedVersions().then(setOutdatedVersions, () => {});
  }, [isOffered]);
  return isOffered && outdatedVersions.includes(getRoomVersion(room))
    ? h(Button, { label: "upgradeRoom", action: () => confirmUpgrade(room) })
    : null;
}

/** @param {Room} room */
async function confirmUpgrade(room) {
  const { version, outdatedServers, uncheckedServers } = await previewUpgrade(room);
  /** @param {string[]} names */
  const formatNames = (names) =>
    names.slice(0, MAX_LISTED_SERVERS).join(", ") + (names.length > MAX_LISTED_SERVERS ? "…" : "");
  const warnings = [
    outdatedServers.length > 0 && getText("upgradeOutdatedServers", { servers: formatNames(outdatedServers) }),
    uncheckedServers.length > 0 && getText("upgradeUncheckedServers", { servers: formatNames(uncheckedServers) }),
  ];
  showConfirmation({
    question: getText("confirmUpgrade", { room: getRoomTitle(room) }),
    label: "upgradeRoom",
    warning: warnings.filter(Boolean).join(" "),
    action: () => upgradeRoom(room, version),
  });
}

/**
 * Links the rooms that `room` has replaced. A user who was never in the predecessor can try to join it.
 * @param {Room} room
 */
export function renderPredecessorLinks(room) {
  const roomIds = new Set([getPredecessorId(room), ...store.upgrades.listPredecessors(room).map(({ id }) => id)]);
  return [...roomIds]
    .filter(Boolean)
    .map((roomId) => ({ roomId, count: countUnreadMessages(roomId) }))
    .map(({ roomId, count }) =>
      h(
        "div",
        { key: roomId, class: "banner chat-link predecessor" },
        getText("roomHasPredecessor"),
        count > 0 && h("span", { class: "label warning" }, getText("unreadMessages", { count })),
        renderRoomButton(room, roomId, "m.room.create"),
      ),
    );
}

/** @param {string} roomId */
function countUnreadMessages(roomId) {
  const room = store.rooms.get(roomId);
  return room?.section === "join" ? room.unread.count : 0;
}

/**
 * Replaces the composer in an upgraded room.
 * @param {Room} room
 */
export function renderSuccessorLink(room) {
  return h(
    "div",
    { id: "successor", class: "banner chat-link" },
    getText("roomWasReplaced"),
    renderRoomButton(room, getSuccessorId(room), TOMBSTONE_TYPE),
  );
}

/**
 * @param {Room} room
 * @param {string} targetId
 * @param {string} type the type of the state event of `room` that names `targetId`
 */
function renderRoomButton(room, targetId, type) {
  const join = store.joins.entriesByAddress.get(targetId);
  const serverName = getServerName(toText(room.state.getEvent(type)?.sender));
  const isReadable = ["join", "leave"].includes(store.rooms.get(targetId)?.section ?? "");
  const action = () => (isReadable ? store.selectRoom(targetId) : startJoin(targetId, getRoomTitle(room), serverName));
  return join ? renderJoinState(join) : h(Button, { label: isReadable ? "open" : "join", action });
}
