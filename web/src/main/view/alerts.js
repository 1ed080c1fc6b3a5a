/** @import { Room } from "../model/room.js" */
import {
  closeNotification,
  getNotificationPermission,
  isMuted,
  playSound,
  requestNotificationPermission,
  showNotification,
  toggleSound,
} from "../model/alert-output.js";
import { toText } from "../model/events.js";
import { session } from "../model/storage.js";
import { store } from "../model/store.js";
import { formatNumber, getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { h } from "./preact.js";
import { getRoomTitle } from "./room-list.js";

/** A heal raises the counts of many rooms, many times. Within this interval only the first alert is audible. */
const SOUND_INTERVAL_MILLIS = 10_000;
const PERMISSION_KEYS = /** @type {const} */ ({
  granted: "notificationsOn",
  denied: "notificationsBlocked",
  unsupported: "notificationsUnsupported",
});

/** @type {Map<string, number>} the positive results of `countAlerts` at the last update */
let countsByRoomId = new Map();
let nextSoundMillis = 0;
let hadSynced = false;

navigator.serviceWorker?.addEventListener("message", ({ data }) => store.selectRoom(data.roomId));

/** @param {Room} room */
function countAlerts({ section, notificationCount }) {
  return { invite: 1, join: notificationCount, leave: 0 }[section];
}

/** Shows the unread count in the tab's title, and alerts if it has increased while the user is not using the page. */
export function updateAlerts() {
  const rooms = session ? [...store.rooms.values()].filter(countAlerts) : [];
  const previousCounts = countsByRoomId;
  countsByRoomId = new Map(rooms.map((room) => [room.id, countAlerts(room)]));
  const totalCount = rooms.reduce((sum, room) => sum + countAlerts(room), 0);
  const title = totalCount > 0 ? `(${formatNumber(totalCount)}) Weft` : "Weft";
  if (document.title !== title) document.title = title;
  for (const roomId of previousCounts.keys()) if (!countsByRoomId.has(roomId)) void closeNotification(roomId);
  if (hadSynced && (document.hidden || !document.hasFocus())) {
    for (const room of rooms) if (countAlerts(room) > (previousCounts.get(room.id) ?? 0)) void showAlert(room);
  }
  hadSynced ||= store.hasSynced;
}

/**
 * A notification has no text of a message, because a locked screen shows it and a redaction does not reach it.
 * @param {Room} room
 */
async function showAlert(room) {
  const isAudible = performance.now() >= nextSoundMillis;
  if (isAudible) nextSoundMillis = performance.now() + SOUND_INTERVAL_MILLIS;
  const body =
    room.section === "invite"
      ? getText("inviteFrom", { user: toText(room.getOwnMemberEvent()?.sender) })
      : getText("unreadMessages", { count: room.notificationCount });
  const isShown = await showNotification(room.id, getRoomTitle(room), body, isAudible);
  if (!isShown && isAudible) playSound();
  if (!countsByRoomId.has(room.id)) await closeNotification(room.id);
}

export function AlertSettings() {
  const permission = getNotificationPermission();
  return h(
    "div",
    { class: "stack" },
    h("p", { class: "detail" }, getText("alertsHint")),
    permission === "default"
      ? h(Button, { label: "enableNotifications", class: "primary", action: requestNotificationPermission })
      : h("p", { class: "note" }, getText(PERMISSION_KEYS[permission])),
    h(Button, { label: isMuted() ? "enableSound" : "disableSound", action: toggleSound }),
  );
}
