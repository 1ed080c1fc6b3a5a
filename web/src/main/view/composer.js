/** @import { DraftRelation } from "../model/draft-relation.js" */
/** @import { Room } from "../model/room.js" */

import { cancelRelation } from "../model/draft-relation.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { mayNotifyRoom } from "../model/urgent.js";
import { getText } from "../text/translate.js";
import { ErrorText, Form, SymbolButton } from "./controls.js";
import { LocationButton } from "./location.js";
import { MentionPicker } from "./mentions.js";
import { h, useLayoutEffect, useRef } from "./preact.js";
import { findPlainTarget, Quotation } from "./quotation.js";
import { AttachButton, RecordButton } from "./upload.js";
import { UrgentButton } from "./urgent.js";

/** An on-screen keyboard has no Shift+Enter, so there Enter inserts a line break and only the button sends. */
const TOUCH_SCREEN = matchMedia("(pointer: coarse)");

/** @param {{room: Room}} props */
export function Composer({ room }) {
  const input = useRef(/** @type {HTMLTextAreaElement | null} */ (null));
  const relation = room.draftRelation;
  useLayoutEffect(() => {
    if (relation) input.current?.focus();
  }, [relation]);
  const sendDraft = (isUrgent = false) => {
    input.current?.focus();
    if (!room.draftText.trim()) return;
    store.outbox.addMessage(room.id, room.draftText, { relation: room.draftRelation, isUrgent });
    room.setDraft("");
    cancelRelation(room);
    room.timeline.jumpToEvent("");
  };
  /** @param {KeyboardEvent} event */
  const handleKey = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing || TOUCH_SCREEN.matches) return;
    event.preventDefault();
    input.current?.form?.requestSubmit();
  };
  const label = getText(room.isEncrypted() ? "encryptedMessage" : "message");
  const keyError = room.isEncrypted() ? store.keyExchange.task.error : undefined;
  if (store.recording?.roomId === room.id) return null;
  return h(
    "div",
    { id: "composer" },
    room.state.isOwnUserSealed() && h("p", { class: "banner error", role: "alert" }, getText("youAreSealed")),
    keyError?.status !== 0 && h(ErrorText, { error: keyError }),
    relation && renderRelation(room, relation),
    h(MentionPicker, { room, focusDraft: () => input.current?.focus() }),
    h(
      Form,
      { label: "send", action: () => sendDraft(), keepsValues: true },
      !relation && h(AttachButton, { room }),
      h("textarea", {
        ref: input,
        id: "draft",
        dir: room.draftText ? "auto" : undefined,
        rows: 1,
        "aria-label": label,
        placeholder: getText("message"),
        value: room.draftText,
        onInput: () => room.setDraft(input.current?.value ?? ""),
        onKeyDown: handleKey,
      }),
      !room.draftText && !relation && [h(LocationButton, { room }), h(RecordButton, { room })],
      room.draftText.trim() &&
        !relation?.edit &&
        mayNotifyRoom(room, ownUserId) &&
        h(UrgentButton, { room, sendDraft: () => sendDraft(true) }),
    ),
  );
}

/**
 * @param {Room} room
 * @param {DraftRelation} relation
 */
function renderRelation(room, { eventId, edit }) {
  const target = findPlainTarget(room, eventId);
  const displayName = target ? room.getDisplayName(target.sender) : "";
  return h(
    "div",
    { id: "draft-relation", class: "banner chat-link" },
    h(
      "div",
      null,
      h("strong", null, getText(edit ? "editing" : "replying")),
      h(Quotation, { room, target, displayName }),
    ),
    h(SymbolButton, { label: "cancel", symbol: "×", action: () => cancelRelation(room) }),
  );
}
