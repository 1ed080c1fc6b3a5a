/** @import { Room } from "../model/room.js" */
import { toText } from "../model/events.js";
import { fetchMuteRules, listPinnedIds, PINS_TYPE, putState, setMuted, setPinned } from "../model/room-settings.js";
import { Task } from "../model/task.js";
import { getText } from "../text/translate.js";
import { Button, Disclosure, ErrorText, Field, Form } from "./controls.js";
import { JoinRuleForm } from "./knocks.js";
import { h, useState } from "./preact.js";
import { findPlainTarget, Quotation } from "./quotation.js";

/** @param {{room: Room}} props */
export function RoomSettings({ room }) {
  return h(
    Disclosure,
    { label: "roomSettings" },
    h(
      "div",
      { id: "room-settings", class: "stack" },
      h(MuteButton, { room }),
      renderTextForm(room, "name", "roomName"),
      renderTextForm(room, "topic", "roomTopic"),
      h(JoinRuleForm, { room }),
    ),
  );
}

/**
 * @param {Room} room
 * @param {"name" | "topic"} property of the state event `m.room.${property}`
 * @param {"roomName" | "roomTopic"} label
 */
function renderTextForm(room, property, label) {
  const type = `m.room.${property}`;
  /** @param {Record<string, string>} fields */
  const action = ({ text }) => putState(room, type, { [property]: text.trim() }).then(() => getText("saved"));
  const defaultValue = toText(room.state.getContent(type)[property]);
  return (
    room.state.canSendState(type) &&
    h(
      Form,
      { label: "save", action, keepsValues: true },
      h(Field, { label, name: "text", defaultValue, autocapitalize: "sentences" }),
    )
  );
}

/** @param {{room: Room}} props */
function MuteButton({ room }) {
  const [state] = useState(() => ({ task: new Task(), isMuted: /** @type {boolean | undefined} */ (undefined) }));
  const loadState = async () => {
    state.isMuted = (await fetchMuteRules(room)).length > 0;
  };
  state.task.startIfStale(loadState);
  if (state.isMuted === undefined) return h(ErrorText, { error: state.task.error });
  return [
    h(Button, {
      label: state.isMuted ? "unmuteRoom" : "muteRoom",
      action: () => setMuted(room, !state.isMuted).then(loadState),
    }),
    h("p", { class: "detail" }, getText("muteHint")),
  ];
}

/** @param {{room: Room}} props */
export function PinnedMessages({ room }) {
  const eventIds = listPinnedIds(room);
  const canUnpin = room.section === "join" && room.state.canSendState(PINS_TYPE);
  /** @param {string} eventId */
  const renderPin = (eventId) => {
    const target = findPlainTarget(room, eventId);
    return h(
      "li",
      { key: eventId },
      h(Quotation, { room, target, displayName: target ? room.getDisplayName(target.sender) : "" }),
      canUnpin && h(Button, { label: "unpin", action: () => setPinned(room, eventId, false) }),
    );
  };
  return (
    eventIds.length > 0 &&
    h(
      "details",
      { id: "pins", class: "banner" },
      h("summary", null, getText("pinnedCount", { count: eventIds.length })),
      h("ul", { class: "rows" }, eventIds.map(renderPin).reverse()),
    )
  );
}
