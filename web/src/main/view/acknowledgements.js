/** @import { Room } from "../model/room.js" */
/** @import { Acknowledgements } from "../model/urgent.js" */
import { getServerName } from "../model/events.js";
import { Task } from "../model/task.js";
import { fetchAcknowledgements } from "../model/urgent.js";
import { getText } from "../text/translate.js";
import { ErrorText, UserName } from "./controls.js";
import { showDialog } from "./dialog.js";
import { h, memoizeComponent, useState } from "./preact.js";

const MIN_POLL_INTERVAL_MILLIS = 2000;
/** A response has about 30 bytes for each member. */
const POLL_MILLIS_PER_MEMBER = 2;
/** Up to this many members, the list of each server is expanded at first. */
const MAX_EXPANDED_MEMBER_COUNT = 50;

/** @typedef {{name: string, pending: string[], acknowledged: string[], lacksMessage: boolean}} ServerGroup */

const MemoizedServerRow = memoizeComponent(ServerRow);

/**
 * Shows by server who has acknowledged a message, and keeps that current.
 * @param {Room} room
 * @param {string} eventId
 */
export function showAcknowledgements(room, eventId) {
  const task = new Task(MIN_POLL_INTERVAL_MILLIS + POLL_MILLIS_PER_MEMBER * room.joinedCount);
  /** @type {ServerGroup[] | undefined} */
  let groups;
  showDialog({
    closeLabel: "close",
    renderContent: () => {
      if (!document.hidden)
        task.startIfDue(async () => {
          groups = groupByServer(await fetchAcknowledgements(room.id, eventId));
        });
      return h(
        "div",
        { id: "acknowledgements", class: "stack" },
        groups ? renderGroups(room, groups) : h("h3", { id: "question" }, getText("loading")),
        h(ErrorText, { error: task.error }),
      );
    },
  });
}

/**
 * The servers that lack the message come first, and those without a pending user last.
 * @param {Acknowledgements} response
 * @returns {ServerGroup[]}
 */
function groupByServer({ acknowledged, pending, pending_servers: pendingServers }) {
  /** @type {Map<string, ServerGroup>} */
  const groupsByName = new Map();
  /** @param {string} name */
  const getGroup = (name) => {
    const group = groupsByName.get(name) ?? { name, pending: [], acknowledged: [], lacksMessage: false };
    groupsByName.set(name, group);
    return group;
  };
  for (const userId of pending) getGroup(getServerName(userId)).pending.push(userId);
  for (const userId of acknowledged) getGroup(getServerName(userId)).acknowledged.push(userId);
  for (const name of pendingServers) getGroup(name).lacksMessage = true;
  /** @param {ServerGroup} group */
  const getRank = (group) => (group.lacksMessage ? 0 : group.pending.length > 0 ? 1 : 2);
  return [...groupsByName.values()].sort((a, b) => getRank(a) - getRank(b) || a.name.localeCompare(b.name));
}

/**
 * @param {Room} room
 * @param {ServerGroup[]} groups
 */
function renderGroups(room, groups) {
  const count = groups.reduce((sum, group) => sum + group.acknowledged.length, 0);
  const total = groups.reduce((sum, group) => sum + group.pending.length, count);
  const lackingCount = groups.filter((group) => group.lacksMessage).length;
  const hasNames = room.membersTask.isCurrent();
  return [
    h("h3", { id: "question" }, getText("acknowledgedBy", { count, total })),
    lackingCount > 0 && h("p", { class: "note warning" }, getText("serversLackMessage", { count: lackingCount })),
    h(
      "div",
      { class: "rows" },
      groups.map((group) =>
        h(MemoizedServerRow, {
          key: group.name,
          room,
          group,
          hasNames,
          isExpanded: total <= MAX_EXPANDED_MEMBER_COUNT,
        }),
      ),
    ),
  ];
}

/** @param {{room: Room, group: ServerGroup, hasNames: boolean, isExpanded: boolean}} props */
function ServerRow({ room, group, isExpanded }) {
  const [isOpen, setOpen] = useState(isExpanded);
  const { name, pending, acknowledged, lacksMessage } = group;
  if (isOpen) room.startMembersRequest();
  /** @param {Event} event */
  const handleToggle = (event) => setOpen(/** @type {HTMLDetailsElement} */ (event.currentTarget).open);
  /**
   * @param {string} userId
   * @param {boolean} hasAcknowledged
   */
  const renderUser = (userId, hasAcknowledged) =>
    h(
      "li",
      { key: userId },
      h("div", null, h(UserName, { userId, displayName: room.getDisplayName(userId) })),
      h(
        "span",
        { class: hasAcknowledged ? "label" : "label warning" },
        getText(hasAcknowledged ? "acknowledged" : "notAcknowledged"),
      ),
    );
  return h(
    "details",
    { open: isOpen, onToggle: handleToggle },
    h(
      "summary",
      null,
      h("bdi", null, name),
      " ",
      h(
        "span",
        { class: "detail" },
        getText("countOfTotal", { count: acknowledged.length, total: acknowledged.length + pending.length }),
      ),
      " ",
      lacksMessage && h("span", { class: "label error" }, getText("serverLacksMessage")),
    ),
    isOpen &&
      h(
        "ul",
        null,
        pending.map((userId) => renderUser(userId, false)),
        acknowledged.map((userId) => renderUser(userId, true)),
      ),
  );
}
