/** @import { UrgentEntry } from "../model/urgent.js" */
/** @import { Room } from "../model/room.js" */
import { closeNotification, playSound, showNotification } from "../model/alert-output.js";
import { requireApiError } from "../model/api.js";
import { session } from "../model/storage.js";
import { store } from "../model/store.js";
import { fetchBacklog, permitsAcknowledgements } from "../model/urgent.js";
import { formatTime, getText } from "../text/translate.js";
import { Button, UserName, useAction } from "./controls.js";
import { showConfirmation } from "./dialog.js";
import { LinkedText, summarizeEvent } from "./message-body.js";
import { h } from "./preact.js";
import { getRoomTitle } from "./room-list.js";

const ALERT_INTERVAL_MILLIS = 30_000;
const MAX_NAMED_SERVER_COUNT = 5;

/** @type {UrgentEntry[]} */
let alertedEntries = [];
let nextAlertMillis = 0;

/** The unacknowledged urgent messages of all rooms, above the rest of the page. */
export function UrgentBanner() {
  const entries = store.urgent.listShownEntries();
  const furtherCount = store.urgent.listEntries().length - entries.length;
  return (
    entries.length > 0 &&
    h(
      "ul",
      { id: "urgent", class: "error", role: "alert" },
      entries.map(renderEntry).reverse(),
      furtherCount > 0 && h("li", { class: "detail" }, getText("furtherUrgent", { count: furtherCount })),
    )
  );
}

/** @param {UrgentEntry} entry */
function renderEntry(entry) {
  const room = store.rooms.get(entry.roomId);
  if (!room) return null;
  const event = store.decryption.getPlainEvent(room.id, entry.event);
  // An acknowledgement tells the sender that the user could read the text.
  const isReadable = event && (event.decryptionState ?? "decrypted") === "decrypted";
  return h(
    "li",
    { key: entry.eventId },
    h("strong", { dir: "auto" }, getText("urgentIn", { room: getRoomTitle(room) })),
    event &&
      h(
        "p",
        { class: "detail" },
        h(UserName, { userId: event.sender, displayName: room.getDisplayName(event.sender) }),
        " · ",
        h("bdi", null, formatTime(event.origin_server_ts)),
      ),
    h(LinkedText, { text: event ? summarizeEvent(event) : getText("loading") }),
    h(
      "div",
      { class: "actions" },
      isReadable &&
        h(Button, { label: "acknowledge", class: "primary", action: () => store.urgent.acknowledgeEntry(entry) }),
      event && !isReadable && h(Button, { label: "hideUrgent", action: () => store.urgent.hideEntry(entry) }),
      h(Button, { label: "open", action: () => store.selectEvent(room, entry.eventId) }),
    ),
  );
}

/** Alerts at each new urgent message, and repeats that until all are acknowledged, also while the page is in use. */
export function updateUrgentAlerts() {
  const entries = session ? store.urgent.listEntries() : [];
  const previousEntries = new Set(alertedEntries);
  alertedEntries = entries;
  for (const { roomId } of previousEntries)
    if (!entries.some((entry) => entry.roomId === roomId)) void closeNotification(roomId);
  const entry = entries.findLast((entry) => performance.now() >= nextAlertMillis || !previousEntries.has(entry));
  const room = entry && store.rooms.get(entry.roomId);
  if (!room) return;
  nextAlertMillis = performance.now() + ALERT_INTERVAL_MILLIS;
  playSound();
  void showNotification(room.id, getRoomTitle(room), getText("urgentNotification"), true);
}

/** @param {{room: Room, sendDraft: () => void}} props */
export function UrgentButton({ room, sendDraft }) {
  const { isRunning, runAction } = useAction();
  const label = getText("sendUrgent");
  const onClick = () => runAction(() => confirmUrgentMessage(room, sendDraft));
  return h(
    "button",
    { type: "button", class: "symbol", "aria-label": label, title: label, "aria-busy": isRunning, onClick },
    "!",
  );
}

/**
 * @param {Room} room
 * @param {() => void} sendDraft
 */
async function confirmUrgentMessage(room, sendDraft) {
  const warnings = [await describeBacklog(room), !permitsAcknowledgements(room) && getText("membersCannotAcknowledge")];
  showConfirmation({
    question: getText("confirmUrgent", { room: getRoomTitle(room) }),
    warning: warnings.filter(Boolean).join(" "),
    label: "sendUrgent",
    action: sendDraft,
  });
}

/** @param {Room} room */
async function describeBacklog(room) {
  try {
    const { servers, min_event_count: eventCount } = await fetchBacklog(room.id);
    const names =
      servers.length > MAX_NAMED_SERVER_COUNT ? [...servers.slice(0, MAX_NAMED_SERVER_COUNT), "…"] : servers;
    return (
      servers.length > 0 && getText("urgentBacklog", { eventCount, servers: names.join(getText("listSeparator")) })
    );
  } catch (error) {
    requireApiError(error);
    return getText("urgentBacklogUnknown");
  }
}
