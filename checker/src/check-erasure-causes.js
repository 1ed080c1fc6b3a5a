// An honest origin confirms an erasure only for a redaction that no revocation which it holds contests (docs/spec/erasure.md).
import { appendToList } from "./collections.js";
import { formatId } from "./identifiers.js";
import { includesEvent } from "./state-graph.js";

/** @typedef {import("./room.js").RoomEvent} RoomEvent */

/**
 * @param {import("./room.js").Room} room @param {import("./moderation.js").PossibleModeration} possible
 * @param {import("./run.js").Run} run @param {import("./report.js").Report} report
 */
export function checkErasureCauses(room, possible, run, report) {
  const judgedOrigins = run.findJudgedOrigins(room.index);
  /** @type {Map<RoomEvent, RoomEvent[]>} */
  const redactionsByTarget = new Map();
  for (const [redaction, target] of possible.redactions) appendToList(redactionsByTarget, target, redaction);
  const mayLackRedaction = run.servers.some((server) => server.diskLosses.length > 0);
  for (const [target, erasures] of possible.erasures) {
    const redactions = redactionsByTarget.get(target) ?? [];
    if (!judgedOrigins.has(target.origin.name) || redactions.some(({ sender }) => sender === target.sender)) continue;
    // Only an origin's own confirmation shows what it held when it signed. A requested proof is published later.
    const [{ origin, frontierAfter }] = erasures;
    const isOwnConfirmation = erasures.length === 1 && origin.name === target.origin.name;
    const isContested = (/** @type {RoomEvent} */ redaction) =>
      isOwnConfirmation &&
      possible.revocations.listForRedaction(redaction).some((event) => includesEvent(frontierAfter, event));
    if (redactions.length === 0 ? mayLackRedaction : !redactions.every(isContested)) continue;
    const cause =
      redactions.length === 0 ? "without a valid redaction" : "despite a concurrent revocation that it held";
    const location = { room: room.index, event_id: formatId(target.id) };
    report.addViolation("erasure_cause", location, `${target.origin.name} erased the content ${cause}`);
  }
}
