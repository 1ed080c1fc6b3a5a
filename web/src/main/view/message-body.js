/** @import { MatrixEvent } from "../model/events.js" */
/** @import { FileRequest } from "../model/file-requests.js" */
import { findFileSource } from "../model/downloads.js";
import { isRedacted, REACTION_TYPE, toText } from "../model/events.js";
import { createWordFilter } from "../model/folding.js";
import { findLatestEdit, getCurrentContent, isEdit } from "../model/relations.js";
import { getText } from "../text/translate.js";
import { Attachment, getFileName } from "./attachment.js";
import { h } from "./preact.js";

/** It excludes invisible characters, so a link's text is its target, and the marks that no space needs to follow. */
const LINK_CHARACTER = String.raw`[^\s\p{C}<>"()“”„«»‹›…—。、，．！？；：（）「」『』【】《》〈〉።፣]`;
/** A web address without the punctuation after it. */
const LINK = new RegExp(
  String.raw`(https?://(?:${LINK_CHARACTER}|\(${LINK_CHARACTER}*\))+(?<![\p{Terminal_Punctuation}\p{Quotation_Mark}\]]))`,
  "iu",
);

const GEO_URI = /^geo:(-?\d{1,2}(?:\.\d{1,20})?),(-?\d{1,3}(?:\.\d{1,20})?)(?=$|[,;])/i;
const GEO_ACCURACY = /;u=(\d{1,8}(?:\.\d+)?)(?=$|;)/i;
/** The types whose content has a body, and may have a file. */
const BODY_TYPES = ["m.room.message", "m.sticker"];
/** Clients ignore the further answers of a poll. */
const MAX_ANSWER_COUNT = 20;
const PLACEHOLDER_KEYS = /** @type {const} */ ({
  pending: "messageDecrypting",
  missingKey: "messageLacksKey",
  invalid: "messageUndecryptable",
  decrypted: "messageUnsupported",
});

/**
 * The content of a message. This module alone depends on the message's type.
 * @param {{event: MatrixEvent, fileRequest: FileRequest | undefined, searchTerm?: string}} props
 */
export function MessageBody({ event, fileRequest, searchTerm }) {
  const content = getCurrentContent(event);
  const source = BODY_TYPES.includes(event.type) && findFileSource(content);
  const [geoUri, latitude, longitude] =
    (content.msgtype === "m.location" && GEO_URI.exec(toText(content.geo_uri))) || [];
  const coordinates = geoUri ? `${latitude}, ${longitude}` : "";
  const accuracyMeters = Number(geoUri && GEO_ACCURACY.exec(content.geo_uri)?.[1]);
  const body = getPlainText(event);
  const text = geoUri && `\n${body}`.endsWith(`\n${coordinates}`) ? body.slice(0, -coordinates.length).trim() : body;
  if (!text && !source && !geoUri) return h("p", { class: "removed" }, summarizeEvent(event));
  const answers = findPoll(event)?.answers;
  return [
    source && h(Attachment, { eventId: event.event_id, source, content, request: fileRequest }),
    text && !(source && text === getFileName(content)) && h(LinkedText, { text, searchTerm }),
    geoUri && h("a", { class: "location", href: geoUri, dir: "ltr" }, coordinates),
    accuracyMeters > 0 && h("p", { class: "detail" }, getText("accuracy", { count: Math.ceil(accuracyMeters) })),
    Array.isArray(answers) && [
      h(
        "ul",
        { class: "answers" },
        answers.slice(0, MAX_ANSWER_COUNT).map((answer) => h("li", { dir: "auto" }, getPollText(answer))),
      ),
      h("p", { class: "removed" }, getText("pollUnsupported")),
    ],
    (findLatestEdit(event) || isEdit(event)) && h("p", { class: "edited detail" }, getText("edited")),
    event.hasUnreadableEdit && h("p", { class: "note warning" }, getText("editUndecryptable")),
  ];
}

/**
 * Returns the text of `event`, or a placeholder.
 * @param {MatrixEvent} event
 */
export function summarizeEvent(event) {
  const placeholderKey = PLACEHOLDER_KEYS[event.decryptionState ?? "decrypted"];
  return getPlainText(event) || getText(isRedacted(event) ? "messageRemoved" : placeholderKey);
}

/** @param {MatrixEvent} event */
function getPlainText(event) {
  if (event.type.endsWith(".poll.end") && !isRedacted(event)) return getText("pollEnded");
  // Some clients encrypt a reaction, which then has a row like any encrypted event.
  if (event.type === REACTION_TYPE) return toText(event.content["m.relates_to"]?.key);
  return BODY_TYPES.includes(event.type)
    ? toText(getCurrentContent(event).body)
    : getPollText(findPoll(event)?.question);
}

/** @param {MatrixEvent} event */
function findPoll(event) {
  const content = getCurrentContent(event);
  return event.type.endsWith(".poll.start") ? (content["m.poll"] ?? content[event.type]) : undefined;
}

/** @param {any} part the question or an answer of a poll, in the stable or the unstable format */
function getPollText(part) {
  return toText(part?.["org.matrix.msc1767.text"]) || toText(part?.["m.text"]) || toText(part?.["m.text"]?.[0]?.body);
}

/** @param {{text: string, searchTerm?: string}} props */
export function LinkedText({ text, searchTerm }) {
  return h(
    "p",
    { class: "text", dir: "auto" },
    text
      .split(LINK)
      .map((part, index) =>
        index % 2 === 0
          ? markMatches(part, searchTerm)
          : h("a", { href: part, dir: "ltr", target: "_blank", rel: "noopener noreferrer" }, part),
      ),
  );
}

/**
 * @param {string} text
 * @param {string | undefined} searchTerm
 */
function markMatches(text, searchTerm) {
  if (!searchTerm) return text;
  const isMatch = createWordFilter(searchTerm);
  return text.split(/(\s+)/).map((word) => (isMatch(word) ? h("mark", null, word) : word));
}
