/**
 * Ends on the server the logins whose keys this browser has deleted. Until then, other users encrypt for those keys. A
 * logout token can only end its login, so the browser can keep it after it has deleted the access token.
 */
import { callApi, requireApiError } from "./api.js";
import { readValue, session, writeValue } from "./storage.js";
import { RETRY_MILLIS, Task } from "./task.js";

const PATH = "/_weft/client/v1/logout";
/** Precedes the token in the key of an unconfirmed logout. The key names no user, and its value is empty. */
const PENDING_PREFIX = "weft.logout ";

const tokenTask = new Task();
const sendTask = new Task();

// The login form has no other timer.
setInterval(startLogoutRequests, RETRY_MILLIS);
addEventListener("storage", ({ key, newValue }) => {
  sendTask.isStale ||= newValue !== null && key?.startsWith(PENDING_PREFIX) === true;
});

/** Call it after each render, also without a login. */
export function startLogoutRequests() {
  if (session) tokenTask.startIfStale(loadToken);
  sendTask.startIfStale(sendPendingLogouts);
}

/** Makes this or a later page end the present login on the server. */
export function queueLogout() {
  const token = readValue("logoutToken", session?.device_id ?? "");
  // The new value is shorter than the deleted one, so it fits the storage quota.
  writeValue("logoutToken", session?.device_id ?? "", null);
  if (token) localStorage.setItem(PENDING_PREFIX + token, "");
  sendTask.isStale = true;
}

async function loadToken() {
  const deviceId = session?.device_id ?? "";
  if (readValue("logoutToken", deviceId)) return;
  const { logout_token: token } = await callApi("GET", PATH);
  try {
    writeValue("logoutToken", deviceId, token);
  } catch {
    // The storage quota is exceeded. The next page load requests the token again.
  }
}

async function sendPendingLogouts() {
  for (const key of Object.keys(localStorage).filter((name) => name.startsWith(PENDING_PREFIX))) {
    const body = { logout_token: key.slice(PENDING_PREFIX.length) };
    await callApi("POST", PATH, body, { accessToken: "" }).catch((error) => {
      // Status 401 means that the login has ended.
      if (requireApiError(error).isTemporary() && error.status !== 401) throw error;
    });
    localStorage.removeItem(key);
  }
}
