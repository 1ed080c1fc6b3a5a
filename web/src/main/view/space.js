/** @import { Room } from "../model/room.js" */
/** @import { ChildRoom } from "../model/spaces.js" */
import { startJoin } from "../model/actions.js";
import { SPACE_CHILD_TYPE } from "../model/events.js";
import {
  addChild,
  createChildRoom,
  fetchChildren,
  getChildServer,
  listChildIds,
  removeChild,
} from "../model/spaces.js";
import { store } from "../model/store.js";
import { Task } from "../model/task.js";
import { getText } from "../text/translate.js";
import { Button, ErrorText, Field, Form } from "./controls.js";
import { showConfirmation } from "./dialog.js";
import { KnockButton } from "./knocks.js";
import { h, useState } from "./preact.js";
import { getRoomTitle, renderJoinState } from "./room-list.js";

const RELOAD_INTERVAL_MILLIS = 30_000;

/**
 * Lists the rooms of a space, in place of a chat.
 * @param {{room: Room}} props
 */
export function SpacePanel({ room: space }) {
  const [list] = useState(() => ({
    task: new Task(RELOAD_INTERVAL_MILLIS),
    childIds: "",
    children: /** @type {ChildRoom[] | undefined} */ (undefined),
  }));
  const childIds = listChildIds(space);
  if (list.childIds !== childIds.join()) list.task.cancelDelay();
  if (!document.hidden)
    list.task.startIfDue(async () => {
      list.children = await fetchChildren(space);
      list.childIds = childIds.join();
    });
  const canEdit = space.state.canSendState(SPACE_CHILD_TYPE);
  const hiddenCount = list.children && list.childIds === childIds.join() ? childIds.length - list.children.length : 0;
  return h(
    "section",
    { id: "space", class: "scrolling" },
    h(ErrorText, { error: list.task.error }),
    list.children
      ? h(
          "ul",
          { class: "rows" },
          list.children.map((child) => renderChild(space, child, canEdit)),
        )
      : h("p", { class: "detail" }, getText("loading")),
    childIds.length === 0 && h("p", { class: "detail" }, getText("spaceIsEmpty")),
    hiddenCount > 0 && h("p", { class: "detail" }, getText("hiddenSpaceRooms", { count: hiddenCount })),
    canEdit && [
      h(
        Form,
        { label: "create", action: ({ name }) => createChildRoom(space, name) },
        h(Field, { label: "newSpaceRoom", name: "name", autocapitalize: "sentences", required: true }),
      ),
      renderAddForm(space, childIds),
    ],
  );
}

/**
 * @param {Room} space
 * @param {ChildRoom} child
 * @param {boolean} canEdit
 */
function renderChild(space, child, canEdit) {
  const { room_id: roomId, topic, num_joined_members: count } = child;
  const name = child.name ?? child.canonical_alias ?? getText("unnamedRoom");
  const confirmRemoval = () =>
    showConfirmation({
      question: getText("confirmRemoveChild", { room: name, space: getRoomTitle(space) }),
      label: "remove",
      action: () => removeChild(space, roomId),
    });
  return h(
    "li",
    { key: roomId },
    h(
      "div",
      null,
      h("bdi", null, name),
      h("p", { class: "detail", dir: "auto" }, topic ?? (count > 0 && getText("memberCount", { count }))),
    ),
    renderEntryButton(child, name, getChildServer(space, roomId)),
    canEdit && h(Button, { label: "remove", action: confirmRemoval }),
  );
}

/**
 * @param {ChildRoom} child
 * @param {string} name
 * @param {string} serverName
 */
function renderEntryButton({ room_id: roomId, join_rule: joinRule }, name, serverName) {
  const section = store.rooms.get(roomId)?.section;
  const join = store.joins.entriesByAddress.get(roomId);
  if (section === "join") return h(Button, { label: "open", action: () => store.selectRoom(roomId) });
  if (join) return renderJoinState(join);
  if (store.knocks.ownByRoomId.get(roomId)?.isRefused === false)
    return h("p", { class: "detail" }, getText("knockPending"));
  return joinRule === "knock" && section !== "invite"
    ? h(KnockButton, { address: roomId, name, serverName })
    : h(Button, { label: "join", class: "primary", action: () => startJoin(roomId, name, serverName) });
}

/**
 * @param {Room} space
 * @param {string[]} childIds
 */
function renderAddForm(space, childIds) {
  const rooms = [...store.rooms.values()].filter(
    (room) => room.section === "join" && room !== space && room.getExplicitName() && !childIds.includes(room.id),
  );
  return (
    rooms.length > 0 &&
    h(
      Form,
      { label: "addToSpace", action: ({ roomId }) => addChild(space, roomId) },
      h(
        "label",
        null,
        getText("existingRoom"),
        h(
          "select",
          { name: "roomId" },
          rooms.map((room) => h("option", { key: room.id, value: room.id }, getRoomTitle(room))),
        ),
      ),
    )
  );
}
