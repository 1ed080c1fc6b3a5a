/** @import { TextKey } from "../text/translate.js" */

import { callApi, encodePath, fetchOptional, requireApiError, setRevocationHandler } from "./api.js";
import { toText } from "./events.js";
import { deleteAllFiles } from "./file-storage.js";
import { InputError } from "./input-error.js";
import { deleteKeyStores } from "./key-store.js";
import { queueLogout } from "./logouts.js";
import { deleteValues, endSession, isSessionCurrent, ownUserId, startSession } from "./storage.js";

const TOKEN_STAGE = "m.login.registration_token";
const DEVICE_OPTIONS = { initial_device_display_name: "Weft web" };

/**
 * @param {string} user
 * @param {string} password
 */
function createCredentials(user, password) {
  return { type: "m.login.password", identifier: { type: "m.id.user", user }, password };
}

/**
 * Returns the error to show after a request that checks a password.
 * @param {unknown} error
 * @param {number} refusalStatus the request's status for a wrong password
 * @param {TextKey} refusalKey
 */
function explainPasswordError(error, refusalStatus, refusalKey) {
  const { status } = requireApiError(error);
  if (status === 429) return new InputError("tooManyAttempts");
  return status === refusalStatus ? new InputError(refusalKey) : error;
}

/**
 * @param {string} user
 * @param {string} password
 * @param {string} [newPassword] replaces a temporary password
 * @returns {Promise<boolean>} whether the login must be repeated with `newPassword`
 */
export async function logIn(user, password, newPassword) {
  try {
    const auth = createCredentials(user, password);
    const login = await callApi("POST", "/login", { ...auth, ...DEVICE_OPTIONS });
    const options = { accessToken: login.access_token };
    if ((await callApi("GET", "/account/whoami", undefined, options))["org.dunmore.weft.temporary_password"]) {
      // The change of the password logs this device out.
      if (!newPassword) return true;
      await callApi("POST", "/account/password", { new_password: newPassword, auth }, options);
    }
    startSession(login);
    return false;
  } catch (error) {
    throw explainPasswordError(error, 403, "wrongLogin");
  }
}

/**
 * @param {string} username
 * @param {string} password
 * @param {string} token may be empty
 */
export async function registerUser(username, password, token) {
  /** @param {object} auth */
  const sendRequest = (auth) =>
    callApi("POST", "/register", { username: username.toLowerCase(), password, auth, ...DEVICE_OPTIONS });
  try {
    const login = await sendRequest({ type: "m.login.dummy" }).catch((error) => {
      if (!token || requireApiError(error).status !== 401) throw error;
      return sendRequest({ type: TOKEN_STAGE, token });
    });
    startSession(login);
  } catch (error) {
    const { status } = requireApiError(error);
    if (status === 401) throw new InputError(token ? "wrongToken" : "missingToken");
    throw status === 403 ? new InputError("registrationClosed") : error;
  }
}

/** Deletes the login and the user's data from this device, whether or not the server answers. */
export async function logOut() {
  const request = callApi("POST", "/logout", {});
  queueLogout();
  deleteUserData();
  endSession();
  // The request with the logout token may have come first.
  await request.catch((error) => requireApiError(error).status === 401 || endSession("loggedOutLocally"));
}

function deleteUserData() {
  deleteValues("outbox", "upload", "draft", "accepted", "encrypted");
  deleteKeyStores();
  deleteAllFiles();
  history.replaceState(null, "", "/");
}

setRevocationHandler(() => {
  // A tab that was frozen can learn of its login's end after another tab has logged in again.
  if (isSessionCurrent()) deleteUserData();
});

export async function fetchDisplayName() {
  return toText((await fetchOptional(encodePath`/profile/${ownUserId}`))?.displayname);
}

/** @param {string} name */
export function setDisplayName(name) {
  return callApi("PUT", encodePath`/profile/${ownUserId}/displayname`, { displayname: name });
}

/** Whether a change of the password has had no response since the last one that did. */
let hasUnconfirmedChange = false;

/**
 * Returns false if `currentPassword` was refused, and `newPassword` was valid without a known earlier attempt.
 * @param {string} currentPassword
 * @param {string} newPassword
 */
export async function changePassword(currentPassword, newPassword) {
  /** @param {string} password */
  const sendRequest = (password) =>
    callApi("POST", "/account/password", { new_password: newPassword, auth: createCredentials(ownUserId, password) });
  let isChanged = true;
  try {
    await sendRequest(currentPassword).catch((error) => {
      if (requireApiError(error).status !== 401) throw error;
      // An earlier request whose response was lost may have set the new password. The browser also repeats requests.
      isChanged = hasUnconfirmedChange;
      return sendRequest(newPassword);
    });
  } catch (error) {
    hasUnconfirmedChange ||= requireApiError(error).status === 0;
    throw explainPasswordError(error, 401, "wrongPassword");
  }
  hasUnconfirmedChange = false;
  return isChanged;
}
