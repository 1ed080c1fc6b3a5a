import { listIgnoredIds } from "../model/abuse.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { describeError } from "../text/errors.js";
import { getText } from "../text/translate.js";
import { IgnoredUserList } from "./abuse.js";
import { AccountSettings } from "./account.js";
import { AlertSettings } from "./alerts.js";
import { Disclosure, LanguageSelector } from "./controls.js";
import { renderOpenDialog } from "./dialog.js";
import { KeySettings } from "./keys.js";
import { Fragment, h } from "./preact.js";
import { RoomView } from "./room.js";
import { CreateRoomForm, DirectMessageForm, RoomFinder } from "./room-forms.js";
import { RoomList } from "./room-list.js";
import { SearchPanel } from "./search.js";
import { VoiceRecorder } from "./upload.js";
import { UrgentBanner } from "./urgent.js";

export function Application() {
  const room = store.getOpenRoom();
  const { failure } = store.sync;
  return h(
    Fragment,
    null,
    failure &&
      h(
        "p",
        { id: "offline", class: "banner warning", role: "status" },
        `${describeError(failure).summary} ${getText("unsentMessagesKept")}`,
      ),
    h(UrgentBanner, null),
    h(
      "div",
      { id: "application", class: room && "room-open" },
      h(
        "nav",
        null,
        h("header", null, h("h1", null, "Weft"), h("bdi", { class: "detail" }, ownUserId)),
        h(RoomList, null),
        h(Disclosure, { label: "searchAll" }, h(SearchPanel, null)),
        h(Disclosure, { label: "joinRoom" }, h(RoomFinder, null)),
        h(Disclosure, { label: "messagePerson" }, h(DirectMessageForm, null)),
        h(Disclosure, { label: "createRoom" }, h(CreateRoomForm, null)),
        h(Disclosure, { label: "alerts" }, h(AlertSettings, null)),
        listIgnoredIds().length > 0 && h(Disclosure, { label: "ignoredUsers" }, h(IgnoredUserList, null)),
        h(Disclosure, { label: "encryptionKeys" }, h(KeySettings, null)),
        h(Disclosure, { label: "account" }, h(AccountSettings, null)),
        h(LanguageSelector, null),
      ),
      // The key discards all elements and view state of one room when another is opened.
      room ? h(RoomView, { key: room, room }) : h("p", { id: "no-room", class: "detail" }, getText("chooseRoom")),
    ),
    store.recording && h(VoiceRecorder, { recording: store.recording }),
    renderOpenDialog(),
  );
}
