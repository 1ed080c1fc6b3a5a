// Verifies the exports of docs/admin-api.md and builds each room's event graph from them.
import { existsSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { CertificateStore } from "./certificates.js";
import { decodeEvent } from "./event-encoding.js";
import { computeId, formatId } from "./identifiers.js";
import { readJsonLines } from "./json-lines.js";
import { PossibleModeration } from "./moderation.js";
import { Replica } from "./replica.js";
import { ExportError } from "./report.js";
import { Room } from "./room.js";
import { SignatureQueue } from "./signature-queue.js";

/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/** @typedef {import("./run.js").Run} Run */
/** @typedef {import("./report.js").Report} Report */

const MAX_CONTENT_BYTES = 65536;

class ExportReader {
  /** In the export's order. @type {RoomEvent[]} */
  events = [];
  /** For each event index in this export, whether a signature covers it. @type {boolean[]} */
  #covered = [];
  /** @type {Map<string, import("./certificates.js").Origin>} */
  #origins = new Map();

  /** @param {Room} room @param {number} server @param {CertificateStore} certificates @param {SignatureQueue} signatures @param {Report} report */
  constructor(room, server, certificates, signatures, report) {
    this.room = room;
    this.server = server;
    this.certificates = certificates;
    this.signatures = signatures;
    this.report = report;
  }

  /** Returns false if a violation ended the export early. @param {string} path */
  async readExport(path) {
    /** @type {string | undefined} */
    let eventId;
    try {
      await readJsonLines(
        path,
        (line) => {
          eventId = line.event_id;
          this.#readLine(line);
        },
        () => this.signatures.waitForCapacity(),
      );
      if (this.events.length === 0) throw new ExportError("record", `${path} has no events`);
    } catch (error) {
      if (!(error instanceof ExportError)) throw error;
      this.#addViolation(error.check, eventId, error.message);
      return false;
    }
    for (const { index, id } of this.events) {
      if (this.#covered[index]) continue;
      this.#addViolation("signature_coverage", formatId(id), "no signature of its origin covers the event");
    }
    return true;
  }

  /** @param {import("./report.js").CheckName} check @param {string | undefined} eventId @param {string} message */
  #addViolation(check, eventId, message) {
    this.report.addViolation(check, { room: this.room.index, server: this.server, event_id: eventId }, message);
  }

  /** @param {any} line */
  #readLine(line) {
    if (line.root_certificate !== undefined) {
      this.certificates.addRootCertificate(line.root_certificate);
    } else if (line.certificate !== undefined) {
      const origin = this.certificates.addServerCertificate(line.certificate);
      this.#origins.set(origin.key, origin);
    } else {
      const event = this.#readEvent(line);
      const verdict = event.isAccepted ? "accepted" : "rejected";
      if (line.verdict !== verdict) {
        const message = `${event.type} by ${event.sender} has verdict ${line.verdict}, expected ${verdict}`;
        this.#addViolation("verdict", line.event_id, message);
      }
      if (line.signature !== null) this.#addSignature(event, line.signature);
    }
  }

  /** @param {{event_id: string, encoded: string, content: string}} line */
  #readEvent(line) {
    const encoded = Buffer.from(line.encoded, "base64");
    const id = computeId(encoded);
    if (formatId(id) !== line.event_id) throw new ExportError("event_id", `the encoding hashes to ${formatId(id)}`);
    const decoded = decodeEvent(encoded);
    const content = Buffer.from(line.content, "base64");
    if (content.length > MAX_CONTENT_BYTES) throw new ExportError("event_encoding", `${content.length} content bytes`);
    if (computeId(content) !== decoded.contentHash) throw new ExportError("content_hash", "content has another hash");
    const origin = this.#origins.get(decoded.originKey);
    if (!origin) throw new ExportError("certificate", "the export has no certificate for the origin key");

    const event = this.room.eventsById.get(id) ?? this.room.addEvent(id, decoded, origin, content);
    if (event.room !== this.room) throw new ExportError("event_structure", "the event belongs to another room");
    if (this.#covered[event.index] !== undefined) throw new ExportError("event_structure", "the event occurs twice");
    if (this.room.getCitations(event.index).some((index) => this.#covered[index] === undefined)) {
      throw new ExportError("event_structure", "the event precedes an event that it cites");
    }
    // Filling without holes keeps the array dense when the export's order differs from the room's.
    while (this.#covered.length < event.index) this.#covered.push(/** @type {any} */ (undefined));
    this.#covered[event.index] = false;
    this.events.push(event);
    return event;
  }

  /** @param {RoomEvent} event @param {string} signature */
  #addSignature(event, signature) {
    /** @type {RoomEvent | undefined} */
    let link = event;
    for (; link && !this.#covered[link.index]; link = link.previous) this.#covered[link.index] = true;
    if (event.signature === signature) return;
    event.signature = signature;
    this.report.addCount("signatures");
    this.signatures.addSignature(event.origin.key, event.id, signature, () =>
      this.#addViolation("signature", formatId(event.id), `the signature of ${event.origin.name} is invalid`),
    );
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
 * @param {Run} run @param {Report} report
 */
export async function checkExports(run, report) {
  const signatures = new SignatureQueue();
  try {
    return await readExports(run, signatures, report);
  } finally {
    await signatures.finishVerification();
  }
}

/** @param {Run} run @param {SignatureQueue} signatures @param {Report} report */
async function readExports(run, signatures, report) {
  const certificates = new CertificateStore();
  /** @type {Map<string, RoomEvent>} */
  const eventsById = new Map();
  const rooms = run.rooms.map(({ room_id: roomId }, index) => new Room(index, roomId, eventsById));
  /** @type {Replica[][]} */
  const replicas = [];
  const possibleModeration = [];
  let isComplete = true;
  for (const [index, files] of listExports(run).entries()) {
    const room = rooms[index];
    const readers = [];
    for (const { server, path } of files) {
      const reader = new ExportReader(room, server, certificates, signatures, report);
      if (await reader.readExport(path)) readers.push(reader);
      else isComplete = false;
    }
    const possible = new PossibleModeration(room);
    possibleModeration.push(possible);
    replicas.push(readers.map((reader) => new Replica(room, reader.server, reader.events, possible)));
    if (files.length === 0) continue;
    checkForks(room, run, report);
    report.addCount("rooms");
    report.addCount("exports", readers.length);
    report.addCount("events", room.events.length);
    report.addCount("state_events", room.stateGraph.table.events.length - 1);
    report.addCount("state_resolutions", room.stateGraph.resolutionCount);
  }
  report.addCount("certificates", certificates.originsByKey.size);
  return isComplete ? { rooms, replicas, eventsById, possibleModeration } : null;
}
