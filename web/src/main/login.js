import { ApiError, callApi, replaceSession } from "./api.js";
import { addSubmitAction, getElement } from "./dom.js";

const TOKEN_STAGE = "m.login.registration_token";

export function showLogin() {
  getElement("login").hidden = false;
  addSubmitAction("login", async (fields) => {
    const { password, token } = fields;
    const user = fields.user.trim();
    replaceSession(await (fields.register ? registerUser(user, password, token.trim()) : logIn(user, password)));
    return false;
  });
}

/**
 * @param {string} user
 * @param {string} password
 */
function logIn(user, password) {
  return callApi("POST", "/login", {
    type: "m.login.password",
    identifier: { type: "m.id.user", user },
    password,
    initial_device_display_name: "Weft web",
  });
}

/**
 * @param {string} username
 * @param {string} password
 * @param {string} token
 */
async function registerUser(username, password, token) {
  const auth = token ? { type: TOKEN_STAGE, token } : { type: "m.login.dummy" };
  try {
    return await callApi("POST", "/register", { username, password, auth, initial_device_display_name: "Weft web" });
  } catch (error) {
    if (!token && error instanceof ApiError && error.body.flows?.[0].stages[0] === TOKEN_STAGE) {
      getElement("token-field").hidden = false;
      throw new Error("Enter the registration token from your server's operator.");
    }
    throw error;
  }
}
