/** @import { Room } from "../model/room.js" */
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Form } from "./controls.js";
import { h, useRef } from "./preact.js";
import { AttachButton, RecordButton } from "./upload.js";

/** An on-screen keyboard has no Shift+Enter, so there Enter inserts a line break and only the button sends. */
const TOUCH_SCREEN = matchMedia("(pointer: coarse)");

/** @param {{room: Room}} props */
export function Composer({ room }) {
  const input = useRef(/** @type {HTMLTextAreaElement | null} */ (null));
  const sendDraft = () => {
    input.current?.focus();
    if (!room.draftText.trim()) return;
    store.outbox.addMessage(room.id, room.draftText);
    room.setDraft("");
    store.handleOwnMessage(room);
  };
  /** @param {KeyboardEvent} event */
  const handleKey = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing || TOUCH_SCREEN.matches) return;
    event.preventDefault();
    input.current?.form?.requestSubmit();
  };
  if (store.recording?.roomId === room.id) return null;
  return h(
    "div",
    { id: "composer" },
    room.state.isOwnUserSealed() && h("p", { class: "banner error", role: "alert" }, getText("youAreSealed")),
    h(
      Form,
      { label: "send", action: sendDraft, keepsValues: true },
      h(AttachButton, { room }),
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
      !room.draftText && h(RecordButton, { room }),
    ),
  );
}
