/** @import { TextKey } from "../text/translate.js" */
import { notifyChange } from "../model/changes.js";
import { Button, Field, Form } from "./controls.js";
import { h, useLayoutEffect, useRef } from "./preact.js";

/**
 * @typedef {object} Confirmation
 * @property {string} question names the target and the room on which `action` acts
 * @property {TextKey} label
 * @property {(reason: string) => unknown} action
 * @property {string | (() => string)} [warning] a function is called at each rendering
 * @property {boolean} [asksReason]
 */

/** @type {Confirmation | undefined} */
let openConfirmation;

/** @param {Confirmation | undefined} confirmation undefined to close the dialog */
export function showConfirmation(confirmation) {
  openConfirmation = confirmation;
  notifyChange();
}

addEventListener("hashchange", () => showConfirmation(undefined));

export function renderOpenDialog() {
  return openConfirmation && h(Dialog, { key: openConfirmation.question, confirmation: openConfirmation });
}

/** @param {{confirmation: Confirmation}} props */
function Dialog({ confirmation }) {
  const { question, label, action, asksReason } = confirmation;
  const warning = typeof confirmation.warning === "function" ? confirmation.warning() : confirmation.warning;
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const closeDialog = () => openConfirmation === confirmation && showConfirmation(undefined);
  /** @param {Record<string, string>} fields */
  const confirmAction = async ({ reason = "" }) => {
    await action(reason);
    closeDialog();
  };
  return h(
    "dialog",
    { ref: dialog, onClose: closeDialog, "aria-labelledby": "question" },
    h(
      Form,
      { label, action: confirmAction },
      h("p", { id: "question" }, question),
      warning && h("p", { class: "note warning" }, warning),
      asksReason && h(Field, { label: "reason", name: "reason", autocapitalize: "sentences" }),
    ),
    h(Button, { label: "cancel", action: closeDialog }),
  );
}
