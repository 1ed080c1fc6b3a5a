/** @import { Room } from "../model/room.js" */
/** @import { TextKey } from "../text/translate.js" */

import { hidesEarlierMessages, inviteUser, leaveRoom, resolveUserId } from "../model/actions.js";
import { getServerName, POWER_TYPE } from "../model/events.js";
import { createNameFilter } from "../model/folding.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { IgnoreButton, ReportButton, ReportList } from "./abuse.js";
import { Button, Field, Form, UserName } from "./controls.js";
import { showConfirmation } from "./dialog.js";
import { renderKnockList } from "./knocks.js";
import { renderServerActions, renderUserActions } from "./moderation.js";
import { INVITE_LABELS } from "./network.js";
import { h, useState } from "./preact.js";
import { DirectMessageButton, UserField } from "./room-forms.js";
import { getRoomTitle } from "./room-list.js";
import { RoomSettings } from "./room-settings.js";
import { UpgradeButton } from "./upgrade.js";

const MAX_ROWS = 100;
const ROLE_LABELS = /** @type {const} */ ({
  creator: "labelCreator",
  administrator: "labelAdministrator",
  moderator: "labelModerator",
  member: false,
});
const SEAL_LABELS = /** @type {const} */ ({ none: false, automatic: "labelAutoSealed", manual: "labelSealed" });

/**
 * Lists a room's people and servers, with the actions that the user's power permits.
 * @param {{room: Room}} props
 */
export function PeoplePanel({ room }) {
  const { state } = room;
  const [searchText, setSearchText] = useState("");
  // The target of a seal and a moderator stay listed after they have left, so that they can be unsealed or demoted.
  const userIds = [
    ...new Set([
      ...state.listUserIds("join", "invite", "ban"),
      ...state.listSealTargets("user"),
      ...state.listPromotedUserIds(),
    ]),
  ].sort();
  // Former members come last, and only for those who can ban or seal them.
  if (state.hasPower(ownUserId, "ban")) {
    const listedIds = new Set(userIds);
    userIds.push(
      ...state
        .listFormerMemberIds()
        .filter((userId) => !listedIds.has(userId))
        .sort(),
    );
  }
  const serverNames = [...new Set([...userIds.map(getServerName), ...state.listSealTargets("server")])];
  const matchesName = createNameFilter(searchText);
  const matchingIds = userIds.filter((userId) => matchesName(`${userId} ${state.getDisplayName(userId)}`));
  const matchingServers = serverNames.filter(matchesName).sort();
  /** @param {{currentTarget: HTMLInputElement}} event */
  const handleSearch = ({ currentTarget }) => setSearchText(currentTarget.value);
  return h(
    "section",
    { class: "scrolling" },
    h("p", { id: "room-address", class: "detail" }, getText("roomAddressIs", { address: state.getAlias() || room.id })),
    h(RoomSettings, { room }),
    h(ReportList, { room }),
    renderKnockList(room),
    state.hasPower(ownUserId, "invite") &&
      h(
        Form,
        { label: "invite", action: async ({ user }) => confirmInvite(room, await resolveUserId(user)) },
        h(UserField, { label: "invitePerson" }),
      ),
    h(Field, { label: "findPerson", name: "search", type: "search", onInput: handleSearch }),
    renderList("people-list", "people", matchingIds, (userId) => renderPerson(room, userId)),
    store.sync.failure || room.membersTask.error
      ? h("p", { class: "note warning" }, getText("listMayBeIncomplete"))
      : !room.membersTask.isCurrent() && h("p", { class: "detail" }, getText("loading")),
    renderList("server-list", "servers", matchingServers, (name) => renderServer(room, name)),
    h(UpgradeButton, { room }),
    h(ReportButton, { room, eventId: "" }),
    h(Button, { label: "leaveRoom", action: () => confirmLeave(room) }),
  );
}

/**
 * @param {string} id
 * @param {TextKey} titleKey
 * @param {string[]} names
 * @param {(name: string) => import("preact").ComponentChild} renderRow
 */
function renderList(id, titleKey, names, renderRow) {
  const parameters = { title: getText(titleKey), shown: MAX_ROWS, count: names.length };
  return [
    h("h3", null, getText(names.length > MAX_ROWS ? "partialListHeading" : "listHeading", parameters)),
    h("ul", { id, class: "rows" }, names.slice(0, MAX_ROWS).map(renderRow)),
  ];
}

/**
 * @param {Room} room
 * @param {string} userId
 */
function renderPerson(room, userId) {
  const { state } = room;
  const membership = state.getMembership(userId);
  const delivery = room.network.status?.undelivered_invites?.find((invite) => invite.user_id === userId);
  return h(
    "li",
    { key: userId },
    h(
      "div",
      null,
      h(UserName, { userId, displayName: state.getDisplayName(userId) }),
      renderLabels([
        ROLE_LABELS[state.getRole(userId)],
        membership === "invite" && "labelInvited",
        membership === "invite" && (INVITE_LABELS[delivery?.state ?? ""] ?? false),
        membership === "leave" && "notMember",
        membership === "ban" && "labelBanned",
        SEAL_LABELS[state.getSealKind("user", userId)],
      ]),
    ),
    h(
      "div",
      { class: "actions" },
      userId !== ownUserId &&
        membership === "join" &&
        h(DirectMessageButton, { userId, prefersEncryption: room.isEncrypted() }),
      userId !== ownUserId && membership === "join" && h(IgnoreButton, { userId }),
      renderUserActions(room, userId),
    ),
  );
}

/**
 * @param {Room} room
 * @param {string} name
 */
function renderServer(room, name) {
  return h(
    "li",
    { key: name },
    h("div", null, h("bdi", null, name), renderLabels([SEAL_LABELS[room.state.getSealKind("server", name)]])),
    h("div", { class: "actions" }, renderServerActions(room, name)),
  );
}

/** @param {(TextKey | false)[]} keys */
function renderLabels(keys) {
  return h("p", { class: "detail" }, keys.flatMap((key) => (key ? getText(key) : [])).join(getText("listSeparator")));
}

/** @param {Room} room */
async function confirmLeave(room) {
  if (!room.membersTask.isCurrent()) await room.loadMembers();
  const warningKey = room.state.canSendState(POWER_TYPE) ? "lastModerator" : "lastModeratorCannotPromote";
  showConfirmation({
    question: getText("confirmLeave", { room: getRoomTitle(room) }),
    warning: room.state.isLastModerator() ? getText(warningKey) : undefined,
    label: "leaveRoom",
    action: () => leaveRoom(room),
  });
}

/**
 * Asks first if the invite would disclose a direct chat, as it does in rooms that other clients or earlier releases created.
 * @param {Room} room
 * @param {string} userId
 */
async function confirmInvite(room, userId) {
  const action = () => inviteUser(room, userId);
  const isDirectChat = !room.getExplicitName() && room.heroIds.length === 1;
  const isThirdUser = isDirectChat && ![ownUserId, ...room.heroIds].includes(userId);
  if (!isThirdUser || (await hidesEarlierMessages(room))) return action();
  return showConfirmation({
    question: getText("confirmDisclosingInvite", { target: userId }),
    label: "invite",
    action,
  });
}
