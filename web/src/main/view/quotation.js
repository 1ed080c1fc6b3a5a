/** @import { MatrixEvent } from "../model/events.js" */
/** @import { Room } from "../model/room.js" */
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { UserName } from "./controls.js";
import { summarizeEvent } from "./message-body.js";
import { h } from "./preact.js";

/**
 * @param {Room} room
 * @param {string} targetId
 */
export function findPlainTarget(room, targetId) {
  return store.decryption.getPlainEvent(room.id, room.targets.findTarget(targetId));
}

/**
 * The message that a reply or an edit refers to.
 * @param {{target: MatrixEvent | null | undefined, displayName: string, showTarget: () => void}} props
 */
export function Quotation({ target, displayName, showTarget }) {
  if (!target) return h("p", { class: "quotation detail" }, getText(target === null ? "targetUnavailable" : "loading"));
  return h(
    "button",
    { type: "button", class: "quotation", onClick: showTarget },
    h("span", { class: "detail" }, h(UserName, { userId: target.sender, displayName })),
    h("span", { dir: "auto" }, summarizeEvent(target)),
  );
}
