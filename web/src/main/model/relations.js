/** @import { MatrixEvent } from "./events.js" */
import { applyRedactions, ENCRYPTED_TYPE, isRedacted, TRANSACTION_ID_PROPERTY, toText } from "./events.js";

/** The quotation with which older clients start the body of a reply. */
const REPLY_FALLBACK = /^(?:> [^\n]*\n)+\n/;

/**
 * Returns the ID of the event that `event` answers or edits, or an empty string.
 * @param {MatrixEvent} event
 */
export function getTargetId(event) {
  const relation = event.content["m.relates_to"];
  const repliedId = relation?.is_falling_back === true ? "" : toText(relation?.["m.in_reply_to"]?.event_id);
  return repliedId || toText(relation?.event_id);
}

/** @param {MatrixEvent} event */
export function isEdit({ type, content, state_key: stateKey }) {
  const hasNewContent = type === ENCRYPTED_TYPE || content["m.new_content"] instanceof Object;
  return content["m.relates_to"]?.rel_type === "m.replace" && stateKey === undefined && hasNewContent;
}

/**
 * @param {MatrixEvent} edit
 * @param {MatrixEvent} original
 */
export function isValidEdit(edit, original) {
  return (
    isEdit(edit) &&
    edit.content["m.relates_to"].event_id === original.event_id &&
    edit.sender === original.sender &&
    edit.type === original.type &&
    original.state_key === undefined &&
    !isEdit(original)
  );
}

/**
 * @param {MatrixEvent} event
 * @returns {MatrixEvent | undefined}
 */
export function findLatestEdit(event) {
  return isRedacted(event) ? undefined : event.unsigned?.["m.relations"]?.["m.replace"];
}

/**
 * Returns the content to show for `event`: that of its latest edit, if it has one.
 * @param {MatrixEvent} event
 * @returns {MatrixEvent["content"]}
 */
export function getCurrentContent(event) {
  if (event.type === ENCRYPTED_TYPE) return {};
  const edit = isEdit(event) ? event : findLatestEdit(event);
  if (edit) return edit.content["m.new_content"];
  const { content } = event;
  // This page adds no quotation, so one in its own messages was typed.
  const mayHaveFallback = content["m.relates_to"]?.["m.in_reply_to"] && !content[TRANSACTION_ID_PROPERTY];
  return mayHaveFallback ? { ...content, body: toText(content.body).replace(REPLY_FALLBACK, "") } : content;
}

/**
 * Returns whether a redaction among `newEvents` removes the latest edit of `event`. Only the server knows the edit before it.
 * @param {MatrixEvent} event
 * @param {MatrixEvent[]} newEvents
 */
export function losesEdit(event, newEvents) {
  const edit = findLatestEdit(event);
  return edit !== undefined && newEvents.some(({ redacts }) => redacts === edit.event_id);
}

/**
 * Returns `events` after the edits and redactions among `newEvents`.
 * @param {MatrixEvent[]} events
 * @param {MatrixEvent[]} newEvents
 */
export function applyChanges(events, newEvents) {
  const newEdits = applyRedactions(newEvents, newEvents).filter(isEdit);
  return applyRedactions(events, newEvents).map((event) => {
    const formerEdit = findLatestEdit(event);
    const edits = newEdits.filter((edit) => isValidEdit(edit, event) && !isRedacted(event));
    if (formerEdit && !losesEdit(event, newEvents)) edits.push(formerEdit);
    const latestEdit = edits.sort(compareEdits).at(-1);
    if (latestEdit === formerEdit) return event;
    return { ...event, unsigned: { ...event.unsigned, "m.relations": { "m.replace": latestEdit } } };
  });
}

/**
 * @param {MatrixEvent} a
 * @param {MatrixEvent} b
 */
function compareEdits(a, b) {
  return a.origin_server_ts - b.origin_server_ts || (a.event_id < b.event_id ? -1 : 1);
}
