/** @import { MatrixEvent } from "../model/events.js" */
/** @import { OutgoingMessage } from "../model/outbox.js" */
/** @import { Room } from "../model/room.js" */
import { CONVERSATION_TYPES, isMessage } from "../model/events.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { renderMessage, renderOutgoingMessage } from "./message.js";
import { Notice } from "./notice.js";
import { h } from "./preact.js";
import { Scroller } from "./scroller.js";
import { renderUpload } from "./upload.js";

/** @param {{room: Room}} props */
export function TimelineView({ room }) {
  const { timeline } = room;
  // Nothing more can be loaded of a room that the sync no longer lists.
  const isUnlisted = room.isFromCache && room.section === "leave";
  const edgeText = isUnlisted ? "" : getText(store.sync.failure ? "moreNeedsConnection" : "loading");
  const lacksUnread =
    store.sync.failure && room.unread.count > 0 && !timeline.isCurrent() && timeline.events.length > 0;
  return h(
    "section",
    { id: "chat-panel" },
    h(
      Scroller,
      { timeline },
      h("p", { class: "edge detail" }, timeline.edges.b ? edgeText : getText("startOfHistory")),
      h("ol", { id: "timeline", "aria-live": timeline.anchor ? "off" : "polite" }, [
        ...timeline.events.flatMap((event) => renderRows(room, event)),
        ...renderUnsentRows(room),
      ]),
      (timeline.edges.f || lacksUnread) && h("p", { class: "edge detail" }, edgeText),
    ),
    renderCues(room),
  );
}

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 * @returns {import("preact").ComponentChild[]}
 */
function renderRows(room, event) {
  if (!CONVERSATION_TYPES.includes(event.type))
    return [h(Notice, { key: event.event_id, event, isCanceled: room.moderation.isCanceled(event) })];
  const delivery = event.sender === ownUserId &&
    isMessage(event) && {
      ...room.network.getHolders(event),
      deliveryState: room.network.findDeliveryState(event),
      serverCount: room.network.status?.server_count,
    };
  const row = renderMessage(room, event, {
    arrivalTime: room.late.arrivalTimesById.get(event.event_id),
    readerCount: room.readers.getCount(event),
    ...delivery,
  });
  if (event.event_id !== room.unread.dividerId) return [row];
  return [h("li", { key: "divider", class: "divider" }, getText("newMessages")), row];
}

/**
 * The key of each row is its transaction ID, which sorts by the time of its creation.
 * @param {Room} room
 */
function renderUnsentRows(room) {
  return [
    ...store.outbox
      .listMessages(room)
      .filter(needsRow)
      .map((message) => renderOutgoingMessage(room, message)),
    ...store.uploads.listUploads(room.id).map(renderUpload),
  ].sort((a, b) => (a.key < b.key ? -1 : 1));
}

/**
 * A reaction has a row only while it cannot appear under its message.
 * @param {OutgoingMessage} message
 */
function needsRow({ reactionTargetId, eventId, isHidden }) {
  return !reactionTargetId || !eventId || isHidden;
}

/**
 * Points to the first unread message that is out of sight, and to the newest message.
 * @param {Room} room
 */
function renderCues({ timeline, unread, seen, section }) {
  const target = section === "join" ? unread.findFirstUnseen() : undefined;
  const count = section === "join" ? unread.countUnseen() : 0;
  const isAbove = target !== undefined && (timeline.isAboveViewport(target) || seen.hasUnseenPartAbove(target));
  /**
   * @param {string} eventId
   * @param {string} text
   */
  const renderJump = (eventId, text) =>
    h(
      "button",
      {
        type: "button",
        class: "primary",
        "aria-busy": timeline.jumpTarget === eventId,
        onClick: () => timeline.jumpToEvent(eventId),
      },
      text,
    );
  const unreadText = getText("unreadMessages", { count });
  return [
    (isAbove || (target && unread.isBlocked)) &&
      h(
        "div",
        { id: "cue-above", class: "cue" },
        isAbove && renderJump(target.event_id, `↑ ${unreadText}`),
        h(Button, { label: "markRead", action: () => unread.markAllRead() }),
      ),
    timeline.anchor &&
      h(
        "div",
        { id: "cue-below", class: "cue" },
        target && !isAbove && renderJump(target.event_id, `↓ ${unreadText}`),
        renderJump("", getText("jumpToNewest")),
      ),
  ];
}
