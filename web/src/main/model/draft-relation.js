/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { toText } from "./events.js";
import { getCurrentContent } from "./relations.js";
import { ownUserId } from "./storage.js";

const USER_ID = /(?<!\w)@[a-z0-9._=/+-]+:[a-z0-9.-]*[a-z0-9]/g;
const EDITABLE_TYPES = ["m.text", "m.emote", "m.notice"];

/**
 * @typedef {object} DraftRelation makes a text a reply or an edit. It is stored with the draft, and then in the outbox.
 * @property {string} eventId
 * @property {{sender: string, threadId: string}} [reply]
 * @property {{msgtype: string, previousDraft: string}} [edit]
 */

/** @param {MatrixEvent} event */
export function isEditable(event) {
  return (
    event.sender === ownUserId && event.type === "m.room.message" && EDITABLE_TYPES.includes(event.content.msgtype)
  );
}

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 */
export function startReply(room, { event_id: eventId, sender, content }) {
  const relation = content["m.relates_to"];
  const threadId = relation?.rel_type === "m.thread" ? toText(relation.event_id) : "";
  room.setDraft(getOwnDraft(room), { eventId, reply: { sender, threadId } });
}

/**
 * @param {Room} room
 * @param {MatrixEvent} event
 */
export function startEdit(room, event) {
  const edit = { msgtype: event.content.msgtype, previousDraft: getOwnDraft(room) };
  room.setDraft(toText(getCurrentContent(event).body), { eventId: event.event_id, edit });
}

/** @param {Room} room */
export function cancelRelation(room) {
  room.setDraft(getOwnDraft(room), null);
}

/**
 * Returns `relation` for the replacement of its room. An edit cannot cross rooms, so it becomes a reply to its message.
 * A thread stays in the old room.
 * @param {DraftRelation | null | undefined} relation
 * @returns {DraftRelation | null}
 */
export function convertForSuccessor(relation) {
  if (!relation) return null;
  return { eventId: relation.eventId, reply: { sender: relation.reply?.sender ?? ownUserId, threadId: "" } };
}

/**
 * Returns the draft of a new message, which a running edit has replaced in the composer.
 * @param {Room} room
 */
function getOwnDraft(room) {
  return room.draftRelation?.edit?.previousDraft ?? room.draftText;
}

/**
 * @param {string} body
 * @param {DraftRelation | null | undefined} relation
 * @returns {MatrixEvent["content"]}
 */
export function createTextContent(body, relation) {
  if (relation?.edit) {
    const { msgtype } = relation.edit;
    return {
      msgtype,
      body: `* ${body}`,
      "m.new_content": { msgtype, body },
      "m.relates_to": { rel_type: "m.replace", event_id: relation.eventId },
    };
  }
  const mentionedIds = body.match(USER_ID) ?? [];
  // Without the property, a server also looks for the recipients' names in the text.
  if (!relation?.reply)
    return { msgtype: "m.text", body, ...(mentionedIds.length > 0 && { "m.mentions": createMentions(mentionedIds) }) };
  const { sender, threadId } = relation.reply;
  return {
    msgtype: "m.text",
    body,
    "m.mentions": createMentions([sender, ...mentionedIds]),
    "m.relates_to": {
      ...(threadId && { rel_type: "m.thread", event_id: threadId }),
      "m.in_reply_to": { event_id: relation.eventId },
    },
  };
}

/** @param {string[]} userIds */
function createMentions(userIds) {
  return { user_ids: [...new Set(userIds)].filter((userId) => userId !== ownUserId) };
}
