import { checkCausality } from "./check-causality.js";
import { checkExports } from "./check-exports.js";
import { checkFinalReads, findFinalReplicas } from "./check-final-reads.js";
import { checkRenderings } from "./check-renderings.js";
import { checkRepairs } from "./check-repairs.js";
import { checkSends } from "./check-sends.js";
import { checkTimelines } from "./check-timelines.js";
import { DecoderPool } from "./decoder-pool.js";
import { Report } from "./report.js";
import { Run } from "./run.js";

/**
 * @typedef {object} Context
 * @property {Run} run
 * @property {Report} report
 * @property {import("./room.js").Room[]} rooms
 * @property {Map<string, import("./room.js").RoomEvent>} eventsById
 * @property {import("./moderation.js").PossibleModeration[]} possibleModeration By room.
 * @property {Map<number, import("./replica.js").Replica>[]} finalReplicas By room, then server.
 * @property {Set<string>} lostStateKeys "TYPE STATE_KEY" of each state event that a client sent or saw, and no export holds.
 */

/** "FILE ROOM SERVER" for each line without which a check would pass vacuously. @param {Context} context */
function listRequiredLines({ run, finalReplicas }) {
  /** @type {Set<string>} */
  const lines = new Set();
  run.finalGroups.forEach((groups, room) => {
    for (const group of groups.filter((servers) => finalReplicas[room].has(servers[0]))) {
      // Every host compares its export with the same server's summary, so all hosts are compared with each other.
      lines.add(`summaries ${room} ${group[0]}`);
      const historyServers = [group[0], group[(group.length - 1) >> 1], group.at(-1)];
      for (const server of group.filter((index) => run.servers[index].isLocal)) {
        const files = ["timelines", "summaries", ...(historyServers.includes(server) ? ["states", "histories"] : [])];
        for (const file of files) lines.add(`${file} ${room} ${server}`);
      }
    }
  });
  return lines;
}

/** @param {string} directory @param {DecoderPool} pool @param {Report} report */
async function runChecks(directory, pool, report) {
  const run = new Run(directory);
  const exported = await checkExports(run, pool, report);
  if (exported === null) return;
  for (const replicas of exported.replicas) checkCausality(replicas, report);
  const finalReplicas = findFinalReplicas(run, exported.replicas, report);
  const context = { run, report, ...exported, finalReplicas, lostStateKeys: new Set() };
  checkRepairs(context);
  const missingLines = listRequiredLines(context);
  const table = await checkRenderings(context, pool);
  const confirmations = await checkSends(context);
  await checkTimelines(context, table, confirmations, missingLines);
  await checkFinalReads(context, table, missingLines);
  for (const [file, room, server] of [...missingLines].map((line) => line.split(" "))) {
    report.addViolation("record", { room: Number(room), server: Number(server) }, `${file} has no entry`);
  }
}

/** Checks the run record in `directory`. An unreadable record is a violation. @param {string} directory */
export async function checkRun(directory) {
  const report = new Report();
  const pool = new DecoderPool();
  try {
    await runChecks(directory, pool, report);
  } catch (error) {
    report.addViolation("record", {}, `cannot read the run record: ${error instanceof Error ? error.stack : error}`);
  }
  await pool.stopWorkers();
  return report;
}
