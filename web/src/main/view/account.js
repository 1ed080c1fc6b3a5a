import { changePassword, fetchDisplayName, logOut, setDisplayName } from "../model/account.js";
import { hasAnyKeyStore } from "../model/key-store.js";
import { listValues } from "../model/storage.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Button, ErrorText, Field, Form } from "./controls.js";
import { showConfirmation } from "./dialog.js";
import { h, useEffect, useState } from "./preact.js";

export function AccountSettings() {
  return h(
    "div",
    { class: "stack" },
    h(DisplayNameForm, null),
    h(
      Form,
      {
        label: "changePassword",
        action: ({ current, replacement }) =>
          changePassword(current, replacement).then((isChanged) =>
            getText(isChanged ? "passwordChanged" : "passwordAlreadySet"),
          ),
      },
      h(Field, {
        label: "currentPassword",
        name: "current",
        type: "password",
        autocomplete: "current-password",
        required: true,
      }),
      h(Field, {
        label: "newPassword",
        name: "replacement",
        type: "password",
        autocomplete: "new-password",
        required: true,
      }),
      h("p", { class: "detail" }, getText("passwordChangeDeletesData")),
    ),
    h(Button, { label: "logOut", action: confirmLogout }),
  );
}

/** The form appears only with the stored name in it, so that saving it unchanged cannot erase the name. */
function DisplayNameForm() {
  const [{ name, error }, setProfile] = useState(/** @type {{name?: string, error?: unknown}} */ ({}));
  const isConnected = !store.sync.failure;
  useEffect(() => {
    if (name !== undefined) return;
    fetchDisplayName().then(
      (name) => setProfile({ name }),
      (error) => setProfile({ error }),
    );
  }, [name, isConnected]);
  if (name === undefined) return error ? h(ErrorText, { error }) : h("p", { class: "detail" }, getText("loading"));
  return h(
    Form,
    {
      label: "save",
      keepsValues: true,
      action: (fields) => setDisplayName(fields.name.trim()).then(() => getText("saved")),
    },
    h(Field, { label: "displayName", name: "name", defaultValue: name, autocapitalize: "words" }),
  );
}

function confirmLogout() {
  const hasDraft = listValues("draft").length > 0 || [...store.rooms.values()].some((room) => room.draftText);
  const hasUnsentMessage = store.uploads.items.length > 0 || store.outbox.messages.some(({ eventId }) => !eventId);
  const losesText = hasDraft || hasUnsentMessage || store.recording;
  // Beyond a split, anyone may have started an encrypted chat with these keys.
  const losesKeys = hasAnyKeyStore();
  if (!losesText && !losesKeys) return logOut();
  return showConfirmation({
    question: getText(losesText ? "confirmLogout" : "confirmKeyDeletion"),
    warning: losesKeys ? getText("logoutDeletesKeys") : undefined,
    label: "logOut",
    action: logOut,
  });
}
