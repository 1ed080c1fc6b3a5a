// Verifies the exports of docs/reference/admin-api.md and builds each room's event graph from them.
import { existsSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { CertificateStore } from "./certificates.js";
import { checkErasureCauses } from "./check-erasure-causes.js";
import { getExportedEvent } from "./decode-export.js";
import { findErasures, isValidProof } from "./erasure.js";
import { formatId } from "./identifiers.js";
import { PossibleModeration } from "./moderation.js";
import { Replica } from "./replica.js";
import { ExportError } from "./report.js";
import { Room } from "./room.js";

/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/** @typedef {import("./run.js").Run} Run */
/** @typedef {import("./report.js").Report} Report */

class ExportReader {
  /** In the export's order. @type {RoomEvent[]} */
  events = [];
  /** @type {Set<RoomEvent>} */
  #erasedEvents = new Set();
  /** For each event index in this export, whether a signature covers it. @type {boolean[]} */
  #covered = [];
  /** @type {Map<string, import("./certificates.js").Origin>} */
  #origins = new Map();

  #isMalformed = false;

  /** @param {Room} room @param {{server: number, path: string}} file @param {CertificateStore} certificates @param {Report} report */
  constructor(room, { server, path }, certificates, report) {
    this.room = room;
    this.server = server;
    this.path = path;
    this.certificates = certificates;
    this.report = report;
  }

  /** @param {ReturnType<typeof import("./decode-export.js").decodeExportLines>} batch */
  readBatch({ certificateLines, events, failure }) {
    if (this.#isMalformed) return;
    let row = -1;
    try {
      for (const line of certificateLines) this.#readCertificate(line);
      for (row = 0; row < events.rowCount; row++) this.#readEvent(getExportedEvent(events, row));
    } catch (error) {
      if (!(error instanceof ExportError)) throw error;
      failure = { check: error.check, eventId: row < 0 ? undefined : formatId(events.id[row]), message: error.message };
    }
    if (failure) this.#addViolation(failure.check, failure.eventId, failure.message);
    this.#isMalformed = failure !== undefined;
  }

  /** Returns false if a violation ended the export early. */
  finishExport() {
    if (this.#isMalformed) return false;
    if (this.events.length === 0) this.#addViolation("record", undefined, `${this.path} has no events`);
    for (const { index, id } of this.events) {
      if (this.#covered[index]) continue;
      this.#addViolation("signature_coverage", formatId(id), "no signature of its origin covers the event");
    }
    return this.events.length > 0;
  }

  /** @param {import("./report.js").CheckName} check @param {string | undefined} eventId @param {string} message */
  #addViolation(check, eventId, message) {
    this.report.addViolation(check, { room: this.room.index, server: this.server, event_id: eventId }, message);
  }

  /** @param {any} line */
  #readCertificate(line) {
    if (line.root_certificate !== undefined) {
      this.certificates.addRootCertificate(line.root_certificate);
    } else {
      const origin = this.certificates.addServerCertificate(line.certificate);
      this.#origins.set(origin.key, origin);
    }
  }

  /** @param {import("./decode-export.js").ExportedEvent} exported */
  #readEvent(exported) {
    const origin = this.#origins.get(exported.originKey);
    if (!origin) throw new ExportError("certificate", "the export has no certificate for the origin key");
    const { room } = this;
    const event = room.eventsById.get(exported.id) ?? room.addEvent(exported, origin);
    if (event.room !== room) throw new ExportError("event_structure", "the event belongs to another room");
    if (this.#covered[event.index] !== undefined) throw new ExportError("event_structure", "the event occurs twice");
    for (let offset = room.citationStarts[event.index]; offset < room.citationStarts[event.index + 1]; offset++) {
      if (this.#covered[room.citations[offset]] !== undefined) continue;
      throw new ExportError("event_structure", "the event precedes an event that it cites");
    }
    // Filling without holes keeps the array dense when the export's order differs from the room's.
    while (this.#covered.length < event.index) this.#covered.push(/** @type {any} */ (undefined));
    this.#covered[event.index] = false;
    this.events.push(event);

    const verdict = event.isAccepted ? "accepted" : "rejected";
    if (exported.verdict !== verdict) {
      const message = `${event.type} by ${event.sender} has verdict ${exported.verdict}, expected ${verdict}`;
      this.#addViolation("verdict", formatId(event.id), message);
    }
    if (exported.isSignatureValid !== null) this.#addSignature(event, exported.isSignatureValid);
    if (exported.erasure) {
      this.#erasedEvents.add(event);
      if (isValidProof(event, exported.erasure, this.certificates)) return;
      this.#addViolation("erasure", formatId(event.id), "the content is erased without a valid proof of its origin");
    } else if (event.erasedHash !== null) {
      Object.assign(event, { content: exported.content, erasedHash: null });
    }
  }

  /** @param {Replica} replica Of this export. */
  checkErasures(replica) {
    for (const { id } of replica.moderation.erasedEvents.filter((event) => !this.#erasedEvents.has(event))) {
      this.#addViolation("erasure", formatId(id), "the export has the content, and an erasure event that erases it");
    }
  }

  /** @param {RoomEvent} event @param {boolean} isValid */
  #addSignature(event, isValid) {
    /** @type {RoomEvent | undefined} */
    let link = event;
    for (; link && !this.#covered[link.index]; link = link.previous) this.#covered[link.index] = true;
    this.report.addCount("signatures");
    if (!isValid)
      this.#addViolation("signature", formatId(event.id), `the signature of ${event.origin.name} is invalid`);
  }
}

/** An honest server forks its chain only after it lost its disk. @param {Room} room @param {Run} run @param {Report} report */
function checkForks(room, run, report) {
  /** @type {Set<object>} */
  const extended = new Set();
  const judgedOrigins = run.findJudgedOrigins(room.index);
  for (const event of room.events) {
    if (!event.isAccepted) report.addCount("inert_events");
    const predecessor = event.previous ?? event.origin;
    if (extended.has(predecessor)) {
      report.addCount("forks");
      const server = judgedOrigins.get(event.origin.name);
      if (server?.diskLosses.length === 0) {
        const message = `${server.name} forked at sequence ${event.sequence} without a restore or wipe`;
        report.addViolation("honest_fork", { room: room.index, event_id: formatId(event.id) }, message);
      }
    }
    extended.add(predecessor);
  }
}

/** For each room, the export files and their servers. @param {Run} run */
function listExports(run) {
  /** @type {{server: number, path: string}[][]} */
  const exportsByRoom = run.rooms.map(() => []);
  const directory = join(run.hostDirectory, "exports");
  for (const name of existsSync(directory) ? readdirSync(directory).sort() : []) {
    const [room, server] = name.split(/[-.]/).map(Number);
    exportsByRoom[room].push({ server, path: join(directory, name) });
  }
  return exportsByRoom;
}

/**
 * Returns null if an export is malformed, because the other records cannot be compared with it.
 * @param {Run} run @param {import("./decoder-pool.js").DecoderPool} pool @param {Report} report
 */
export async function checkExports(run, pool, report) {
  const certificates = new CertificateStore();
  /** @type {Map<string, RoomEvent>} */
  const eventsById = new Map();
  const rooms = run.rooms.map(({ room_id: roomId }, index) => new Room(index, roomId, eventsById));
  const readersByRoom = listExports(run).map((files, index) =>
    files.map((file) => new ExportReader(rooms[index], file, certificates, report)),
  );
  for await (const { file, batch } of pool.decodeFiles("export", readersByRoom.flat())) file.readBatch(batch);

  /** @type {Replica[][]} */
  const replicas = [];
  const possibleModeration = [];
  let isComplete = true;
  for (const room of rooms) {
    const readers = readersByRoom[room.index].filter((reader) => reader.finishExport());
    isComplete &&= readers.length === readersByRoom[room.index].length;
    const possible = new PossibleModeration(room, findErasures(room, certificates));
    possibleModeration.push(possible);
    replicas.push(readers.map((reader) => new Replica(room, reader.server, reader.events, possible)));
    readers.forEach((reader, index) => reader.checkErasures(replicas[room.index][index]));
    if (readers.length === 0) continue;
    checkForks(room, run, report);
    checkErasureCauses(room, possible, run, report);
    report.addCount("rooms");
    report.addCount("exports", readers.length);
    report.addCount("events", room.events.length);
    report.addCount("state_events", room.stateGraph.table.events.length - 1);
    report.addCount("state_resolutions", room.stateGraph.resolutionCount);
  }
  report.addCount("certificates", certificates.originsByKey.size);
  return isComplete ? { rooms, replicas, eventsById, possibleModeration } : null;
}
