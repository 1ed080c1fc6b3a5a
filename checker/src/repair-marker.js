// The whitespace in the remnant that marks a repair (docs/spec/resolution.md).
import { computeRemnant } from "./erasure.js";

/**
 * The ID of the revocation that a state event repairs, if it has a marker.
 * @param {import("./room.js").Room} room @param {{id: string, type: string}} event
 */
export function findRepairedId(room, { id, type }) {
  const content = room.eventsById.get(id)?.content;
  const marker = content?.includes("\t") ? /^\{([ \t]{256})/.exec(computeRemnant(type, content))?.[1] : undefined;
  if (!marker?.includes("\t")) return undefined;
  const bits = marker.replaceAll(" ", "0").replaceAll("\t", "1");
  return bits.replace(/.{8}/g, (byteBits) => String.fromCharCode(parseInt(byteBits, 2)));
}
