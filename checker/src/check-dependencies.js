// P2: an event depends on everything that its server had confirmed or shown before the request.
import { formatId } from "./identifiers.js";

/** @typedef {import("./check-sends.js").Confirmation} Confirmation */
/** The server held `eventIndexes` at `timeMs`. @typedef {{timeMs: number, eventIndexes: ArrayLike<number>}} Observation */

/**
 * @param {import("./check-run.js").Context} context
 * @param {import("./room.js").Room} room @param {number} server
 * @param {Confirmation[]} confirmations @param {Observation[]} deliveries Index -1 is an event in no export.
 */
export function checkDependencies({ run, report }, room, server, confirmations, deliveries) {
  const observations = confirmations
    .map(({ event, completedMs }) => /** @type {Observation} */ ({ timeMs: completedMs, eventIndexes: [event.index] }))
    .concat(deliveries)
    .sort((first, second) => first.timeMs - second.timeMs);
  // A server forgets events when it loses its disk, so each period between losses is checked alone.
  const boundaries = [-Infinity, ...run.servers[server].diskLosses.map((loss) => loss.endMs), Infinity];
  for (let period = 1; period < boundaries.length; period++) {
    /** @param {number} timeMs */
    const isInPeriod = (timeMs) => boundaries[period - 1] <= timeMs && timeMs < boundaries[period];
    const periodObservations = observations.filter(({ timeMs }) => isInPeriod(timeMs));
    const periodConfirmations = confirmations
      .filter(({ sentMs, completedMs }) => isInPeriod(sentMs) && isInPeriod(completedMs))
      .sort((first, second) => first.event.index - second.event.index);
    // A server's events form a chain, so their causal pasts grow and one set of marks serves them all.
    const marks = new Uint8Array(room.events.length);
    let cursor = 0;
    for (const { event, sentMs } of periodConfirmations) {
      room.markCausalPast(event.index, marks);
      for (; cursor < periodObservations.length && periodObservations[cursor].timeMs < sentMs; cursor++) {
        const { eventIndexes, timeMs } = periodObservations[cursor];
        for (let offset = 0; offset < eventIndexes.length; offset++) {
          if (marks[eventIndexes[offset]] !== 0) continue;
          report.addViolation(
            "missing_dependency",
            { room: room.index, server, event_id: formatId(event.id) },
            `sent at ${sentMs} ms, but does not depend on ${formatId(room.events[eventIndexes[offset]].id)}, ` +
              `which its server had confirmed or shown at ${timeMs} ms`,
          );
        }
      }
    }
  }
}
