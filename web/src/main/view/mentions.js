/** @import { Room } from "../model/room.js" */
import { createNameFilter } from "../model/folding.js";
import { ownUserId } from "../model/storage.js";
import { UserName } from "./controls.js";
import { h } from "./preact.js";

const MAX_SUGGESTION_COUNT = 5;
/** The draft's last word, if it starts with @ and is no whole user ID. */
const OPEN_MENTION = /(^|\s)@([^\s:@]*)$/;

/**
 * Offers the members whom the end of the draft may name.
 * @param {{room: Room, focusDraft: () => void}} props
 */
export function MentionPicker({ room, focusDraft }) {
  const match = OPEN_MENTION.exec(room.draftText);
  if (!match) return null;
  room.startMembersRequest();
  const matchesName = createNameFilter(match[2]);
  /** @type {string[]} */
  const userIds = [];
  for (const userId of room.state.listUserIds("join")) {
    if (userId !== ownUserId && matchesName(`${userId} ${room.getDisplayName(userId)}`)) userIds.push(userId);
    if (userIds.length === MAX_SUGGESTION_COUNT) break;
  }
  /** @param {string} userId */
  const insertMention = (userId) => {
    room.setDraft(`${room.draftText.slice(0, match.index)}${match[1]}${userId} `);
    focusDraft();
  };
  return (
    userIds.length > 0 &&
    h(
      "div",
      { id: "mentions", class: "banner actions" },
      userIds.map((userId) =>
        h(
          "button",
          { key: userId, type: "button", onClick: () => insertMention(userId) },
          h(UserName, { userId, displayName: room.getDisplayName(userId) }),
        ),
      ),
    )
  );
}
