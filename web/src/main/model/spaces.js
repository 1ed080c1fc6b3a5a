/** @import { Room } from "./room.js" */
import { isUnused, requestRoomCreation } from "./actions.js";
import { callApi, encodePath } from "./api.js";
import { getServerName, JOIN_RULES_TYPE, SPACE_CHILD_TYPE, SPACE_TYPE, toText } from "./events.js";
import { InputError } from "./input-error.js";
import { ownUserId } from "./storage.js";

/**
 * @typedef {object} ChildRoom
 * @property {string} room_id
 * @property {string} [name]
 * @property {string} [topic]
 * @property {string} [canonical_alias]
 * @property {string} join_rule
 * @property {number} num_joined_members
 */

/** @param {Room} room */
export function isSpace(room) {
  return room.state.getContent("m.room.create").type === SPACE_TYPE;
}

/** @param {Room} space */
export function listChildIds(space) {
  return space.state
    .listEvents(SPACE_CHILD_TYPE)
    .filter(({ content }) => Array.isArray(content.via) && content.via.length > 0)
    .map((event) => toText(event.state_key));
}

/**
 * Returns the first server that the space names for its child.
 * @param {Room} space
 * @param {string} roomId
 */
export function getChildServer(space, roomId) {
  return toText(space.state.getContent(SPACE_CHILD_TYPE, roomId).via?.[0]);
}

/**
 * Returns the children that the user may see and whose servers are reachable.
 * @param {Room} space
 */
export async function fetchChildren(space) {
  /** @type {ChildRoom[]} */
  const rooms = [];
  let token = "0";
  while (token) {
    const page = await callApi(
      "GET",
      encodePath`/_matrix/client/v1/rooms/${space.id}/hierarchy?max_depth=1&from=${token}`,
    );
    rooms.push(...page.rooms);
    token = page.next_batch;
  }
  return rooms.filter((room) => room.room_id !== space.id);
}

/**
 * Creates a room that every member of `space` may join.
 * @param {Room} space
 * @param {string} name
 */
export async function createChildRoom(space, name) {
  if (!name.trim()) throw new InputError("missingRoomName");
  const initialState = [
    { type: JOIN_RULES_TYPE, content: createSpaceRule(space.id) },
    { type: "m.space.parent", state_key: space.id, content: { via: [getServerName(ownUserId)], canonical: true } },
  ];
  await addChild(space, await requestRoomCreation({ name: name.trim(), initial_state: initialState }, isUnused));
}

/**
 * @param {Room} space
 * @param {string} roomId a room that the user is in
 */
export function addChild(space, roomId) {
  return putChild(space, roomId, { via: [getServerName(ownUserId)] });
}

/**
 * @param {Room} space
 * @param {string} roomId
 */
export function removeChild(space, roomId) {
  return putChild(space, roomId, {});
}

/**
 * @param {Room} space
 * @param {string} roomId
 * @param {object} content
 */
function putChild(space, roomId, content) {
  return callApi("PUT", encodePath`/rooms/${space.id}/state/${SPACE_CHILD_TYPE}/${roomId}`, content);
}

/** @param {string} spaceId */
export function createSpaceRule(spaceId) {
  return { join_rule: "restricted", allow: [{ type: "m.room_membership", room_id: spaceId }] };
}
