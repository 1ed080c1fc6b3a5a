/** @import { MatrixEvent } from "../model/events.js" */
import { toMediaUri } from "../model/downloads.js";
import { isRedacted, toText } from "../model/events.js";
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

/**
 * The content of a message. It is the only component that depends on the message's type.
 * @param {{event: MatrixEvent}} props
 */
export function MessageBody({ event }) {
  if (isRedacted(event)) return h("p", { class: "removed" }, getText("messageRemoved"));
  const text = event.type === "m.room.message" ? toText(event.content.body) : "";
  if (event.type === "m.room.message" && toMediaUri(event.content.url)) {
    const hasCaption = text && text !== getFileName(event.content);
    return [h(Attachment, { content: event.content }), hasCaption && h(LinkedText, { text })];
  }
  return text ? h(LinkedText, { text }) : h("p", { class: "removed" }, getText("messageUnsupported"));
}

/** @param {{text: string}} props */
export function LinkedText({ text }) {
  return h(
    "p",
    { class: "text", dir: "auto" },
    text
      .split(LINK)
      .map((part, index) =>
        index % 2 === 0 ? part : h("a", { href: part, dir: "ltr", target: "_blank", rel: "noopener noreferrer" }, part),
      ),
  );
}
