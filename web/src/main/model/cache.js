import { ENCRYPTION_TYPE, MEMBER_TYPE, POWER_TYPE, REACTION_TYPE, SEAL_TYPE, SPACE_CHILD_TYPE } from "./events.js";
import { Room } from "./room.js";
import { listValues, ownUserId, readValue, writeValue } from "./storage.js";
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
  SPACE_CHILD_TYPE,
  TOMBSTONE_TYPE,
];

/**
 * Stores what the page needs to show `room` without a connection. Its events are a value of their own, so that the room
 * stays listed after their eviction. They are written first, so that they never outlast the room's entry.
 * @param {Room} room
 */
export function saveRoom(room) {
  const timeline = room.timeline.createSnapshot();
  /** @param {string[]} userIds */
  const listMembers = (userIds) =>
    [...new Set(userIds)].flatMap(
      (userId) => room.state.getEvent(MEMBER_TYPE, userId) ?? room.historicState.getEvent(MEMBER_TYPE, userId) ?? [],
    );
  writeValue("cachedEvents", room.id, {
    timeline,
    senders: listMembers(timeline.events.map((event) => event.sender)),
    holders: room.network.createSnapshot(),
    reactions: [...room.reactions.listsByTargetId],
    arrivalTimes: [...room.late.arrivalTimesById],
    lastSyncedEventId: room.lastSyncedEventId,
    syncedEndIndex: room.syncedEndIndex,
    ...room.late.createSnapshot(),
  });
  writeValue("cache", room.id, {
    format: FORMAT,
    id: room.id,
    section: room.section,
    heroIds: room.heroIds,
    isJoinCanceled: room.isJoinCanceled,
    memberBeforeInvite: room.memberBeforeInvite,
    state: [
      ...STATE_TYPES.flatMap((type) => room.state.listEvents(type)),
      ...listMembers([ownUserId, ...room.heroIds]),
    ],
    unreadCount: room.unread.serverCount,
    lastArrival: room.unread.lastArrival,
  });
}

/** @param {string} roomId */
export function deleteRoom(roomId) {
  writeValue("cachedEvents", roomId, null);
  writeValue("cache", roomId, null);
}

export function loadRooms() {
  return listValues("cache")
    .filter((entry) => entry.format === FORMAT)
    .map((roomEntry) => {
      // Earlier releases stored the events in the room's entry.
      const entry = roomEntry.timeline ? roomEntry : { ...readValue("cachedEvents", roomEntry.id), ...roomEntry };
      const room = new Room(entry.id, entry.section);
      room.isFromCache = true;
      room.heroIds = entry.heroIds;
      room.isJoinCanceled = entry.isJoinCanceled === true;
      room.memberBeforeInvite = entry.memberBeforeInvite;
      room.state.applyEvents([...(entry.senders ?? []), ...entry.state]);
      Object.assign(room.timeline, entry.timeline);
      // Earlier releases cached reactions as rows.
      room.timeline.events = room.timeline.events.filter((event) => event.type !== REACTION_TYPE);
      room.network.cachedHolders = entry.holders;
      room.unread.serverCount = entry.unreadCount;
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
