// Checks the summaries, /state and /messages that servers gave after a converged run.
import { isDeepStrictEqual } from "node:util";
import { decodeEventList } from "./check-renderings.js";
import { hasRedactableContent } from "./client-content.js";
import { REDACTION } from "./event-types.js";
import { computeDigest, formatId } from "./identifiers.js";
import { readJsonLines } from "./json-lines.js";
import { isShowable } from "./room.js";
import { findMergedLevels } from "./served-levels.js";

/** @typedef {import("./check-run.js").Context} Context */
/** @typedef {import("./replica.js").Replica} Replica */
/** @typedef {import("./check-renderings.js").EventTable} EventTable */

/**
 * For each room, the replica that each server of a final group must equal. Empty unless the run converged.
 * @param {import("./run.js").Run} run @param {Replica[][]} replicas @param {import("./report.js").Report} report
 */
export function findFinalReplicas(run, replicas, report) {
  return run.finalGroups.map((groups, room) => {
    /** @type {Map<number, Replica>} */
    const byServer = new Map();
    for (const group of groups) {
      const [first, ...others] = replicas[room].filter((replica) => group.includes(replica.server));
      if (!first) report.addViolation("record", { room }, `no server of group [${group}] has an export`);
      if (!first || !run.isConverged) continue;
      for (const server of group) byServer.set(server, first);
      report.addCount("void_events", first.moderation.voidEvents.size);
      report.addCount("redacted_events", first.moderation.redactedBecause.size);
      report.addCount("erased_events", first.moderation.erasedEvents.length);
      report.addCount("labeled_events", first.moderation.labeledEvents.size);
      for (const other of others.filter((replica) => !isDeepStrictEqual(replica.held, first.held))) {
        byServer.set(other.server, other);
        const message = `the export (${other.eventCount} events) differs from server ${first.server}'s (${first.eventCount})`;
        report.addViolation("divergence", { room, server: other.server }, message);
      }
    }
    return byServer;
  });
}

/** @param {Context} context @param {Replica} replica @param {any} line */
function checkSummary({ report }, replica, { room, server, summary }) {
  const expected = {
    event_count: replica.eventCount,
    tips: replica.tips
      .map((tip) => tip.id)
      .sort()
      .map((id) => formatId(id)),
    events_digest: computeDigest(replica.tips),
    state_digest: computeDigest([
      ...new Set([...replica.stateEvents, ...replica.entryWinners.map(({ event }) => event)]),
    ]),
  };
  const mismatch = Object.entries(expected).find(([field, value]) => !isDeepStrictEqual(summary?.[field], value));
  if (!mismatch) return;
  const [field, value] = mismatch;
  report.addViolation(
    field === "state_digest" ? "final_state" : server === replica.server ? "summary" : "divergence",
    { room, server },
    `${field} is ${summary?.[field]}, but the export of server ${replica.server} gives ${value}`.slice(0, 500),
  );
}

/**
 * Decodes a history or a state, and checks the redaction and the label of each event.
 * @param {Context} context @param {Replica} replica @param {any} line @param {EventTable} table
 */
function readFinalList(context, { moderation }, line, table, isState = false) {
  const { tableIndexes, eventIndexes } = decodeEventList(context, table, line, isState);
  // A table line has the `unsigned` of its first rendering, which can come from another group.
  const checksUnsigned = context.run.finalGroups[line.room].length === 1;
  for (const tableIndex of tableIndexes) {
    const { event, isRedacted, redactedBecause, isLabeled } = table.renderings[tableIndex];
    if (!event) continue;
    /** @param {"redaction" | "label"} check @param {string} message */
    const addViolation = (check, message) =>
      context.report.addViolation(
        check,
        { room: line.room, server: line.server, event_id: formatId(event.id) },
        message,
      );
    const redaction = moderation.redactedBecause.get(event);
    const expectedBecause = redaction && formatId(redaction.id);
    if (isRedacted !== (redaction !== undefined && hasRedactableContent(event))) {
      addViolation(
        "redaction",
        redaction ? `not redacted by ${expectedBecause}` : "redacted, but no redaction has effect",
      );
    } else if (checksUnsigned && redactedBecause !== expectedBecause) {
      addViolation("redaction", `redacted_because is ${redactedBecause}, expected ${expectedBecause}`);
    }
    if (checksUnsigned && isLabeled !== moderation.labeledEvents.has(event)) {
      addViolation(
        "label",
        `concurrent_with_ban of an event by ${event.sender} is ${isLabeled}, expected ${!isLabeled}`,
      );
    }
  }
  return { tableIndexes, eventIndexes };
}

/** @param {Context} context @param {Replica} replica @param {any} line @param {EventTable} table */
function checkState(context, replica, line, table) {
  const missingIds = new Set(replica.stateEvents.filter((event) => event.type !== REDACTION).map((event) => event.id));
  /** @param {string} id @param {string} message */
  const addViolation = (id, message) =>
    context.report.addViolation(
      "final_state",
      { room: line.room, server: line.server, event_id: formatId(id) },
      message,
    );
  const { tableIndexes, eventIndexes } = readFinalList(context, replica, line, table, true);
  const merged = findMergedLevels(replica.room.stateGraph, replica.frontier);
  if (merged) {
    missingIds.delete(merged.replaced.id);
    if (!tableIndexes.some((index) => table.renderings[index].line?.id === merged.id)) missingIds.add(merged.id);
  }
  for (const index of eventIndexes.filter((index) => index >= 0)) {
    const { id, type, stateKey } = replica.room.events[index];
    if (!missingIds.delete(id)) addViolation(id, `/state has this (${type}, ${stateKey}), unlike the resolved state`);
  }
  for (const id of missingIds) addViolation(id, "/state lacks this event of the resolved state");
}

/** @param {Context} context @param {Replica} replica @param {any} line @param {EventTable} table */
function checkHistory(context, replica, line, table) {
  const { room, moderation } = replica;
  const actual = readFinalList(context, replica, line, table).eventIndexes.filter((index) => {
    const event = room.events[index];
    if (index < 0 || !moderation.isHidden(event)) return true;
    const location = { room: line.room, server: line.server, event_id: formatId(event.id) };
    if (moderation.voidEvents.has(event)) context.report.addViolation("seal", location, "/messages has a void event");
    else context.report.addViolation("redaction", location, "/messages has a redaction without effect");
    return false;
  });
  const expected = replica.getHistoryOrder().filter((event) => isShowable(event) && !moderation.isHidden(event));
  let offset = 0;
  while (offset < expected.length && actual[offset] === expected[offset].index) offset++;
  if (offset === expected.length && offset === actual.length) return;
  const [actualId, expectedId] = [replica.room.events[actual[offset]], expected[offset]].map((event) =>
    event ? formatId(event.id) : "no event",
  );
  context.report.addViolation(
    "history_order",
    { room: line.room, server: line.server },
    `/messages has ${actualId} at offset ${offset} of ${actual.length}, expected ${expectedId} of ${expected.length}`,
  );
}

/**
 * @param {Context} context @param {EventTable} table
 * @param {Set<string>} missingLines "FILE ROOM SERVER" for each required line not read yet.
 */
export async function checkFinalReads(context, table, missingLines) {
  const checks = { summaries: checkSummary, states: checkState, histories: checkHistory };
  for (const [file, checkLine] of Object.entries(checks)) {
    await readJsonLines(context.run.getPath(file), (line) => {
      missingLines.delete(`${file} ${line.room} ${line.server}`);
      const replica = context.finalReplicas[line.room].get(line.server);
      if (!replica) return;
      checkLine(context, replica, line, table);
      context.report.addCount(file);
    });
  }
}
