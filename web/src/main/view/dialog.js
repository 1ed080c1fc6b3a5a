/** @import { ComponentChild } from "preact" */
/** @import { TextKey } from "../text/translate.js" */
import { notifyChange } from "../model/changes.js";
import { Button, Field, Form } from "./controls.js";
import { h, useLayoutEffect, useRef } from "./preact.js";

/**
 * @typedef {object} Dialog
 * @property {(closeDialog: () => void) => ComponentChild} renderContent its element with the ID "question" is the title
 * @property {TextKey} closeLabel
 * @property {string} [className]
 *
 * @typedef {object} Confirmation
 * @property {string} question names the target and the room on which `action` acts
 * @property {TextKey} label
 * @property {(reason: string) => unknown} action
 * @property {string | (() => string)} [warning] a function is called at each rendering
 * @property {boolean} [asksReason]
 */

/** @type {Dialog | undefined} */
let openDialog;

/** @param {Dialog | undefined} dialog undefined to close the open one */
export function showDialog(dialog) {
  openDialog = dialog;
  notifyChange();
}

addEventListener("hashchange", () => showDialog(undefined));

/** @param {Confirmation} confirmation */
export function showConfirmation({ question, label, action, warning, asksReason }) {
  showDialog({
    closeLabel: "cancel",
    renderContent: (closeDialog) => {
      const warningText = typeof warning === "function" ? warning() : warning;
      /** @param {Record<string, string>} fields */
      const confirmAction = async ({ reason = "" }) => {
        await action(reason);
        closeDialog();
      };
      return h(
        Form,
        { label, action: confirmAction },
        h("p", { id: "question" }, question),
        warningText && h("p", { class: "note warning" }, warningText),
        asksReason && h(Field, { label: "reason", name: "reason", autocapitalize: "sentences" }),
      );
    },
  });
}

export function hasOpenDialog() {
  return openDialog !== undefined;
}

export function renderOpenDialog() {
  return openDialog && h(DialogView, { key: openDialog, dialog: openDialog });
}

/** @param {{dialog: Dialog}} props */
function DialogView({ dialog }) {
  const element = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useLayoutEffect(() => element.current?.showModal(), []);
  const closeDialog = () => {
    if (openDialog === dialog) showDialog(undefined);
  };
  return h(
    "dialog",
    { ref: element, class: dialog.className, onClose: closeDialog, "aria-labelledby": "question" },
    dialog.renderContent(closeDialog),
    h(Button, { label: dialog.closeLabel, action: closeDialog }),
  );
}
