/** @import { Room } from "../model/room.js" */
import { MAX_LATE_COUNT } from "../model/room-badges.js";
import { store } from "../model/store.js";
import { formatNumber, getText } from "../text/translate.js";
import { h, useEffect } from "./preact.js";
import { useVisibility } from "./visibility.js";

/**
 * Returns nothing without a connection, because the last badge may no longer be true.
 * @param {Room} room
 */
function findBadge(room) {
  return room.section === "join" && !store.sync.failure ? store.badges.badgesByRoomId[room.id] : undefined;
}

/**
 * Returns the number of unread late messages, or an empty string for none.
 * @param {Room} room
 */
export function formatLateCount(room) {
  const count = Math.min(findBadge(room)?.late_count ?? 0, room.unread.count);
  return count > 0 ? formatNumber(count) + (count >= MAX_LATE_COUNT ? "+" : "") : "";
}

/**
 * A room's name in the list, above the labels for its split and its late messages.
 * @param {{room: Room, title: string}} props
 */
export function RoomHeading({ room, title }) {
  const { reference, isVisible } = useVisibility();
  useEffect(() => {
    if (isVisible) store.badges.visibleIds.add(room.id);
    return () => store.badges.visibleIds.delete(room.id);
  }, [room.id, isVisible]);
  const { unreachable_count: unreachable = 0, server_count: count = 0 } = findBadge(room) ?? {};
  const lateCount = formatLateCount(room);
  return h(
    "span",
    { ref: reference, class: "room-heading" },
    h("bdi", null, title),
    h(
      "span",
      { class: "actions" },
      room.isEncrypted() && h("span", { class: "detail" }, getText("roomEncrypted")),
      unreachable > 0 && h("span", { class: "label warning" }, getText("splitBadge", { unreachable, count })),
      lateCount && h("span", { class: "label warning" }, getText("lateBadge", { count: lateCount })),
    ),
  );
}
