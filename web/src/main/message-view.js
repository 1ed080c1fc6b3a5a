/** @import { MatrixEvent } from "./api.js" */
/** @import { OutgoingMessage } from "./outbox.js" */
/** @import { Room } from "./room.js" */
import { callApi, createTransactionId, encodePath } from "./api.js";
import { createButton, createElement, isolateText } from "./dom.js";
import { formatCount, formatDuration, formatTime, toText } from "./format.js";
import { getSealKind, MEMBER_TYPE, SEAL_TYPE } from "./room.js";

const SEAL_DESCRIPTIONS = { none: "unsealed", automatic: "hid the evading messages of", manual: "sealed" };

/**
 * @typedef {object} MessageStatus
 * @property {boolean} isRedacted
 * @property {number | undefined} receivedTimestamp when a late message reached this server
 * @property {{holderCount: number, serverCount: number, isNewest: boolean}} [delivery] for the user's own messages
 */

/** @param {MatrixEvent} event */
export function isMessage(event) {
  return event.state_key === undefined && ["m.room.message", "m.room.encrypted"].includes(event.type);
}

/**
 * Shows the user ID beside the display name, which anyone can copy.
 * @param {Room} room
 * @param {string} userId
 */
export function renderUser(room, userId) {
  const displayName = room.getDisplayName(userId);
  return displayName ? [isolateText(displayName), " ", isolateText(userId, "detail")] : [isolateText(userId)];
}

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 * @param {MessageStatus} status
 */
export function renderMessage(room, event, { isRedacted, receivedTimestamp, delivery }) {
  const isOwn = event.sender === room.ownUserId;
  const text = event.type === "m.room.encrypted" ? "" : toText(event.content.body);
  return createElement(
    "li",
    { class: isOwn ? "message own" : "message", "data-key": event.event_id },
    !isOwn && createElement("p", { class: "sender" }, ...renderUser(room, event.sender)),
    isRedacted || !text
      ? createElement("p", { class: "removed" }, isRedacted ? "Message removed" : "This page cannot show this message")
      : renderText(text),
    createElement(
      "footer",
      { class: "detail" },
      isolateText(formatTime(event.origin_server_ts)),
      receivedTimestamp !== undefined &&
        renderLabel("warning", `Arrived ${formatDuration(receivedTimestamp - event.origin_server_ts)} late`),
      event.unsigned?.["org.dunmore.weft.concurrent_with_ban"] !== undefined &&
        renderLabel("error", "Written without knowledge of the sender's ban"),
      delivery !== undefined && !isRedacted && renderDelivery(delivery),
      !isRedacted &&
        (isOwn || room.hasPower(room.ownUserId, "redact")) &&
        createButton("Remove", () => redactMessage(room, event)),
    ),
  );
}

/**
 * @param {OutgoingMessage} message
 * @param {() => void} discardMessage
 */
export function renderOutgoingMessage({ transactionId, text, error, isRefused }, discardMessage) {
  return createElement(
    "li",
    { class: "message own", "data-key": transactionId },
    renderText(text),
    createElement(
      "footer",
      { class: "detail" },
      error === undefined
        ? "Sending…"
        : renderLabel("error", `${isRefused ? "Not sent" : "Not confirmed yet, retrying"}: ${error}`),
      isRefused === true && createButton("Discard", discardMessage),
    ),
  );
}

/**
 * Returns a line for a change of membership or a seal, and nothing for other events.
 * @param {MatrixEvent} event
 */
export function renderNotice(event) {
  const { sender, type, content, state_key: target } = event;
  let description = "";
  if (type === MEMBER_TYPE && target) {
    description = describeMembershipChange(
      toText(content.membership),
      event.unsigned?.prev_content?.membership,
      sender === target,
    );
  } else if (type === SEAL_TYPE && target) {
    description = SEAL_DESCRIPTIONS[getSealKind(content)];
  }
  const targetText = sender === target ? "" : toText(target).replace(/^(user|server):/, "");
  return description
    ? [
        createElement(
          "li",
          { class: "notice detail", "data-key": event.event_id },
          isolateText(sender),
          ` ${description} `,
          isolateText(targetText),
        ),
      ]
    : [];
}

/**
 * @param {string} membership
 * @param {unknown} previousMembership
 * @param {boolean} isOwnChange
 */
function describeMembershipChange(membership, previousMembership, isOwnChange) {
  switch (membership) {
    case "join":
      return previousMembership === "join" ? "" : "joined";
    case "invite":
      return "invited";
    case "ban":
      return "banned";
    case "leave":
      if (isOwnChange) return "left";
      return previousMembership === "ban" ? "unbanned" : "removed";
    default:
      return "";
  }
}

/** @param {NonNullable<MessageStatus["delivery"]>} delivery */
function renderDelivery({ holderCount, serverCount, isNewest }) {
  if (serverCount <= 1) return renderLabel("delivered", "Saved");
  const servers = formatCount(serverCount, "server");
  return holderCount >= serverCount
    ? renderLabel("delivered", `Saved; held by all ${servers}`)
    : renderLabel("warning", `Saved; held by ${isNewest ? "" : "at least "}${holderCount} of ${servers}`);
}

/** @param {string} text */
function renderText(text) {
  return createElement("p", { class: "text", dir: "auto" }, text);
}

/**
 * @param {string} className
 * @param {string} text
 */
function renderLabel(className, text) {
  return createElement("span", { class: className }, text);
}

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 */
async function redactMessage(room, event) {
  if (confirm("Remove this message for everyone?")) {
    await callApi("PUT", encodePath`/rooms/${room.id}/redact/${event.event_id}/${createTransactionId()}`, {});
  }
}
