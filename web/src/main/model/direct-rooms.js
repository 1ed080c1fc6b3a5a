import { openWhenJoined, requestRoomCreation } from "./actions.js";
import { callApi, encodePath, fetchOptional, requireApiError } from "./api.js";
import { findDirectInviter } from "./direct-chats.js";
import { ENCRYPTED_CHAT_PROPERTY, ENCRYPTION_TYPE } from "./events.js";
import { InputError } from "./input-error.js";
import { Room } from "./room.js";
import { RoomState } from "./room-state.js";
import { ownUserId } from "./storage.js";
import { store } from "./store.js";
import { TOMBSTONE_TYPE } from "./upgrades.js";

/** The account data that lists the IDs of the direct rooms with each user. */
const DIRECT_PATH = encodePath`/user/${ownUserId}/account_data/m.direct`;

/** @type {Promise<unknown>} the last update of m.direct, after which the next one reads it */
let lastUpdate = Promise.resolve();

/**
 * Opens a room that only the user and `userId` can read, and creates one if there is none. It prefers an encrypted one.
 * @param {string} userId
 */
export async function openDirectRoom(userId, requiresEncryption = false) {
  if (userId === ownUserId) throw new InputError("ownUserId");
  await store.waitForSync();
  const roomId =
    (await findDirectRoom(userId, requiresEncryption)) ??
    (await joinDirectRoom(userId, requiresEncryption)) ??
    (await createDirectRoom(userId, requiresEncryption));
  const room = store.rooms.get(roomId);
  // The sync may not have delivered the room's encryption event yet.
  if (requiresEncryption) (room ?? new Room(roomId, "join")).markEncrypted();
  const currentId = room ? store.directChats.listRooms(room)[0].id : roomId;
  store.selectRoom(currentId);
  await addDirectRoom(userId, currentId);
}

/** @param {Room} room */
export async function acceptInvite(room) {
  const inviterId = findDirectInviter(room);
  openWhenJoined(store.joins.acceptInvite(room));
  if (inviterId) await addDirectRoom(inviterId, room.id);
}

/**
 * Also tries the rooms that are named after `userId`, because an update of m.direct may have failed.
 * @param {string} userId
 * @param {boolean} requiresEncryption
 */
async function findDirectRoom(userId, requiresEncryption) {
  const unnamedIds = [...store.rooms.values()]
    .filter((room) => room.section === "join" && room.heroIds.join() === userId && !room.getExplicitName())
    .map((room) => room.id);
  const roomIds = [...listRoomIds(await fetchDirectRooms(), userId), ...unnamedIds];
  const encryptedIds = roomIds.filter((roomId) => store.rooms.get(roomId)?.isEncrypted());
  for (const roomId of new Set([...encryptedIds, ...roomIds])) {
    if (await isPrivateWith(roomId, userId, requiresEncryption)) return roomId;
  }
  return undefined;
}

/**
 * Accepts a direct invite from `userId`. An invite does not list the room's members, so they are checked after the join.
 * Returns undefined if the join fails, as it does across a split, where a new room can still be created.
 * @param {string} userId
 * @param {boolean} requiresEncryption
 */
async function joinDirectRoom(userId, requiresEncryption) {
  const invites = [...store.rooms.values()].filter((room) => findDirectInviter(room) === userId);
  const room = invites.find((invite) => invite.isEncrypted()) ?? (requiresEncryption ? undefined : invites[0]);
  if (!room) return undefined;
  if (store.joins.isJoining(room.id)) throw new InputError("joinIsRunning");
  if (!(await store.joins.joinRoom(room.id, room.getName(), ""))) {
    store.joins.removeEntry(room.id);
    return undefined;
  }
  return (await isPrivateWith(room.id, userId, requiresEncryption)) ? room.id : undefined;
}

/**
 * @param {string} userId
 * @param {boolean} isEncrypted
 */
async function createDirectRoom(userId, isEncrypted) {
  // A third user who is invited later must not read the earlier messages.
  const visibility = { type: "m.room.history_visibility", content: { history_visibility: "invited" } };
  const encryption = { type: ENCRYPTION_TYPE, content: { algorithm: "m.megolm.v1.aes-sha2" } };
  const options = {
    preset: "trusted_private_chat",
    is_direct: true,
    invite: [userId],
    initial_state: isEncrypted ? [visibility, encryption] : [visibility],
    ...(isEncrypted && { creation_content: { [ENCRYPTED_CHAT_PROPERTY]: true } }),
  };
  try {
    return await requestRoomCreation(options, (roomId) => isPrivateWith(roomId, userId, isEncrypted));
  } catch (error) {
    if (isEncrypted && requireApiError(error).status === 502) throw new InputError("keysUnreachable", { user: userId });
    throw error;
  }
}

/**
 * Returns whether the user is joined, `userId` is joined or invited, nobody else can read the room, and it has no
 * replacement. It asks the server, because the page loads members lazily.
 * @param {string} roomId
 * @param {string} userId
 * @param {boolean} requiresEncryption
 */
async function isPrivateWith(roomId, userId, requiresEncryption) {
  const state = new RoomState();
  try {
    state.applyEvents(await callApi("GET", encodePath`/rooms/${roomId}/state`));
  } catch (error) {
    if (requireApiError(error).isTemporary()) throw error;
  }
  if (requiresEncryption && !state.isEncrypted()) return false;
  if (state.getContent(TOMBSTONE_TYPE).replacement_room) return false;
  const userIds = state.listUserIds("join", "invite");
  return (
    state.getMembership(ownUserId) === "join" && userIds.length === 2 && userIds.includes(userId) && state.isPrivate()
  );
}

/**
 * @param {Record<string, unknown> | undefined} content of m.direct
 * @param {string} userId
 */
function listRoomIds(content, userId) {
  return [content?.[userId]].flat().filter((roomId) => typeof roomId === "string");
}

/** After a data loss the server may not know m.direct yet. It then merges a write with the entries that return. */
async function fetchDirectRooms() {
  try {
    return await fetchOptional(DIRECT_PATH);
  } catch (error) {
    if (requireApiError(error).body.errcode === "ORG.DUNMORE.WEFT_CATCHING_UP") return undefined;
    throw error;
  }
}

/**
 * A write replaces all of m.direct, so it starts from the server's copy.
 * @param {string} userId
 * @param {string} roomId
 */
function addDirectRoom(userId, roomId) {
  const updateContent = async () => {
    const content = await fetchDirectRooms();
    const roomIds = listRoomIds(content, userId);
    if (!roomIds.includes(roomId)) await callApi("PUT", DIRECT_PATH, { ...content, [userId]: [roomId, ...roomIds] });
  };
  lastUpdate = lastUpdate.then(updateContent, updateContent);
  return lastUpdate;
}
