/** @import { Room } from "./room.js" */
import { callApi, encodePath, replaceSession, session } from "./api.js";
import { addClickAction, addSubmitAction, getElement, showText, updateList } from "./dom.js";
import { showLogin } from "./login.js";
import { Outbox } from "./outbox.js";
import { addRoomListActions, getSelectedRoomId, leaveRoom, renderRoomList, selectRoom } from "./room-list.js";
import { RoomView } from "./room-view.js";
import { runSyncLoop } from "./sync.js";

const POLL_INTERVAL_MILLIS = 1000;

/** The page of a user who is logged in. */
class Application {
  /** @type {Map<string, Room>} */
  #rooms = new Map();
  /** @type {RoomView | undefined} */
  #roomView;
  #outbox;
  #isRenderRequested = false;

  /** @param {string} userId */
  constructor(userId) {
    this.userId = userId;
    this.#outbox = new Outbox(userId, (saved) => {
      if (saved && saved.roomId === this.#roomView?.room.id) this.#roomView.addSavedMessage(saved);
      this.#requestRender();
    });
  }

  runApplication() {
    showText("own-user-id", this.userId);
    getElement("application").hidden = false;
    addRoomListActions();
    this.#addAccountActions();
    this.#addRoomActions();
    this.#addComposerActions();
    addEventListener("hashchange", () => this.#requestRender());
    setInterval(() => document.hidden || this.#roomView?.pollServer(), POLL_INTERVAL_MILLIS);
    return runSyncLoop(this.userId, this.#rooms, {
      handleEvents: (roomId, events, hasGap) => {
        if (roomId === this.#roomView?.room.id) this.#roomView.addEvents(events, hasGap);
      },
      handleCompletion: (isConnected) => {
        getElement("offline").hidden = isConnected;
        this.#requestRender();
      },
    });
  }

  #addAccountActions() {
    addSubmitAction("set-name", async ({ name }) => {
      await callApi("PUT", encodePath`/profile/${this.userId}/displayname`, { displayname: name });
      return false;
    });
    addSubmitAction("change-password", async ({ current, replacement }) => {
      await callApi("POST", "/account/password", {
        new_password: replacement,
        auth: { type: "m.login.password", identifier: { type: "m.id.user", user: this.userId }, password: current },
      });
      alert("Your password is changed, and your other devices are logged out.");
    });
    addClickAction(getElement("log-out"), async () => {
      if (this.#outbox.messages.length > 0 && !confirm("Log out and delete your unsent messages?")) return;
      await callApi("POST", "/logout", {});
      for (const message of this.#outbox.messages) this.#outbox.removeMessage(message.transactionId);
      selectRoom("");
      replaceSession(null);
    });
  }

  #addRoomActions() {
    for (const tab of getElement("tabs").querySelectorAll("button")) {
      addClickAction(tab, () => this.#roomView?.selectPanel(tab.dataset.panel ?? ""));
    }
    addClickAction(getElement("close-room"), () => selectRoom(""));
    addClickAction(getElement("load-older"), () => this.#roomView?.loadMore());
    addClickAction(getElement("load-more-late"), () => this.#roomView?.loadMore());
    addClickAction(getElement("leave-room"), () => confirm("Leave this room?") && leaveRoom(getSelectedRoomId()));
    addSubmitAction("invite-user", ({ user }) =>
      callApi("POST", encodePath`/rooms/${getSelectedRoomId()}/invite`, { user_id: user.trim() }),
    );
    getElement("people-search").addEventListener("input", () => this.#requestRender());
  }

  #addComposerActions() {
    addSubmitAction("composer", ({ text }) => {
      this.#outbox.addMessage(getSelectedRoomId(), text);
      getElement("timeline-scroller").scrollTop = 0;
    });
    getElement("draft").addEventListener("keydown", (event) => {
      if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
        event.preventDefault();
        /** @type {HTMLFormElement} */ (getElement("composer")).requestSubmit();
      }
    });
  }

  #requestRender() {
    if (this.#isRenderRequested) return;
    this.#isRenderRequested = true;
    requestAnimationFrame(() => {
      this.#isRenderRequested = false;
      this.#renderPage();
    });
  }

  /** @param {Room | undefined} room */
  #switchRoom(room) {
    const draft = /** @type {HTMLTextAreaElement} */ (getElement("draft"));
    if (this.#roomView) this.#roomView.room.draftText = draft.value;
    draft.value = room?.draftText ?? "";
    updateList("timeline", []);
    this.#roomView = room && new RoomView(room, this.#outbox, () => this.#requestRender());
  }

  #renderPage() {
    const selectedRoom = this.#rooms.get(getSelectedRoomId());
    const room = selectedRoom?.isInvite ? undefined : selectedRoom;
    if (room !== this.#roomView?.room) this.#switchRoom(room);
    getElement("application").classList.toggle("room-open", room !== undefined);
    getElement("room").hidden = room === undefined;
    getElement("no-room").hidden = room !== undefined;
    renderRoomList(this.#rooms.values());
    this.#roomView?.renderRoom();
  }
}

getElement("dismiss-error").addEventListener("click", () => {
  getElement("error").hidden = true;
});
if (session) new Application(session.user_id).runApplication();
else showLogin();
