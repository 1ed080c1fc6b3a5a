// Builds keys, certificates, events and run directories from the documents, without the checker's code.
import { generateKeyPairSync, hash, sign } from "node:crypto";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { gzipSync } from "node:zlib";

const ZERO_ID = Buffer.alloc(32);

export const computeHash = (bytes) => hash("sha256", bytes, "buffer");
const sortByBytes = (events) => events.toSorted((first, second) => Buffer.compare(first.id, second.id));

function encodeDer(tag, ...parts) {
  const body = Buffer.concat(parts.map((part) => Buffer.from(part)));
  const { length } = body;
  const header = length < 128 ? [length] : length < 256 ? [0x81, length] : [0x82, length >> 8, length & 255];
  return Buffer.concat([Buffer.from([tag, ...header]), body]);
}

/** Without `issuer`, returns a self-signed root. */
export function createIdentity(name, issuer, { generation = 1, keys = generateKeyPairSync("ed25519") } = {}) {
  const encodeName = (attribute, value) =>
    encodeDer(0x30, encodeDer(0x31, encodeDer(0x30, encodeDer(6, [0x55, 4, attribute]), encodeDer(12, value))));
  const algorithm = encodeDer(0x30, encodeDer(6, [0x2b, 0x65, 0x70]));
  const publicKeyInfo = keys.publicKey.export({ format: "der", type: "spki" });
  const signed = encodeDer(
    0x30,
    encodeDer(0xa0, encodeDer(2, [2])),
    encodeDer(2, [generation]),
    algorithm,
    encodeName(10, "Weft"),
    encodeDer(0x30, encodeDer(0x17, "700101000000Z"), encodeDer(0x18, "99991231235959Z")),
    issuer ? encodeName(3, name) : encodeName(10, "Weft"),
    publicKeyInfo,
  );
  const signature = sign(null, signed, (issuer?.keys ?? keys).privateKey);
  const certificate = encodeDer(0x30, signed, algorithm, encodeDer(3, [0], signature)).toString("base64");
  return { name, keys, key: publicKeyInfo.subarray(-32), certificate };
}

export function signEvent(identity, id) {
  return sign(null, Buffer.concat([Buffer.from("weft event v1\0"), id]), identity.keys.privateKey).toString("base64");
}

function encodeVarint(value) {
  return value < 128 ? [value] : [(value & 127) | 128, ...encodeVarint(value >>> 7)];
}

function encodeEvent({ room, origin, sequence, previous, parents, sender, type, stateKey, timestamp, contentBytes }) {
  const encodeString = (text) => [encodeVarint(Buffer.byteLength(text)), text];
  const timestampBytes = Buffer.alloc(8);
  timestampBytes.writeBigUInt64BE(BigInt(timestamp));
  const fields = [
    ...[[1], room, origin.key, encodeVarint(sequence), previous?.id ?? ZERO_ID],
    ...[encodeVarint(parents.length), ...parents.map((parent) => parent.id)],
    ...[...encodeString(sender), ...encodeString(type)],
    ...(stateKey === undefined ? [[0]] : [[1], ...encodeString(stateKey)]),
    ...[timestampBytes, computeHash(contentBytes)],
  ];
  return Buffer.concat(fields.map((field) => (Buffer.isBuffer(field) ? field : Buffer.from(field))));
}

/** A room whose servers are named s0, s1 and so on. */
export class RoomBuilder {
  root = createIdentity();
  events = [];
  heads = new Map();

  constructor(serverCount) {
    this.servers = Array.from({ length: serverCount }, (_, index) => createIdentity(`s${index}`, this.root));
  }

  get roomId() {
    return `!${this.events[0].id.toString("base64url")}`;
  }

  /** By default the event continues its server's chain and cites the last event. `fields` overrides any field. */
  addEvent(sender, type, content, fields = {}) {
    const origin = fields.origin ?? this.servers[Number(sender.split(":s")[1])];
    const previous = "previous" in fields ? fields.previous : this.heads.get(origin);
    const event = {
      room: this.events[0]?.id ?? ZERO_ID,
      sequence: (previous?.sequence ?? 0) + 1,
      parents: sortByBytes((fields.cites ?? this.events.slice(-1)).filter((cited) => cited !== previous)),
      timestamp: 1000 + this.events.length,
      contentBytes: Buffer.from(content === undefined ? "" : JSON.stringify(content)),
      verdict: "accepted",
      ...{ origin, previous, sender, type, content },
      ...fields,
    };
    event.encoded = (fields.alterEncoding ?? ((bytes) => bytes))(encodeEvent(event));
    event.id = computeHash(event.encoded);
    event.eventId = `$${event.id.toString("base64url")}`;
    this.heads.set(origin, event);
    this.events.push(event);
    return event;
  }

  /** Adds an event with the key and the marker of `revocation`. The remnant must keep the first property of `content`. */
  addRepair(sender, { type, stateKey, id }, content, fields) {
    const bits = [...id].map((idByte) => idByte.toString(2).padStart(8, "0")).join("");
    const marker = bits.replaceAll("0", " ").replaceAll("1", "\t");
    const contentBytes = Buffer.from(`{${marker}${JSON.stringify(content).slice(1)}`);
    return this.addState(sender, type, stateKey, content, { contentBytes, ...fields });
  }

  addState(sender, type, stateKey, content, fields) {
    return this.addEvent(sender, type, content, { stateKey, ...fields });
  }

  addMember(sender, target, membership, fields) {
    return this.addState(sender, "m.room.member", target, { membership }, fields);
  }

  addMessage(sender, body, fields) {
    return this.addEvent(sender, "m.room.message", { msgtype: "m.text", body }, fields);
  }

  addMerge(server, cites, fields) {
    return this.addEvent("", "", undefined, { origin: this.servers[server], cites, ...fields });
  }

  /** Creates a public room. */
  addSetup(creator, users, members, roomVersion = "12") {
    this.addState(creator, "m.room.create", "", { room_version: roomVersion });
    this.addMember(creator, creator, "join");
    this.addState(creator, "m.room.power_levels", "", { users });
    this.addState(creator, "m.room.join_rules", "", { join_rule: "public" });
    for (const member of members) this.addMember(member, member, "join");
    return [...this.events];
  }

  /** Signs only the ends of chains, unless `signsAll` is set. */
  createExport(events = this.events, signsAll = false) {
    const extended = new Set(events.map((event) => event.previous));
    return [
      { root_certificate: this.root.certificate },
      ...this.servers.map(({ certificate }) => ({ certificate })),
      ...events.map((event) => ({
        event_id: event.eventId,
        encoded: event.encoded.toString("base64"),
        content: event.contentBytes.toString("base64"),
        signature: signsAll || !extended.has(event) ? signEvent(event.origin, event.id) : null,
        verdict: event.verdict,
      })),
    ];
  }
}

/** The creator must be `@creator:s0`. */
export function renderEvent({ eventId, sender, type, stateKey, content, timestamp }, overrides = {}) {
  if (type === "m.room.create") content = { ...content, creator: sender };
  if (type === "m.room.power_levels") content = { ...content, users: { ...content.users, "@creator:s0": 100 } };
  if (type === "m.room.redaction") overrides = { redacts: content.redacts, ...overrides };
  return { event_id: eventId, sender, type, state_key: stateKey, content, origin_server_ts: timestamp, ...overrides };
}

export function createSummary(eventCount, tips, state) {
  const computeDigest = (events) => computeHash(Buffer.concat(sortByBytes(events).map(({ id }) => id))).toString("hex");
  return {
    event_count: eventCount,
    tips: sortByBytes(tips).map((tip) => tip.eventId),
    events_digest: computeDigest(tips),
    state_digest: computeDigest(state),
  };
}

/** A record of one room with no client activity. In `timelines`, `histories` and `states`, `events` holds renderings. */
export function createEmptyRecord(builder) {
  const indexes = builder.servers.map((_, index) => index);
  const run = {
    host_index: 0,
    clock_error_ms: 0,
    servers: builder.servers.map(({ name }) => ({ name, host: 0, behavior: null })),
    rooms: [{ room_id: builder.roomId, servers: indexes }],
    steps: [],
    final_groups: [[indexes]],
    converged: true,
  };
  return { run, sends: [], timelines: [], histories: [], states: [], summaries: [], exports: {} };
}

/** Writes `record` into a temporary directory for the duration of `useDirectory`. */
export async function withRunDirectory(record, useDirectory) {
  const directory = mkdtempSync(join(tmpdir(), "weft-checker-"));
  mkdirSync(join(directory, "host-0", "exports"), { recursive: true });
  writeFileSync(join(directory, "run.json"), JSON.stringify(record.run));
  function writeLines(name, lines) {
    const members = [gzipSync("")];
    for (let start = 0; start < lines.length; start += 10000) {
      const text = lines.slice(start, start + 10000).map((line) => `${JSON.stringify(line)}\n`);
      members.push(gzipSync(text.join(""), { level: 1 }));
    }
    writeFileSync(join(directory, "host-0", `${name}.jsonl.gz`), Buffer.concat(members));
  }
  const tableIndexes = new Map();
  for (const name of ["timelines", "histories", "states"]) {
    const lines = record[name].map(({ events, ...fields }) => {
      const indexes = events.map((event) => {
        if (!tableIndexes.has(event)) tableIndexes.set(event, tableIndexes.size);
        return tableIndexes.get(event);
      });
      return { ...fields, event_index_deltas: indexes.map((index, offset) => index - (indexes[offset - 1] ?? 0)) };
    });
    writeLines(name, lines);
  }
  writeLines("events", [...tableIndexes.keys()]);
  writeLines("sends", record.sends);
  writeLines("summaries", record.summaries);
  for (const [name, lines] of Object.entries(record.exports)) writeLines(`exports/${name}`, lines);
  try {
    return await useDirectory(directory);
  } finally {
    rmSync(directory, { recursive: true });
  }
}
