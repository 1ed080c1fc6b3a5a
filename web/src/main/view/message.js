/** @import { MatrixEvent } from "../model/events.js" */
/** @import { FileRequest } from "../model/file-requests.js" */
/** @import { OutgoingMessage } from "../model/outbox.js" */
/** @import { ReactionList } from "../model/reactions.js" */
/** @import { Room } from "../model/room.js" */

import { isIgnored } from "../model/abuse.js";
import { redactEvent } from "../model/actions.js";
import { LATER_USERS_PROPERTY } from "../model/addressees.js";
import { ApiError } from "../model/api.js";
import { findFileSource } from "../model/downloads.js";
import { isEditable, startEdit, startReply } from "../model/draft-relation.js";
import { isRedacted, KEYLESS_USERS_PROPERTY, toText } from "../model/events.js";
import { NO_RECIPIENT_CODE } from "../model/key-exchange.js";
import { getTargetId, isEdit, isValidEdit } from "../model/relations.js";
import { listPinnedIds, PINS_TYPE, setPinned } from "../model/room-settings.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { getSuccessorId } from "../model/upgrades.js";
import { isUrgentEvent } from "../model/urgent.js";
import { formatDuration, formatTime, getText } from "../text/translate.js";
import { ReportButton } from "./abuse.js";
import { showAcknowledgements } from "./acknowledgements.js";
import { Button, ErrorText, UserName } from "./controls.js";
import { showConfirmation } from "./dialog.js";
import { LinkedText, MessageBody } from "./message-body.js";
import { h, memoizeComponent } from "./preact.js";
import { findPlainTarget, Quotation } from "./quotation.js";
import { ReactionBar, showReactionDialog } from "./reactions.js";
import { renderReaderButton } from "./readers.js";
import { getRoomTitle } from "./room-list.js";

/**
 * @typedef {object} Delivery
 * @property {number} [arrivalTime] when a late message reached this server
 * @property {number} [holderCount] for the user's own messages
 * @property {boolean} [isLowerBound]
 * @property {string | undefined} [deliveryState] on the path through homes
 * @property {number} [serverCount]
 * @property {number} [readerCount] without the sender and the user
 *
 * @typedef {object} References
 * @property {MatrixEvent | null | undefined} target the event that the message answers or edits
 * @property {string} targetName the display name of that event's sender
 * @property {FileRequest | undefined} fileRequest
 * @property {ReactionList | undefined} reactions
 *
 * @typedef {Delivery & References & {room: Room, event: MatrixEvent, displayName: string, canRedact: boolean, canSend: boolean, loggedOutUsers: string, isUnencrypted: boolean, isIgnored: boolean, canPin: boolean, isUrgent: boolean, isMarked: boolean, dayOfMonth: number}} MessageProps
 */

const MemoizedMessage = memoizeComponent(Message);

/**
 * Passes all that the row shows as properties, because it renders again only when one of them changes.
 * @param {Room} room
 * @param {MatrixEvent} storedEvent
 * @param {Delivery} delivery
 */
export function renderMessage(room, storedEvent, delivery) {
  const event = store.decryption.getPlainEvent(room.id, storedEvent);
  const target = findPlainTarget(room, getTargetId(event));
  return h(MemoizedMessage, {
    key: event.event_id,
    room,
    event,
    displayName: room.getDisplayName(event.sender),
    target,
    targetName: target ? room.getDisplayName(target.sender) : "",
    fileRequest: store.fileRequests.requestsByEventId.get(event.event_id),
    canRedact: room.section === "join" && (event.sender === ownUserId || room.state.hasPower(ownUserId, "redact")),
    canSend: room.section === "join" && !getSuccessorId(room),
    isUnencrypted: room.isEncrypted() && !event.decryptionState,
    reactions: room.reactions.listsByTargetId.get(event.event_id),
    loggedOutUsers: room.endedLogins
      .listUsers(event)
      .filter((userId) => room.readers.isUnreadBy(event, userId))
      .join(getText("listSeparator")),
    isIgnored: isIgnored(event.sender),
    canPin: room.state.canSendState(PINS_TYPE) && !listPinnedIds(room).includes(event.event_id),
    isUrgent: isUrgentEvent(room, storedEvent),
    isMarked: event.event_id === store.markedEventId,
    dayOfMonth: new Date().getDate(),
    ...delivery,
  });
}

/** @param {MessageProps} props */
function Message(props) {
  const { room, event, displayName, canRedact, canSend, arrivalTime, target, targetName, fileRequest, reactions } =
    props;
  if (props.isIgnored)
    return h("li", { class: "notice detail", "data-event-id": event.event_id }, getText("messageIgnored"));
  const isOwn = event.sender === ownUserId;
  const targetId = getTargetId(event);
  // The quotation has the latest text. This edit may be obsolete, or belong to a removed message. If the original
  // is unavailable, as after its expiry, only this row can show the text.
  const isQuotedEdit =
    isEdit(event) && targetId && target !== null && (!target || isRedacted(target) || isValidEdit(event, target));
  return h(
    "li",
    { class: isOwn ? "message own" : "message", "data-event-id": event.event_id, "aria-current": props.isMarked },
    !isOwn && h("p", { class: "sender" }, h(UserName, { userId: event.sender, displayName })),
    targetId && h(Quotation, { room, target, displayName: targetName, isWhole: Boolean(isQuotedEdit) }),
    isQuotedEdit ? h("p", { class: "detail" }, getText("editedMessage")) : h(MessageBody, { event, fileRequest }),
    reactions &&
      !isRedacted(event) &&
      h(ReactionBar, { room, targetId: event.event_id, list: reactions, canReact: canSend }),
    h(
      "footer",
      { class: "detail" },
      h("bdi", null, formatTime(event.origin_server_ts)),
      arrivalTime
        ? renderLabel(
            "warning",
            getText("arrivedLate", { duration: formatDuration(arrivalTime - event.origin_server_ts) }),
          )
        : null,
      event.unsigned?.["org.dunmore.weft.concurrent_with_ban"] && renderLabel("error", getText("concurrentWithBan")),
      !isRedacted(event) && [
        props.isUrgent && renderLabel("error", getText("urgent")),
        props.isUrgent &&
          room.section === "join" &&
          h(Button, { label: "acknowledgements", action: () => showAcknowledgements(room, event.event_id) }),
        props.isUnencrypted && renderLabel("warning", getText("notEncrypted")),
        renderHolders(event, props),
        isOwn && renderExcludedUsers(event.content[KEYLESS_USERS_PROPERTY], "recipientsLackKeys"),
        isOwn && renderExcludedUsers(event.content[LATER_USERS_PROPERTY], "recipientsCameLater"),
        props.loggedOutUsers && renderLabel("error", getText("recipientsLoggedOut", { users: props.loggedOutUsers })),
        props.readerCount ? renderReaderButton(room, event, props.readerCount) : null,
        h(
          "div",
          { class: "message-actions" },
          canSend && !isEdit(event) && renderResponseButtons(room, event, props.isUnencrypted),
          canSend &&
            props.canPin &&
            !isEdit(event) &&
            h(Button, { label: "pin", action: () => setPinned(room, event.event_id, true) }),
          !isOwn && canSend && h(ReportButton, { room, eventId: event.event_id }),
          canRedact && h(Button, { label: "remove", action: () => confirmRedaction(room, event) }),
        ),
      ],
    ),
  );
}

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 * @param {boolean} isUnencrypted whether only its room is encrypted; an encrypted edit cannot replace such an event
 */
function renderResponseButtons(room, event, isUnencrypted) {
  /** @param {typeof startReply} startDraft */
  const createAction = (startDraft) => () => {
    startDraft(room, event);
    store.selectPanel("chat");
  };
  const showReactions = () => {
    // Reactions are loaded only for the timeline.
    if (store.panel !== "chat") store.selectEvent(room, event.event_id);
    showReactionDialog(room, event.event_id);
  };
  return [
    h(Button, { label: "reply", action: createAction(startReply) }),
    h(Button, { label: "react", action: showReactions }),
    isEditable(event) && !isUnencrypted && h(Button, { label: "edit", action: createAction(startEdit) }),
  ];
}

/**
 * @param {Room} room
 * @param {OutgoingMessage} message
 */
export function renderOutgoingMessage(room, message) {
  const { transactionId, text, failure, isRefused, isHidden, eventId, relation, reactionTargetId } = message;
  const target = findPlainTarget(room, reactionTargetId ?? relation?.eventId ?? "");
  const isText = !message.attachment && !reactionTargetId;
  const removeMessage = () => store.outbox.removeMessage(message);
  const editMessage = () => {
    const previousDraft = room.getUnsentText();
    if (relation?.edit && !(target && isRedacted(target)))
      room.setDraft(text, { ...relation, edit: { ...relation.edit, previousDraft } });
    else room.setDraft([text, previousDraft].filter(Boolean).join("\n"), relation?.reply ? relation : null);
    removeMessage();
  };
  const isFinal = isRefused || isHidden;
  // The banner of such an invite has the cause. No keys can arrive.
  const isExplained =
    failure?.body.errcode === NO_RECIPIENT_CODE &&
    room.network.status?.undelivered_invites?.some(({ state }) => state === "unknown_user");
  return h(
    "li",
    { key: transactionId, class: "message own" },
    target && h(Quotation, { room, target, displayName: room.getDisplayName(target.sender) }),
    h(LinkedText, { text }),
    relation?.edit && h("p", { class: "edited detail" }, getText("edited")),
    failure &&
      failure.status !== 0 &&
      !isExplained &&
      h(ErrorText, { error: new ApiError(failure.status, failure.body) }),
    h(
      "footer",
      { class: "detail" },
      message.isUrgent && renderLabel("error", getText("urgent")),
      renderSendState(room, message),
      isRefused && isText && room.section === "join" && h(Button, { label: "edit", action: editMessage }),
      (isFinal || !eventId) && h(Button, { label: isFinal ? "discard" : "cancel", action: removeMessage }),
    ),
  );
}

/**
 * @param {Room} room
 * @param {OutgoingMessage} message
 */
function renderSendState(room, { failure, isRefused, isHidden, eventId }) {
  if (isRefused) return renderLabel("error", getText("notSent"));
  if (isHidden || (eventId && room.state.isOwnUserSealed())) return renderLabel("error", getText("hiddenBySeal"));
  if (eventId) return getText("saved");
  return failure || store.sync.failure ? renderLabel("warning", getText("notConfirmed")) : getText("sending");
}

/**
 * @param {MatrixEvent} event
 * @param {Delivery} delivery
 */
function renderHolders(event, { holderCount, isLowerBound, deliveryState, serverCount: count = 1 }) {
  if (holderCount === undefined) return null;
  if (count === 1) return h("span", null, getText("saved"));
  if (findFileSource(event.content)) {
    const holders = deliveryState === "delivered" ? count : holderCount;
    const text = getText("fileAnnounced", { holders, count });
    return holders < count ? renderLabel("warning", text) : h("span", null, text);
  }
  if (deliveryState === "delivered") return h("span", { class: "delivered" }, getText("delivered"));
  if (holderCount >= count) return h("span", { class: "delivered" }, getText("heldByAll", { count }));
  if (deliveryState === "at_home") return renderLabel("warning", getText("leftAtHub"));
  return renderLabel(
    "warning",
    getText(isLowerBound ? "heldByAtLeast" : "heldBySome", { holders: holderCount, count }),
  );
}

/**
 * @param {unknown} userIds of the members who cannot decrypt a message
 * @param {"recipientsLackKeys" | "recipientsCameLater"} textKey
 */
function renderExcludedUsers(userIds, textKey) {
  const users = [userIds].flat().map(toText).join(getText("listSeparator"));
  return users && renderLabel("error", getText(textKey, { users }));
}

/**
 * @param {"warning" | "error"} severity
 * @param {string} text
 */
function renderLabel(severity, text) {
  return h("span", { class: `label ${severity}` }, text);
}

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 */
function confirmRedaction(room, event) {
  showConfirmation({
    question: getText(isEdit(event) ? "confirmRemoveEdit" : "confirmRemove", {
      user: event.sender,
      room: getRoomTitle(room),
    }),
    label: "remove",
    action: () => redactEvent(room, event.event_id),
  });
}
