/** @import { ApiError } from "./api.js" */
import { callApi, encodePath, fetchOptional, requireApiError } from "./api.js";
import { getServerName, toText } from "./events.js";
import { InputError } from "./input-error.js";

/**
 * Finds out why a join was refused. Returns the error to show, and an alias that the user may have meant.
 * @param {string} address a room ID or an alias
 * @param {ApiError} failure
 * @returns {Promise<{failure: Error, suggestedAlias?: string}>}
 */
export async function explainJoinFailure(address, failure) {
  if (failure.status === 403) {
    const isBanned = await fetchIsBanned(address).catch(ignoreApiError);
    return { failure: new InputError(isBanned ? "joinBanned" : "joinForbidden") };
  }
  if (failure.status !== 404 || !address.startsWith("#")) return { failure };
  const alias = await findCaseVariant(address).catch(ignoreApiError);
  return alias
    ? { failure: new InputError("aliasHasOtherCase", { alias }), suggestedAlias: alias }
    : { failure: new InputError("aliasNotFound") };
}

/**
 * A failed request for the cause leaves the more general explanation.
 * @param {unknown} error
 */
function ignoreApiError(error) {
  requireApiError(error);
  return undefined;
}

/** @param {string} address */
async function fetchIsBanned(address) {
  const roomId = address.startsWith("#")
    ? (await callApi("GET", encodePath`/directory/room/${address}`)).room_id
    : address;
  return (await callApi("GET", encodePath`/_weft/client/v1/rooms/${roomId}/ban`)).banned === true;
}

/**
 * Returns an alias that differs from `alias` only in letter case: the one in lower case, or that of a public room.
 * @param {string} alias
 */
async function findCaseVariant(alias) {
  const lowerCaseAlias = alias.toLowerCase();
  if (lowerCaseAlias !== alias && (await fetchOptional(encodePath`/directory/room/${lowerCaseAlias}`)))
    return lowerCaseAlias;
  /** @type {{chunk: {canonical_alias?: string}[]}} */
  const { chunk } = await callApi("POST", encodePath`/publicRooms?server=${getServerName(alias)}`, {
    filter: { generic_search_term: lowerCaseAlias },
  });
  return chunk
    .map((room) => toText(room.canonical_alias))
    .find((candidate) => candidate !== alias && candidate.toLowerCase() === lowerCaseAlias);
}
