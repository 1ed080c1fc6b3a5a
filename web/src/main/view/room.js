/** @import { Room } from "../model/room.js" */

import { forgetRoom } from "../model/actions.js";
import { toText } from "../model/events.js";
import { isSpace } from "../model/spaces.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { getSuccessorId } from "../model/upgrades.js";
import { getText } from "../text/translate.js";
import { Composer } from "./composer.js";
import { Button } from "./controls.js";
import { LatePanel } from "./late.js";
import { NetworkBanners, NetworkPanel } from "./network.js";
import { PeoplePanel } from "./people.js";
import { Fragment, h } from "./preact.js";
import { formatLateCount } from "./room-badges.js";
import { getRoomTitle } from "./room-list.js";
import { PinnedMessages } from "./room-settings.js";
import { SpacePanel } from "./space.js";
import { TimelineView } from "./timeline.js";
import { renderPredecessorLinks, renderSuccessorLink } from "./upgrade.js";

/** The tabs of a room. Each name is also the key of the tab's text. */
const PANELS = /** @type {const} */ ([
  { name: "chat", component: ChatPanel },
  { name: "network", component: NetworkPanel },
  { name: "late", component: LatePanel },
  { name: "people", component: PeoplePanel },
]);

/** A space has no chat. Its first tab keeps the name under which the store opens every room. */
const SPACE_PANELS = /** @type {const} */ ([{ name: "chat", component: SpacePanel }, PANELS[1], PANELS[3]]);

const REMOVAL_KEYS = /** @type {const} */ ({
  ban: "youWereBanned",
  unban: "youWereUnbanned",
  kick: "youWereKicked",
  canceledJoin: "yourJoinWasCanceled",
  missing: "yourRoomIsMissing",
});

/** @param {{room: Room}} props */
export function RoomView({ room }) {
  const isJoined = room.section === "join";
  const knockCount = store.knocks.listKnocks(room).length;
  const lateCount = formatLateCount(room);
  const panels = isJoined && isSpace(room) ? SPACE_PANELS : PANELS;
  const panel = panels.find(({ name }) => isJoined && name === store.panel) ?? panels[0];
  return h(
    "main",
    { id: "room" },
    h(
      "header",
      null,
      h(
        "button",
        { id: "close-room", type: "button", "aria-label": getText("allRooms"), onClick: () => store.selectRoom("") },
        "‹",
      ),
      h(
        "div",
        null,
        h("h2", { id: "room-name", dir: "auto" }, getRoomTitle(room)),
        room.isEncrypted() && h("p", { id: "encrypted-room", class: "detail" }, getText("roomEncrypted")),
        h("p", { id: "room-topic", class: "detail", dir: "auto" }, toText(room.state.getContent("m.room.topic").topic)),
      ),
    ),
    isJoined &&
      h(
        "div",
        { id: "tabs" },
        panels.map(({ name, component }) =>
          h(
            "button",
            {
              type: "button",
              "aria-current": name === panel.name,
              title: name === "late" && lateCount ? getText("lateBadge", { count: lateCount }) : undefined,
              onClick: () => store.selectPanel(name),
            },
            getText(component === SpacePanel ? "spaceRooms" : name),
            name === "people" && knockCount > 0 && h("span", { class: "count", "aria-hidden": true }, knockCount),
            name === "late" && lateCount && h("span", { class: "count", "aria-hidden": true }, lateCount),
          ),
        ),
      ),
    isJoined && h(NetworkBanners, { room }),
    h(panel.component, { room }),
  );
}

/** @param {{room: Room}} props */
function ChatPanel({ room }) {
  const [current, ...earlierRooms] = store.directChats.listRooms(room);
  const isReplaced = getSuccessorId(room) !== "";
  return h(
    Fragment,
    null,
    (room === current ? earlierRooms : [current]).map((other) => renderChatLink(other, other === current)),
    renderPredecessorLinks(room),
    h(PinnedMessages, { room }),
    h(TimelineView, { room }),
    isReplaced && renderSuccessorLink(room),
    room.section !== "join"
      ? h(RemovalNotice, { room })
      : ((room === current && !isReplaced) || room.hasDraft() || room.draftRelation) && h(Composer, { room }),
  );
}

/**
 * @param {Room} room another room of the same direct chat
 * @param {boolean} isCurrent whether the chat continues there
 */
function renderChatLink(room, isCurrent) {
  return h(
    "p",
    { key: room.id, class: "banner chat-link" },
    getText(isCurrent ? "chatContinuesElsewhere" : "chatHasEarlierRoom"),
    h(Button, { label: "open", action: () => store.selectRoom(room.id) }),
  );
}

/** @param {{room: Room}} props */
function RemovalNotice({ room }) {
  const { sender = ownUserId, content = {} } = room.getOwnMemberEvent() ?? {};
  const cause = room.getRemovalCause();
  const reason = cause === "ban" || cause === "kick" ? toText(content.reason) : "";
  return h(
    "div",
    { id: "removal", class: "banner error stack", role: "alert" },
    h("p", null, getText(cause ? REMOVAL_KEYS[cause] : "youLeft", { user: sender, room: getRoomTitle(room) })),
    reason && h("p", null, getText("reasonGiven", { reason })),
    room.hasDraft() && h("p", null, getText("yourDraft", { text: room.getUnsentText() })),
    h(Button, { label: "forgetRoom", action: () => forgetRoom(room) }),
  );
}
