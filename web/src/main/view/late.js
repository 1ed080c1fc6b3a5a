/** @import { Room } from "../model/room.js" */
import { notifyChange } from "../model/changes.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { renderMessage } from "./message.js";
import { h, useLayoutEffect, useRef } from "./preact.js";
import { listVisibleRows, measureContents } from "./scroller.js";

/** @param {{room: Room}} props */
export function LatePanel({ room }) {
  const { late } = room;
  const { page, pageTokens } = late;
  const nextToken = page?.nextToken;
  const hasFailed = store.sync.failure || late.listTask.error;
  const hintKey = page?.events.length === 0 ? "nothingLate" : "latestFirst";
  const element = useRef(/** @type {HTMLElement | null} */ (null));
  useLayoutEffect(() => {
    late.visibleIds = element.current ? listVisibleRows(element.current).map((row) => row.eventId) : [];
    if (element.current) late.contentBounds = measureContents(element.current, late.visibleIds);
  });
  return h(
    "section",
    { key: pageTokens.length, ref: element, class: "scrolling", onScroll: notifyChange },
    h("h3", null, getText("lateHeading")),
    hasFailed
      ? h("p", { class: "note warning" }, getText("listMayBeIncomplete"))
      : h("p", { class: "detail" }, getText(page ? hintKey : "loading")),
    h(
      "ol",
      { id: "late-list" },
      page?.events.map((event, index) => renderMessage(room, event, { arrivalTime: page.arrivalTimes[index] })),
    ),
    nextToken && h(Button, { label: "nextPage", action: () => late.selectPage([...pageTokens, nextToken]) }),
    pageTokens.length > 0 &&
      h(Button, { label: "previousPage", action: () => late.selectPage(pageTokens.slice(0, -1)) }),
  );
}
