// The terms of docs/spec/history.md that depend on the lineages of one state, in a room without registers.
import { MEMBER, POWER_LEVELS } from "./event-types.js";
import { includesEvent } from "./state-graph.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */

export class Lineages {
  /** By type and state key, newest first. @type {Map<string, StateEvent[]>} */
  #lineages = new Map();

  /**
   * @param {import("./room.js").Room} room @param {import("./state-graph.js").Frontier} frontier
   * @param {import("./revocations.js").Revocations} revocations
   */
  constructor(room, frontier, revocations) {
    this.room = room;
    this.frontier = frontier;
    this.revocations = revocations;
  }

  /** @param {string} type @param {string} stateKey */
  getLineage(type, stateKey) {
    let lineage = this.#lineages.get(`${type} ${stateKey}`);
    if (!lineage) {
      this.#lineages.set(`${type} ${stateKey}`, (lineage = []));
      const { room, frontier } = this;
      for (let event = room.stateGraph.getStateEvent(frontier, type, stateKey); event; event = event.replaced) {
        lineage.push(event);
      }
    }
    return lineage;
  }

  /** @param {StateEvent} revocation @param {string} userId */
  #keepsRight(revocation, userId) {
    if (revocation.sender === userId) return true;
    const lacksRevocation = (/** @type {StateEvent} */ event) => !event.hasAncestor(revocation);
    if (this.getLineage(MEMBER, revocation.sender).find(lacksRevocation)?.content.membership !== "join") return false;
    const levels = this.getLineage(POWER_LEVELS, "").find(lacksRevocation)?.content;
    const [senderLevel, targetLevel] = [revocation.sender, userId].map(
      (id) => this.room.stateGraph.rules?.getUserLevel(levels, id) ?? 0,
    );
    const requiredLevel =
      revocation.type === MEMBER
        ? levels?.[revocation.content.membership === "ban" ? "ban" : "kick"]
        : (levels?.events?.[POWER_LEVELS] ?? levels?.state_default);
    return senderLevel >= (requiredLevel ?? 50) && senderLevel > targetLevel;
  }

  /** @param {StateEvent} revocation @param {string} userId */
  isEffective(revocation, userId) {
    const isInLineage = (/** @type {StateEvent} */ event) =>
      this.getLineage(event.type, event.stateKey).includes(event);
    const isAuthorized = (/** @type {StateEvent} */ event, /** @type {string} */ targetId) =>
      includesEvent(this.frontier, event) && this.#keepsRight(event, targetId);
    return (
      isInLineage(revocation) ||
      (isAuthorized(revocation, userId) &&
        !this.revocations
          .listForStateEvent(revocation)
          .some((other) => isInLineage(other) || isAuthorized(other, revocation.sender)))
    );
  }

  /** Whether an effective revocation of its sender is concurrent with `event`. @param {StateEvent} event */
  isContested(event) {
    return this.revocations
      .listForStateEvent(event)
      .some((other) => includesEvent(this.frontier, other) && this.isEffective(other, event.sender));
  }

  /** @param {StateEvent} seal An accepted seal event. */
  isValidSeal(seal) {
    if (this.getLineage(seal.type, seal.stateKey).includes(seal)) return true;
    /** @param {string} type @param {string} stateKey */
    const lookup = (type, stateKey) =>
      this.getLineage(type, stateKey).find((event) => !event.hasAncestor(seal))?.content;
    return (
      includesEvent(this.frontier, seal) &&
      this.room.stateGraph.rules?.authorizeEvent(seal, lookup) === true &&
      !this.isContested(seal)
    );
  }
}
