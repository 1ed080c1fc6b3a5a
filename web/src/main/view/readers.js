/** @import { MatrixEvent } from "../model/events.js" */
/** @import { Room } from "../model/room.js" */
import { fetchReaders } from "../model/readers.js";
import { getText } from "../text/translate.js";
import { Button, UserName } from "./controls.js";
import { showDialog } from "./dialog.js";
import { h } from "./preact.js";

const MAX_NAME_COUNT = 1000;

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 * @param {number} count
 */
export function renderReaderButton(room, event, count) {
  return h(Button, {
    label: "readBy",
    parameters: { count },
    class: "readers",
    action: () => showReaders(room, event),
  });
}

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 */
async function showReaders(room, event) {
  const [{ count, userIds }] = await fetchReaders(room.id, [event], MAX_NAME_COUNT);
  if (room.joinedCount <= MAX_NAME_COUNT) room.startMembersRequest();
  showDialog({
    closeLabel: "close",
    renderContent: () =>
      h(
        "div",
        { class: "stack" },
        h("h3", { id: "question" }, getText("readBy", { count })),
        h(
          "ul",
          { class: "rows" },
          userIds.map((userId) =>
            h("li", { key: userId }, h("div", null, h(UserName, { userId, displayName: room.getDisplayName(userId) }))),
          ),
        ),
        count > userIds.length && h("p", null, getText("unnamedReaders", { count: count - userIds.length })),
        h("p", { class: "detail" }, getText("readersHint")),
      ),
  });
}
