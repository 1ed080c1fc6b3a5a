import { exportRoomKeys, hasKeyStore, importRoomKeys } from "../model/key-store.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Button, Field, Form } from "./controls.js";
import { h } from "./preact.js";

const MIN_PASSPHRASE_LENGTH = 12;
const KEY_FILE_NAME = "weft-keys.txt";
/** The browser reads a blob's URL after the click has returned. */
const DOWNLOAD_TIMEOUT_MILLIS = 60_000;

export function KeySettings() {
  return h(
    "div",
    { id: "key-settings", class: "stack" },
    h("p", { class: "detail" }, getText(hasKeyStore() ? "keysAreHere" : "noKeysHere")),
    hasKeyStore()
      ? h(
          Form,
          { label: "exportKeys", action: ({ passphrase }) => saveKeyFile(passphrase) },
          h(Field, {
            label: "newPassphrase",
            name: "passphrase",
            type: "password",
            autocomplete: "new-password",
            minLength: MIN_PASSPHRASE_LENGTH,
            required: true,
          }),
        )
      : h(Button, { label: "createKeys", action: () => store.keyExchange.updateKeys() }),
    h(
      Form,
      {
        label: "importKeys",
        action: async ({ file, passphrase }) =>
          getText("keysImported", { number: await importRoomKeys(new Blob([file]), passphrase) }),
      },
      h(Field, { label: "keyFile", name: "file", type: "file", required: true }),
      h(Field, { label: "filePassphrase", name: "passphrase", type: "password", autocomplete: "off", required: true }),
    ),
  );
}

/** @param {string} passphrase */
async function saveKeyFile(passphrase) {
  const url = URL.createObjectURL(new Blob([await exportRoomKeys(passphrase)], { type: "text/plain" }));
  Object.assign(document.createElement("a"), { href: url, download: KEY_FILE_NAME }).click();
  setTimeout(() => URL.revokeObjectURL(url), DOWNLOAD_TIMEOUT_MILLIS);
}
