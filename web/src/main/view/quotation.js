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
  const target = room.targets.findTarget(targetId);
  return store.decryption.getPlainEvent(target?.room_id ?? room.id, target);
}

/**
 * The message that a reply or an edit refers to.
 * @param {{room: Room, target: MatrixEvent | null | undefined, displayName: string, isWhole?: boolean}} props
 */
export function Quotation({ room, target, displayName, isWhole }) {
  if (!target) return h("p", { class: "quotation detail" }, getText(target === null ? "targetUnavailable" : "loading"));
  const showTarget = () => store.selectEvent(store.rooms.get(target.room_id ?? "") ?? room, target.event_id);
  return h(
    "button",
    { type: "button", class: isWhole ? "quotation whole" : "quotation", onClick: showTarget },
    h("span", { class: "detail" }, h(UserName, { userId: target.sender, displayName })),
    h("span", { dir: "auto" }, summarizeEvent(target)),
  );
}
