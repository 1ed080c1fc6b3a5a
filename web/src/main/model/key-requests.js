import { callApi } from "./api.js";

/** The server's limit for one request. */
const MAX_CLAIMED_DEVICE_COUNT = 4096;

/**
 * Returns one response of /keys/query. The server omits users beyond a size limit, so those are requested again.
 * @param {Record<string, string[]>} deviceIdsByUser
 */
export async function fetchDeviceKeys(deviceIdsByUser) {
  /** @type {Record<string, any>} */
  const result = {};
  for (let entries = Object.entries(deviceIdsByUser); ; ) {
    const response = await callApi("POST", "/keys/query", { device_keys: Object.fromEntries(entries) });
    mergeSections(result, response);
    const omittedEntries = entries.filter(([userId]) => !(userId in response.device_keys));
    if ([0, entries.length].includes(omittedEntries.length)) return { ...result, failures: response.failures };
    entries = omittedEntries;
  }
}

/**
 * Returns one response of /keys/claim for any number of devices.
 * @param {Record<string, Record<string, string>>} algorithmsByUser
 */
export async function fetchOneTimeKeys(algorithmsByUser) {
  /** @type {(typeof algorithmsByUser)[]} */
  const claims = [{}];
  let deviceCount = 0;
  for (const [userId, algorithms] of Object.entries(algorithmsByUser)) {
    const userDeviceCount = Object.keys(algorithms).length;
    if (deviceCount + userDeviceCount > MAX_CLAIMED_DEVICE_COUNT) {
      claims.push({});
      deviceCount = 0;
    }
    claims[claims.length - 1][userId] = algorithms;
    deviceCount += userDeviceCount;
  }
  /** @type {Record<string, any>} */
  const result = {};
  for (const claim of claims) mergeSections(result, await callApi("POST", "/keys/claim", { one_time_keys: claim }));
  return result;
}

/**
 * @param {Record<string, any>} result
 * @param {Record<string, object>} response
 */
function mergeSections(result, response) {
  for (const [name, section] of Object.entries(response)) result[name] = { ...result[name], ...section };
}
