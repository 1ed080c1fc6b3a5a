import { ENCRYPTION_TYPE, MEMBER_TYPE, POWER_TYPE, REACTION_TYPE, SEAL_TYPE } from "./events.js";
import { Room } from "./room.js";
import { listValues, ownUserId, writeValue } from "./storage.js";
import { TOMBSTONE_TYPE } from "./upgrades.js";

/** Entries of another format are ignored. */
const FORMAT = 1;
const STATE_TYPES = [
  "m.room.create",
  "m.room.name",
  "m.room.topic",
  "m.room.canonical_alias",
  ENCRYPTION_TYPE,
  POWER_TYPE,
  SEAL_TYPE,
  TOMBSTONE_TYPE,
];

/**
 * Stores what the page needs to show `room` without a connection.
 * @param {Room} room
 */
export function saveRoom(room) {
  const timeline = room.timeline.createSnapshot();
  const userIds = new Set([ownUserId, ...room.heroIds, ...timeline.events.map((event) => event.sender)]);
  const members = [...userIds].flatMap(
    (userId) => room.state.getEvent(MEMBER_TYPE, userId) ?? room.historicState.getEvent(MEMBER_TYPE, userId) ?? [],
  );
  writeValue("cache", room.id, {
    format: FORMAT,
    id: room.id,
    section: room.section,
    heroIds: room.heroIds,
    isJoinCanceled: room.isJoinCanceled,
    memberBeforeInvite: room.memberBeforeInvite,
    state: [...STATE_TYPES.flatMap((type) => room.state.listEvents(type)), ...members],
    timeline,
    holders: room.network.createSnapshot(),
    unreadCount: room.unread.count,
    lastArrival: room.unread.lastArrival,
    reactions: [...room.reactions.listsByTargetId],
    arrivalTimes: [...room.late.arrivalTimesById],
    lastSyncedEventId: room.lastSyncedEventId,
    syncedEndIndex: room.syncedEndIndex,
    ...room.late.createSnapshot(),
  });
}

/** @param {string} roomId */
export function deleteRoom(roomId) {
  writeValue("cache", roomId, null);
}

export function loadRooms() {
  return listValues("cache")
    .filter((entry) => entry.format === FORMAT)
    .map((entry) => {
      const room = new Room(entry.id, entry.section);
      room.isFromCache = true;
      room.heroIds = entry.heroIds;
      room.isJoinCanceled = entry.isJoinCanceled === true;
      room.memberBeforeInvite = entry.memberBeforeInvite;
      room.state.applyEvents(entry.state);
      Object.assign(room.timeline, entry.timeline);
      // Earlier releases cached reactions as rows.
      room.timeline.events = room.timeline.events.filter((event) => event.type !== REACTION_TYPE);
      room.network.cachedHolders = entry.holders;
      room.unread.count = entry.unreadCount;
      room.unread.lastArrival = entry.lastArrival;
      room.late.arrivalTimesById = new Map(entry.arrivalTimes);
      room.reactions.listsByTargetId = new Map(entry.reactions);
      room.late.page = entry.latePage;
      room.late.isDiscarded = entry.isLatePageDiscarded === true;
      room.lastSyncedEventId = entry.lastSyncedEventId;
      room.syncedEndIndex = entry.syncedEndIndex ?? 0;
      return room;
    });
}
