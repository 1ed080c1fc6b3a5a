/** @import { Report } from "../model/abuse.js" */
/** @import { Room } from "../model/room.js" */
import { closeReport, fetchReports, isIgnored, listIgnoredIds, sendReport, setIgnored } from "../model/abuse.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { Task } from "../model/task.js";
import { formatTime, getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { showConfirmation, showDialog } from "./dialog.js";
import { h, useState } from "./preact.js";
import { getRoomTitle } from "./room-list.js";

const POLL_INTERVAL_MILLIS = 5000;

/** @param {{room: Room, eventId: string}} props `eventId` is empty for the whole room */
export function ReportButton({ room, eventId }) {
  /** @param {string} reason */
  const action = async (reason) => {
    await sendReport(room.id, eventId, reason.trim());
    showDialog({ closeLabel: "close", renderContent: () => h("p", { id: "question" }, getText("reportSent")) });
  };
  const question = getText(eventId ? "confirmReport" : "confirmRoomReport", { room: getRoomTitle(room) });
  return h(Button, {
    label: eventId ? "report" : "reportRoom",
    action: () => showConfirmation({ question, label: "report", asksReason: true, action }),
  });
}

/** @param {{userId: string}} props */
export function IgnoreButton({ userId }) {
  if (isIgnored(userId)) return h(Button, { label: "stopIgnoring", action: () => setIgnored(userId, false) });
  const question = getText("confirmIgnore", { target: userId });
  return h(Button, {
    label: "ignore",
    action: () => showConfirmation({ question, label: "ignore", action: () => setIgnored(userId, true) }),
  });
}

export function IgnoredUserList() {
  return h(
    "ul",
    { id: "ignored-list", class: "rows" },
    listIgnoredIds().map((userId) => h("li", { key: userId }, h("bdi", null, userId), h(IgnoreButton, { userId }))),
  );
}

/**
 * The open reports of a room, for its moderators.
 * @param {{room: Room}} props
 */
export function ReportList({ room }) {
  const [list] = useState(() => ({ task: new Task(POLL_INTERVAL_MILLIS), reports: /** @type {Report[]} */ ([]) }));
  if (!room.state.hasPower(ownUserId, "redact")) return null;
  const loadReports = async () => {
    list.reports = await fetchReports(room.id);
  };
  if (!document.hidden) list.task.startIfDue(loadReports);
  /** @param {Report} report */
  const renderReport = (report) =>
    h(
      "li",
      { key: report.id },
      h(
        "div",
        null,
        h(
          "p",
          { class: "detail" },
          getText(report.event_id ? "messageReportedBy" : "roomReported", {
            user: report.user_id ?? "",
            target: report.sender ?? "",
            time: formatTime(report.received_ts),
          }),
        ),
        h("p", { dir: "auto" }, report.reason),
      ),
      report.event_id && h(Button, { label: "open", action: () => store.selectEvent(room, report.event_id ?? "") }),
      h(Button, { label: "closeReport", action: () => closeReport(room.id, report).then(loadReports) }),
    );
  return (
    list.reports.length > 0 && [
      h("h3", null, getText("reportCount", { count: list.reports.length })),
      h("ul", { id: "report-list", class: "rows" }, list.reports.map(renderReport)),
    ]
  );
}
