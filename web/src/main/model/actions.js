/** @import { Room } from "./room.js" */
import { callApi, createTransactionId, encodePath, fetchOptional, requireApiError } from "./api.js";
import { getServerName, MEMBER_TYPE, MESSAGE_TYPES, POWER_TYPE, SEAL_TYPE, SPACE_TYPE } from "./events.js";
import { InputError } from "./input-error.js";
import { ADMINISTRATOR_LEVEL } from "./room-state.js";
import { ownUserId } from "./storage.js";
import { store } from "./store.js";

/** @type {Map<string, string>} the transaction ID of each unconfirmed creation of a room, by its options as JSON */
const creationIdsByOptions = new Map();
const ACTIVITY_FILTER = JSON.stringify({ types: [MEMBER_TYPE, ...MESSAGE_TYPES] });

/** Returns the other users that the loaded members of the user's rooms name. */
export function listKnownUserIds() {
  const userIds = [...store.rooms.values()].flatMap((room) => [
    ...room.heroIds,
    ...room.state.listUserIds("join"),
    ...room.historicState.listUserIds("join"),
  ]);
  return [...new Set(userIds)].filter((userId) => userId !== ownUserId).sort();
}

/**
 * Completes a user ID or an alias. The sigil is optional, and the default server is the user's own.
 * @param {"@" | "#"} sigil
 * @param {string} text
 */
function parseAddress(sigil, text) {
  const match = text.trim().match(new RegExp(`^${sigil}?([^\\s:#@]+)(?::(\\S+))?$`));
  if (!match) throw new InputError(sigil === "@" ? "invalidUserId" : "invalidRoomAddress");
  const serverName = match[2]?.toLowerCase() ?? getServerName(ownUserId);
  return { localPart: match[1], serverName, address: `${sigil}${match[1]}:${serverName}` };
}

/**
 * Returns the user ID that `text` names. A name without a server must be that of an account on the user's own.
 * @param {string} text
 */
export async function resolveUserId(text) {
  const { localPart, address } = parseAddress("@", text.toLowerCase());
  if (text.includes(":")) return address;
  if (/^[\w.=/+-]+$/.test(localPart) && (await fetchOptional(encodePath`/profile/${address}`))) return address;
  const example = listKnownUserIds().find((userId) => userId.startsWith(`@${localPart}:`)) ?? "@name:server";
  throw new InputError("missingServerName", { name: localPart, example });
}

/**
 * @param {string} name
 * @param {string} aliasText blank for a private room
 * @param {boolean} isSpace
 */
export async function createRoom(name, aliasText, isSpace) {
  if (!name.trim()) throw new InputError("missingRoomName");
  // Keyboards for right-to-left scripts insert invisible direction marks, which must not make a room public.
  const visibleText = aliasText.replace(/\p{Default_Ignorable_Code_Point}/gu, "").trim();
  const alias = visibleText ? parseAddress("#", visibleText) : undefined;
  if (alias && alias.serverName !== getServerName(ownUserId)) throw new InputError("invalidRoomAddress");
  const publicOptions = alias && { visibility: "public", room_alias_name: alias.localPart };
  // Whoever is invited to a space can enter its rooms, and the page shows no messages in it.
  const spaceOptions = isSpace && {
    creation_content: { type: SPACE_TYPE },
    power_level_content_override: { events_default: 100, invite: 50 },
  };
  store.selectRoom(await requestRoomCreation({ name: name.trim(), ...publicOptions, ...spaceOptions }, isUnused));
}

/**
 * Returns whether the room has no message, and no member event but its creator's join.
 * @param {string} roomId
 */
export async function isUnused(roomId) {
  try {
    const page = await callApi("GET", encodePath`/rooms/${roomId}/messages?dir=b&limit=2&filter=${ACTIVITY_FILTER}`);
    return page.chunk.length === 1;
  } catch (error) {
    if (requireApiError(error).isTemporary()) throw error;
    return false;
  }
}

/**
 * Returns the ID of the new room. A retry with the same `options` returns the room of a request whose response was lost.
 * @param {object} options the body of /createRoom
 * @param {(roomId: string) => Promise<boolean>} isReusable whether that room, which may have changed, can still be used
 * @returns {Promise<string>}
 */
export async function requestRoomCreation(options, isReusable) {
  const key = JSON.stringify(options);
  const isRetry = creationIdsByOptions.has(key);
  const transactionId = creationIdsByOptions.get(key) ?? createTransactionId();
  creationIdsByOptions.set(key, transactionId);
  const response = await callApi("POST", "/createRoom", {
    ...options,
    "org.dunmore.weft.transaction_id": transactionId,
  });
  const isUsable = !isRetry || (await isReusable(response.room_id));
  creationIdsByOptions.delete(key);
  return isUsable ? response.room_id : requestRoomCreation(options, isReusable);
}

/** @param {string} addressText a room ID, or an alias with or without its sigil and server */
export function startJoin(addressText, name = "", serverName = "") {
  const text = addressText.trim();
  const address = /^![\w-]{43}$/.test(text) ? text : parseAddress("#", text).address;
  openWhenJoined(store.joins.joinRoom(address, name || address, serverName));
}

/**
 * Opens the room when `join` completes, unless the user has opened another meanwhile.
 * @param {Promise<string | undefined>} join
 */
export function openWhenJoined(join) {
  const openRoom = store.getOpenRoom();
  join.then((roomId) => {
    if (roomId && store.getOpenRoom() === openRoom && !openRoom?.draftText) store.selectRoom(roomId);
  });
}

/** @param {Room} room */
export function leaveRoom(room) {
  return callApi("POST", encodePath`/rooms/${room.id}/leave`, {});
}

/**
 * Removes a room that the user is no longer in, with its draft and unsent messages.
 * @param {Room} room
 */
export async function forgetRoom(room) {
  await callApi("POST", encodePath`/rooms/${room.id}/forget`, {}).catch((error) => {
    // Only the page has a room that the sync no longer lists.
    if (!room.isFromCache || requireApiError(error).isTemporary()) throw error;
  });
  for (const message of store.outbox.listMessages(room)) store.outbox.removeMessage(message);
  for (const upload of store.uploads.listUploads(room.id)) store.uploads.removeUpload(upload);
  room.setDraft("", null);
  store.removeRoom(room.id);
}

/**
 * @param {Room} room
 * @param {"invite" | "kick" | "ban" | "unban"} action
 * @param {string} userId
 */
export function changeMembership(room, action, userId, reason = "") {
  return callApi("POST", encodePath`/rooms/${room.id}/${action}`, {
    user_id: userId,
    reason: reason.trim() || undefined,
  });
}

/**
 * @param {Room} room
 * @param {string} userId
 */
export async function inviteUser(room, userId) {
  try {
    await changeMembership(room, "invite", userId);
  } catch (error) {
    if (requireApiError(error).status !== 403) throw error;
    const member = await fetchOptional(encodePath`/rooms/${room.id}/state/${MEMBER_TYPE}/${userId}`);
    if (member?.membership === "join") throw new InputError("alreadyMember");
    throw member?.membership === "ban" ? new InputError("inviteeIsBanned") : error;
  }
}

/**
 * @param {Room} room
 * @param {string} userId
 * @param {"administrator" | "moderator" | "member"} role
 */
export async function setRole(room, userId, role) {
  const path = encodePath`/rooms/${room.id}/state/${POWER_TYPE}`;
  // The page's copy may lack a change that was made a moment ago, and writing it back would undo that change.
  const levels = await callApi("GET", path);
  const moderator = Math.max(levels.ban ?? 50, levels.kick ?? 50, levels.redact ?? 50);
  const level = { administrator: Math.max(ADMINISTRATOR_LEVEL, moderator), moderator, member: undefined }[role];
  await callApi("PUT", path, { ...levels, users: { ...levels.users, [userId]: level } });
}

/**
 * @param {Room} room
 * @param {"user" | "server"} scope
 * @param {string} target
 * @param {boolean} isSealed
 */
export function setSealed(room, scope, target, isSealed) {
  return callApi(
    "PUT",
    encodePath`/rooms/${room.id}/state/${SEAL_TYPE}/${`${scope}:${target}`}`,
    isSealed ? { sealed: true } : {},
  );
}

/**
 * @param {Room} room
 * @param {string} eventId
 */
export function redactEvent(room, eventId) {
  return callApi("PUT", encodePath`/rooms/${room.id}/redact/${eventId}/${createTransactionId()}`, {});
}

/**
 * Returns whether a new member reads nothing from before their invite. It asks the server, because the sync may lag.
 * @param {Room} room
 */
export async function hidesEarlierMessages(room) {
  const content = await fetchOptional(encodePath`/rooms/${room.id}/state/m.room.history_visibility`);
  return ["invited", "joined"].includes(content?.history_visibility);
}
