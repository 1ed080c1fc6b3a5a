// Compares what clients sent with what the exports hold.
import { findRepairedId } from "./repair-marker.js";
import { isSentContent } from "./client-content.js";
import { appendToList } from "./collections.js";
import { MEMBER, POWER_LEVELS, REDACTION, SEAL } from "./event-types.js";
import { formatId, getServerName, parseEventId } from "./identifiers.js";
import { readJsonLines } from "./json-lines.js";
import { findIgnoredEvent } from "./moderation.js";
import { overlapsAny } from "./run.js";

/** @typedef {import("./check-run.js").Context} Context */
/** @typedef {import("./room.js").Room} Room */
/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/**
 * A line of sends.jsonl.gz.
 * @typedef {object} Send
 * @property {number} room
 * @property {number} server
 * @property {string} sender
 * @property {string} type
 * @property {string} [state_key]
 * @property {import("./content.js").Content} content
 * @property {number} sent_ms
 * @property {number} completed_ms
 * @property {"confirmed" | "refused" | "unconfirmed"} outcome
 * @property {string} [event_id]
 * @property {string} [error]
 */
/** @typedef {{event: RoomEvent, sentMs: number, completedMs: number}} Confirmation */

const CATCHING_UP_ERROR = /status 503: .*"ORG\.DUNMORE\.WEFT_CATCHING_UP"/;
// The limits of docs/reference/recovery.md.
const RECOVERY_WAIT_MS = 60_000;
const RECOVERY_WAIT_MS_PER_ROOM = 200;
const UNCOMPARED_SERVER_TIMEOUT_MS = 7 * 24 * 3_600_000;

/** @param {Send} send @param {RoomEvent} event */
function matchesSend(send, event) {
  if (send.room !== event.room.index || send.sender !== event.sender || send.type !== event.type) return false;
  return (send.state_key ?? null) === event.stateKey && isSentContent(event, send.content);
}

/** @param {Room} room @param {import("./state-graph.js").Frontier} frontier @param {string} userId @param {string} stateKey */
function maySeal({ stateGraph }, frontier, userId, stateKey) {
  const { rules } = stateGraph;
  if (!rules || stateGraph.getStateEvent(frontier, MEMBER, userId)?.content.membership !== "join") return false;
  const levels = stateGraph.getLevels(frontier);
  const level = rules.getUserLevel(levels, userId);
  return level >= (levels?.ban ?? 50) && rules.exceedsSealTarget(stateKey, level, levels);
}

/** Whether the event is an automatic seal, or its lift, as docs/spec/history.md allows. @param {RoomEvent} event */
function isAutomaticSeal({ room, type, stateKey, sender, isAccepted, frontierAfter }) {
  if (type !== SEAL || !isAccepted || !stateKey?.startsWith("user:")) return false;
  const [seal] = frontierAfter.events;
  const ignored = findIgnoredEvent(room, seal);
  if (seal.content.automatic !== true || !ignored) return false;
  const isSubstitute =
    getServerName(ignored.sender) === getServerName(sender) && !maySeal(room, frontierAfter, ignored.sender, stateKey);
  if (ignored.sender !== sender && !isSubstitute) return false;
  const isRemoval = ignored.type === MEMBER && `user:${ignored.stateKey}` === stateKey;
  return ignored.isPowerEvent && (isRemoval || ignored.type === POWER_LEVELS);
}

/** Whether some state of the room could have refused the message. @param {Room} room @param {Send} send */
function isRefusalPossible(room, { sender, type }) {
  const { table, rules, registers } = room.stateGraph;
  if (registers && !rules?.creators.has(sender)) {
    // A merge can combine a level with a threshold of another side.
    const listLevels = (/** @type {string} */ section, /** @type {string} */ name) =>
      registers.table.getRegister(section, name).writes.flatMap(({ entry }) => entry?.level ?? []);
    const minLevel = Math.min(0, ...listLevels("", "users_default"), ...listLevels("users", sender));
    if (minLevel < Math.max(0, ...listLevels("", "events_default"), ...listLevels("events", type))) return true;
  }
  let hasJoined = false;
  for (const event of table.events.slice(1)) {
    const { stateKey, content } = event;
    if (event.type === MEMBER && stateKey === sender) {
      if (content.membership !== "join") return true;
      hasJoined = true;
    }
    if (event.type !== POWER_LEVELS || !rules || registers) continue;
    if (rules.getUserLevel(content, sender) < (content.events?.[type] ?? content.events_default ?? 0)) return true;
  }
  return !hasJoined;
}

/** Whether a user of the server has joined the room, and no event ends that. @param {Room} room @param {string} serverName */
function hasPermanentMember(room, serverName) {
  const joinedUserIds = new Set();
  const removedUserIds = new Set();
  for (const { type, stateKey, content } of room.stateGraph.table.events.slice(1)) {
    if (type !== MEMBER || getServerName(String(stateKey)) !== serverName) continue;
    if (content.membership === "join") joinedUserIds.add(stateKey);
    if (content.membership === "leave" || content.membership === "ban") removedUserIds.add(stateKey);
  }
  return [...joinedUserIds].some((userId) => !removedUserIds.has(userId));
}

class SendChecker {
  /** By room, then server. @type {Map<number, Confirmation[]>[]} */
  confirmations;
  /** By room index and sender. @type {Map<string, Send[]>} */
  #unconfirmedSends = new Map();
  /** By room, 1 for each event index that a send explains. */
  #matched;
  /** @type {Send[]} */
  #refusedSends = [];
  /** The sends that failed while their server was running. @type {Send[]} */
  #failedSends = [];
  /** By room index, sender and type. @type {Map<string, boolean>} */
  #possibleRefusals = new Map();

  /** @param {Context} context */
  constructor(context) {
    this.context = context;
    this.confirmations = context.rooms.map(() => new Map());
    this.#matched = context.rooms.map((room) => new Uint8Array(room.events.length));
  }

  /** @param {import("./report.js").CheckName} check @param {Send} send @param {string} message */
  #addViolation(check, { room, server, event_id, type, sender, sent_ms }, message) {
    const description = `${type} sent by ${sender} at ${sent_ms} ms ${message}`;
    this.context.report.addViolation(check, { room, server, event_id }, description);
  }

  /** @param {Send} send */
  checkSend(send) {
    const { run, report } = this.context;
    const server = run.servers[send.server];
    if (!server.isHonest) return;
    report.addCount(`sends_${send.outcome}`);
    if (send.outcome === "confirmed") {
      this.#checkConfirmed(send);
    } else if (send.outcome === "refused") {
      this.#refusedSends.push(send);
    } else {
      const key = `${send.room} ${send.sender}`;
      appendToList(this.#unconfirmedSends, key, send);
      if (!overlapsAny(server.outages, send.sent_ms, send.completed_ms)) this.#failedSends.push(send);
    }
  }

  /** Call it after the last send, when every lost state event is known. */
  checkUnsuccessfulSends() {
    for (const send of this.#refusedSends) this.#checkRefused(send);
    for (const send of this.#failedSends) this.#checkFailed(send);
  }

  /** @param {Send} send */
  #checkFailed(send) {
    if (
      CATCHING_UP_ERROR.test(send.error ?? "") &&
      this.#mayLackJoinAfterLoss(send) &&
      !this.#isRecoveryOverdue(send)
    ) {
      this.context.report.addCount("sends_catching_up");
    } else this.#addViolation("send_failed", send, `failed while its server was running: ${send.error}`);
  }

  /** The disk losses of the server before `send` completed. @param {Send} send */
  #listEarlierLosses(send) {
    return this.context.run.servers[send.server].diskLosses.filter((loss) => loss.endMs <= send.completed_ms);
  }

  /** Whether the server has lost a disk, and may lack the room or not have the sender as joined. @param {Send} send */
  #mayLackJoinAfterLoss(send) {
    const { run, rooms, lostStateKeys } = this.context;
    const losses = this.#listEarlierLosses(send);
    if (losses.length === 0) return false;
    if (!run.isConverged || lostStateKeys.has(`${MEMBER} ${send.sender}`)) return true;
    const holdsJoin = (this.confirmations[send.room].get(send.server) ?? []).some(
      ({ event, sentMs, completedMs }) =>
        event.sender === send.sender && completedMs <= send.sent_ms && !overlapsAny(losses, sentMs, completedMs),
    );
    return (
      !holdsJoin ||
      rooms[send.room].stateGraph.table.events
        .slice(1)
        .some(
          ({ type, stateKey, content }) => type === MEMBER && stateKey === send.sender && content.membership !== "join",
        )
    );
  }

  /**
   * Whether the server has had the time to get the room from an honest member, if that must make `send` succeed, or else
   * to compare every server.
   * @param {Send} send
   */
  #isRecoveryOverdue(send) {
    const { run, rooms, lostStateKeys } = this.context;
    const server = run.servers[send.server];
    const period = {
      startMs: Math.max(...this.#listEarlierLosses(send).map((loss) => loss.endMs)),
      endMs: send.sent_ms,
    };
    const roomCount = run.rooms.filter(({ servers }) => servers.includes(send.server)).length;
    const limitMs = RECOVERY_WAIT_MS + RECOVERY_WAIT_MS_PER_ROOM * roomCount;
    if (period.endMs - period.startMs < limitMs || overlapsAny(run.awaits, send.sent_ms, send.completed_ms))
      return false;
    if (run.hasContact([server], period, UNCOMPARED_SERVER_TIMEOUT_MS)) return true;
    if (run.servers.every(({ isHonest }) => isHonest) && run.hasContact(run.servers, period, limitMs)) return true;
    const room = rooms[send.room];
    if (!run.isConverged || lostStateKeys.has(`${MEMBER} ${send.sender}`) || isRefusalPossible(room, send))
      return false;
    return run.rooms[send.room].servers
      .map((index) => run.servers[index])
      .filter((member) => member.isHonest && member.diskLosses.length === 0 && hasPermanentMember(room, member.name))
      .some((member) => run.hasContact([server, member], period, limitMs));
  }

  /** @param {Send} send */
  #checkRefused(send) {
    const { run, rooms, lostStateKeys } = this.context;
    if (lostStateKeys.has(`${MEMBER} ${send.sender}`)) return;
    const room = rooms[send.room];
    // After a disk loss, a server can lack the sender's join.
    const hasLostDisk = this.#listEarlierLosses(send).length > 0;
    if (send.state_key !== undefined || send.type === REDACTION || hasLostDisk || !run.isConverged) return;
    const key = `${send.room} ${send.sender} ${send.type}`;
    const isPossible = this.#possibleRefusals.get(key) ?? isRefusalPossible(room, send);
    this.#possibleRefusals.set(key, isPossible);
    if (!isPossible) this.#addViolation("send_refused", send, `was refused, but every state allows it: ${send.error}`);
  }

  /** @param {Send} send */
  #checkConfirmed(send) {
    const { run, report, eventsById, finalReplicas } = this.context;
    const event = eventsById.get(parseEventId(send.event_id));
    if (event && !(matchesSend(send, event) && event.isAccepted)) {
      this.#addViolation("confirmation_mismatch", send, "was confirmed as a different or rejected event");
      return;
    }
    const replica = finalReplicas[send.room].get(send.server);
    if (!event || replica?.held[event.index] === 0) {
      if (!replica) report.addCount("sends_unverified");
      else if (overlapsAny(run.servers[send.server].diskLosses, send.sent_ms, send.completed_ms)) {
        report.addCount("sends_lost_with_disk");
      } else this.#addViolation("message_lost", send, `was confirmed, but server ${replica.server} does not hold it`);
    }
    if (!event) {
      if (send.state_key !== undefined) this.context.lostStateKeys.add(`${send.type} ${send.state_key}`);
      return;
    }
    if (this.#matched[send.room][event.index] === 1) {
      this.#addViolation("confirmation_mismatch", send, "was confirmed with the event ID of another send");
      return;
    }
    this.#matched[send.room][event.index] = 1;
    const confirmation = { event, sentMs: send.sent_ms, completedMs: send.completed_ms };
    const byServer = this.confirmations[send.room];
    appendToList(byServer, send.server, confirmation);
  }

  /** Each event of an honest server has its own send, unless the server wrote it or it is set-up. @param {Room} room */
  checkUnsentEvents(room) {
    const { run, report } = this.context;
    const matched = this.#matched[room.index];
    const judgedOrigins = run.findJudgedOrigins(room.index);
    // Set-up converged before the first send, so the first confirmed event depends on all of it. Of the other
    // hosts' sends, only messages can be told from set-up.
    const first = room.events.find(({ index, origin, sender, stateKey }) => {
      const server = run.serversByName.get(origin.name);
      const isSend = matched[index] === 1 || (server?.isHonest && sender !== "" && stateKey === null);
      return isSend && server?.diskLosses.length === 0;
    });
    const setup = first && room.markCausalPast(first.index, new Uint8Array(room.events.length));
    for (const event of room.events) {
      if (matched[event.index] === 1) continue;
      if (event.sender === "" || !judgedOrigins.has(event.origin.name)) continue;
      // A join of set-up must not use up the unconfirmed send of a later, equal join.
      if (event.stateKey !== null && setup?.[event.index] === 1) continue;
      // checkRepairs judges it.
      if (event.stateKey !== null && event.isAccepted && findRepairedId(event.room, event)) continue;
      const candidates = this.#unconfirmedSends.get(`${room.index} ${event.sender}`) ?? [];
      const matchIndex = candidates.findIndex((send) => matchesSend(send, event));
      if (matchIndex >= 0) {
        candidates.splice(matchIndex, 1);
      } else if (isAutomaticSeal(event)) {
        const target = run.serversByName.get(getServerName(String(event.stateKey).slice("user:".length)));
        if (!target?.isHonest || event.frontierAfter.events[0].content.sealed !== true) continue;
        const message = `an automatic seal names ${event.stateKey}, whose server is honest`;
        report.addViolation("honest_seal", { room: room.index, event_id: formatId(event.id) }, message);
      } else if (event.stateKey === null || setup?.[event.index] === 0) {
        const message = `${event.type} by ${event.sender} has no send of its own: ${event.content?.slice(0, 200)}`;
        report.addViolation("unsent_event", { room: room.index, event_id: formatId(event.id) }, message);
      }
    }
  }
}

/** Returns the confirmed sends by room, then server. @param {Context} context */
export async function checkSends(context) {
  const checker = new SendChecker(context);
  await readJsonLines(context.run.getPath("sends"), (send) => checker.checkSend(send));
  checker.checkUnsuccessfulSends();
  for (const room of context.rooms.filter(({ events }) => events.length > 0)) checker.checkUnsentEvents(room);
  return checker.confirmations;
}
