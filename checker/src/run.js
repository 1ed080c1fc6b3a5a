// run.json of docs/internals/run-record.md, and the fault schedule that its steps imply.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { getServerName } from "./identifiers.js";

/** @typedef {{startMs: number, endMs: number}} Interval */
/**
 * @typedef {object} Server
 * @property {string} name
 * @property {boolean} isLocal Whether it ran on the host of this record.
 * @property {boolean} isHonest
 * @property {Interval[]} outages From a kill or pause to the end of the next start or resume.
 * @property {Interval[]} diskLosses From the snapshot, or -Infinity for a wipe, to the loss of the writes since.
 */

/** @param {string | number} ranges For example "0-4,6". */
function parseIndexRanges(ranges) {
  return String(ranges)
    .split(",")
    .flatMap((range) => {
      const [first, last = first] = range.split("-").map(Number);
      return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
    });
}

/** @param {Interval[]} intervals @param {number} startMs @param {number} endMs */
export function overlapsAny(intervals, startMs, endMs) {
  return intervals.some((interval) => interval.startMs <= endMs && startMs <= interval.endMs);
}

export class Run {
  /** @param {string} directory */
  constructor(directory) {
    const json = JSON.parse(readFileSync(join(directory, "run.json"), "utf8"));
    this.hostDirectory = join(directory, `host-${json.host_index}`);
    /** @type {number} */
    this.clockErrorMs = json.clock_error_ms;
    /** @type {{room_id: string, servers: number[]}[]} */
    this.rooms = json.rooms;
    /** @type {boolean} */
    this.isConverged = json.converged;
    /** @type {Server[]} */
    this.servers = json.servers.map((/** @type {any} */ { name, host, behavior }) => ({
      name,
      isLocal: host === json.host_index,
      isHonest: behavior === null,
      outages: [],
      diskLosses: [],
    }));
    this.serversByName = new Map(this.servers.map((server) => [server.name, server]));
    /** By room. Empty for a room without an honest local member, which other hosts check. @type {number[][][]} */
    this.finalGroups = this.rooms.map(({ servers }, room) =>
      servers.some((index) => this.servers[index].isLocal && this.servers[index].isHonest)
        ? json.final_groups[room]
        : [],
    );
    /** From a cut or block to the next heal. @type {Interval[]} */
    this.splits = [];
    /** The awaits, whose duration the runner judges by the rates of the links. @type {Interval[]} */
    this.awaits = [];
    this.#readFaults(json.steps);
    this.hasLocalDiskLoss = this.servers.some((server) => server.isLocal && server.diskLosses.length > 0);
  }

  /** Only an honest origin with its disk must bring an event back to a server that lost it. @param {unknown} sender */
  mayLoseEventsOf(sender) {
    const origin = this.serversByName.get(getServerName(String(sender)));
    return origin !== undefined && (!origin.isHonest || origin.diskLosses.length > 0);
  }

  /**
   * Whether all of `servers` ran without a split for `durationMs` on end, at some time within `period`.
   * @param {Server[]} servers @param {Interval} period @param {number} durationMs
   */
  hasContact(servers, period, durationMs) {
    const faults = [...this.splits, ...servers.flatMap((server) => server.outages)];
    return [period.startMs, ...faults.map((fault) => fault.endMs + 1)].some(
      (startMs) =>
        startMs >= period.startMs &&
        startMs + durationMs <= period.endMs &&
        !overlapsAny(faults, startMs, startMs + durationMs),
    );
  }

  /** The path of one of this host's record files. @param {string} name */
  getPath(name) {
    return join(this.hostDirectory, `${name}.jsonl.gz`);
  }

  /**
   * The honest servers, by name, whose events in `room` this host answers for: its own, and those outside the room.
   * @param {number} room
   */
  findJudgedOrigins(room) {
    const members = new Set(this.rooms[room].servers);
    const servers = this.servers.filter((server, index) => server.isHonest && (server.isLocal || !members.has(index)));
    return new Map(servers.map((server) => [server.name, server]));
  }

  /** @param {{step: {do: string, servers?: string}, start_ms: number, end_ms: number}[]} steps */
  #readFaults(steps) {
    const snapshotTimes = new Map();
    const killedIndexes = new Set();
    for (const { step, start_ms: stepStartMs, end_ms: stepEndMs } of steps) {
      const startMs = stepStartMs - this.clockErrorMs;
      const endMs = stepEndMs + this.clockErrorMs;
      if (["cut", "block", "await_delivery"].includes(step.do)) this.splits.push({ startMs, endMs: Infinity });
      if (step.do === "heal") for (const split of this.splits) split.endMs = Math.min(split.endMs, endMs);
      if (step.do === "await_convergence") this.awaits.push({ startMs, endMs });
      for (const index of step.servers === undefined ? [] : parseIndexRanges(step.servers)) {
        const { outages, diskLosses } = this.servers[index];
        const openOutage = outages.find((outage) => outage.endMs === Infinity);
        if (["kill", "pause"].includes(step.do) && !openOutage) outages.push({ startMs, endMs: Infinity });
        if (step.do === "kill") killedIndexes.add(index);
        if (step.do === "start") killedIndexes.delete(index);
        if (["start", "resume"].includes(step.do) && openOutage && !killedIndexes.has(index)) openOutage.endMs = endMs;
        if (step.do === "snapshot_disk") snapshotTimes.set(index, startMs);
        if (step.do === "restore_disk") diskLosses.push({ startMs: snapshotTimes.get(index), endMs });
        if (step.do === "wipe_disk") diskLosses.push({ startMs: -Infinity, endMs });
      }
    }
  }
}
