import { logIn, registerUser } from "../model/account.js";
import { logoutNoticeKey } from "../model/storage.js";
import { getText } from "../text/translate.js";
import { Button, Field, Form, LanguageSelector } from "./controls.js";
import { h, useState } from "./preact.js";

export function LoginForm() {
  const [isRegistering, setRegistering] = useState(false);
  const [needsNewPassword, setNeedsNewPassword] = useState(false);
  const loginLabel = needsNewPassword ? "changePassword" : "logIn";
  /** @param {Record<string, string>} fields */
  const submitForm = ({ user, password, token, replacement }) =>
    isRegistering
      ? registerUser(user.trim(), password, token.trim())
      : logIn(user.trim(), password, replacement).then(setNeedsNewPassword);
  return h(
    "main",
    { id: "login" },
    h("h1", null, "Weft"),
    h(LanguageSelector, null),
    logoutNoticeKey && h("p", { class: "note warning", role: "status" }, getText(logoutNoticeKey)),
    h(
      Form,
      { label: isRegistering ? "createAccount" : loginLabel, action: submitForm, keepsValues: true },
      h(Field, { label: "userName", name: "user", autocomplete: "username", required: true }),
      h(Field, {
        label: "password",
        name: "password",
        type: "password",
        autocomplete: isRegistering ? "new-password" : "current-password",
        required: true,
      }),
      needsNewPassword &&
        !isRegistering &&
        h(Field, {
          label: "newPassword",
          name: "replacement",
          type: "password",
          autocomplete: "new-password",
          required: true,
        }),
      isRegistering && h(Field, { label: "registrationToken", name: "token", autocomplete: "off" }),
    ),
    h(Button, { label: isRegistering ? "haveAccount" : "needAccount", action: () => setRegistering(!isRegistering) }),
  );
}
