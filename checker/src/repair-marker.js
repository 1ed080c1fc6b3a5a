// The content property that marks a repair (docs/resolution.md).
import { formatId, parseEventId } from "./identifiers.js";

/** The ID of the revocation that `event` repairs, if it has a valid marker. @param {import("./state.js").StateEvent} event */
export function findRepairedId({ content, replaced }) {
  const marker = content["org.dunmore.weft.repair"];
  return marker?.replaces === (replaced ? formatId(replaced.id) : "") ? parseEventId(marker.revocation) : undefined;
}
