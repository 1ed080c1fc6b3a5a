/** @import { ReactionList } from "../model/reactions.js" */
/** @import { Room } from "../model/room.js" */
import { redactEvent } from "../model/actions.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { formatNumber, getText } from "../text/translate.js";
import { ErrorText, UserName, useAction } from "./controls.js";
import { showDialog } from "./dialog.js";
import { h } from "./preact.js";

const OFFERED_KEYS = ["👍", "👎", "✅", "❌", "❓", "⚠️", "🙏", "❤️"];
/** A message shows this many different reactions. Its dialog lists all. */
const MAX_SHOWN_KEY_COUNT = 12;

/**
 * Returns the senders of each key, the most frequent key first. A sender counts once for a key.
 * @param {ReactionList | undefined} list
 */
function groupSenders(list) {
  /** @type {Map<string, Set<string>>} */
  const sendersByKey = new Map();
  for (const { key, sender } of list?.reactions ?? [])
    sendersByKey.set(key, (sendersByKey.get(key) ?? new Set()).add(sender));
  return [...sendersByKey].sort(([, a], [, b]) => b.size - a.size);
}

/**
 * Removes the user's reaction with `key`, or queues one.
 * @param {Room} room
 * @param {string} targetId
 * @param {string} key
 */
async function toggleReaction(room, targetId, key) {
  const reactions = room.reactions.listsByTargetId.get(targetId)?.reactions ?? [];
  const ownReactions = reactions.filter((reaction) => reaction.sender === ownUserId && reaction.key === key);
  for (const { eventId } of ownReactions) await redactEvent(room, eventId);
  const isQueued = store.outbox.messages.some(
    (message) =>
      message.reactionTargetId === targetId && message.text === key && !message.eventId && !message.isRefused,
  );
  if (ownReactions.length === 0 && !isQueued) store.outbox.addMessage(room.id, key, { reactionTargetId: targetId });
}

/** @param {{room: Room, targetId: string, list: ReactionList, canReact: boolean}} props */
export function ReactionBar({ room, targetId, list, canReact }) {
  const { error, runAction } = useAction();
  const groups = groupSenders(list);
  return h(
    "div",
    { class: "reactions" },
    groups.slice(0, MAX_SHOWN_KEY_COUNT).map(([key, senders]) =>
      h(
        "button",
        {
          key,
          type: "button",
          disabled: !canReact,
          "aria-pressed": senders.has(ownUserId),
          onClick: () => runAction(() => toggleReaction(room, targetId, key)),
        },
        h("bdi", { class: "reaction-key" }, key),
        ` ${formatNumber(senders.size)}${list.isTruncated ? "+" : ""}`,
      ),
    ),
    groups.length > MAX_SHOWN_KEY_COUNT && "…",
    h(ErrorText, { error }),
  );
}

/**
 * @param {Room} room
 * @param {string} targetId
 */
export function showReactionDialog(room, targetId) {
  showDialog({
    closeLabel: "close",
    renderContent: (closeDialog) => h(ReactionPicker, { room, targetId, closeDialog }),
  });
}

/**
 * Offers the usual reactions, and lists who has sent which.
 * @param {{room: Room, targetId: string, closeDialog: () => void}} props
 */
function ReactionPicker({ room, targetId, closeDialog }) {
  const { error, runAction } = useAction();
  const sendersByKey = new Map(groupSenders(room.reactions.listsByTargetId.get(targetId)));
  return h(
    "div",
    { class: "stack" },
    h("h3", { id: "question" }, getText("react")),
    room.isEncrypted() && h("p", { class: "note warning" }, getText("reactionsNotEncrypted")),
    h(
      "div",
      { class: "reaction-picker" },
      OFFERED_KEYS.map((key) =>
        h(
          "button",
          {
            type: "button",
            "aria-pressed": sendersByKey.get(key)?.has(ownUserId) === true,
            onClick: () => runAction(() => toggleReaction(room, targetId, key).then(closeDialog)),
          },
          key,
        ),
      ),
    ),
    h(ErrorText, { error }),
    h(
      "ul",
      { class: "rows" },
      [...sendersByKey].flatMap(([key, senders]) =>
        [...senders].map((userId) =>
          h(
            "li",
            null,
            h("div", null, h(UserName, { userId, displayName: room.getDisplayName(userId) })),
            h("bdi", { class: "reaction-key" }, key),
          ),
        ),
      ),
    ),
  );
}
