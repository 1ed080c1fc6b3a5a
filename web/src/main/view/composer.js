/** @import { DraftRelation } from "../model/draft-relation.js" */
/** @import { Room } from "../model/room.js" */
import { cancelRelation } from "../model/draft-relation.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Form, SymbolButton } from "./controls.js";
import { LocationButton } from "./location.js";
import { h, useLayoutEffect, useRef } from "./preact.js";
import { Quotation } from "./quotation.js";
import { AttachButton, RecordButton } from "./upload.js";

/** An on-screen keyboard has no Shift+Enter, so there Enter inserts a line break and only the button sends. */
const TOUCH_SCREEN = matchMedia("(pointer: coarse)");

/** @param {{room: Room}} props */
export function Composer({ room }) {
  const input = useRef(/** @type {HTMLTextAreaElement | null} */ (null));
  const relation = room.draftRelation;
  useLayoutEffect(() => {
    if (relation) input.current?.focus();
  }, [relation]);
  const sendDraft = () => {
    input.current?.focus();
    if (!room.draftText.trim()) return;
    store.outbox.addMessage(room.id, room.draftText, { relation: room.draftRelation });
    room.setDraft("");
    cancelRelation(room);
    store.handleOwnMessage(room);
  };
  /** @param {KeyboardEvent} event */
  const handleKey = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing || TOUCH_SCREEN.matches) return;
    event.preventDefault();
    input.current?.form?.requestSubmit();
  };
  if (room.state.isEncrypted())
    return h(
      "div",
      { id: "encrypted-room", class: "banner warning stack" },
      h("p", null, getText("roomEncrypted")),
      room.hasDraft() && h("p", null, getText("yourDraft", { text: room.getUnsentText() })),
    );
  if (store.recording?.roomId === room.id) return null;
  return h(
    "div",
    { id: "composer" },
    room.state.isOwnUserSealed() && h("p", { class: "banner error", role: "alert" }, getText("youAreSealed")),
    relation && renderRelation(room, relation),
    h(
      Form,
      { label: "send", action: sendDraft, keepsValues: true },
      !relation && h(AttachButton, { room }),
      h("textarea", {
        ref: input,
        id: "draft",
        dir: room.draftText ? "auto" : undefined,
        rows: 1,
        "aria-label": getText("message"),
        placeholder: getText("message"),
        value: room.draftText,
        onInput: () => room.setDraft(input.current?.value ?? ""),
        onKeyDown: handleKey,
      }),
      !room.draftText && !relation && [h(LocationButton, { room }), h(RecordButton, { room })],
    ),
  );
}

/**
 * @param {Room} room
 * @param {DraftRelation} relation
 */
function renderRelation(room, { eventId, edit }) {
  const target = room.targets.findTarget(eventId);
  const displayName = target ? room.getDisplayName(target.sender) : "";
  return h(
    "div",
    { id: "draft-relation", class: "banner chat-link" },
    h(
      "div",
      null,
      h("strong", null, getText(edit ? "editing" : "replying")),
      h(Quotation, { target, displayName, showTarget: () => store.selectEvent(room, eventId) }),
    ),
    h(SymbolButton, { label: "cancel", symbol: "×", action: () => cancelRelation(room) }),
  );
}
