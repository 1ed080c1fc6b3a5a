/** @import { Room } from "../model/room.js" */
import { changeMembership, inviteUser } from "../model/actions.js";
import { JOIN_RULES_TYPE, toText } from "../model/events.js";
import { sendKnock } from "../model/knocks.js";
import { putState } from "../model/room-settings.js";
import { createSpaceRule, isSpace, listChildIds } from "../model/spaces.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Button, Form, UserName } from "./controls.js";
import { showConfirmation } from "./dialog.js";
import { h } from "./preact.js";
import { getRoomTitle } from "./room-list.js";

/** @param {{address: string, name: string, serverName: string}} props */
export function KnockButton({ address, name, serverName }) {
  /** @param {string} reason */
  const action = async (reason) => {
    await sendKnock(address, serverName, reason);
    store.joins.removeEntry(address);
  };
  const question = getText("confirmKnock", { room: name });
  return h(Button, {
    label: "askToJoin",
    action: () => showConfirmation({ question, label: "askToJoin", asksReason: true, action }),
  });
}

export function renderOwnKnocks() {
  return [...store.knocks.ownByRoomId].map(([roomId, { name, isRefused }]) =>
    h(
      "li",
      { key: `knock ${roomId}`, class: "card" },
      h("bdi", null, name || getText("unnamedRoom")),
      h("p", { class: "detail" }, getText(isRefused ? "knockEnded" : "knockPending")),
      h(Button, { label: isRefused ? "close" : "cancel", action: () => store.knocks.removeOwnKnock(roomId) }),
    ),
  );
}

/** @param {Room} room */
export function renderKnockList(room) {
  const events = store.knocks.listKnocks(room);
  return (
    events.length > 0 && [
      h("h3", null, getText("knockCount", { count: events.length })),
      h(
        "ul",
        { id: "knock-list", class: "rows" },
        events.map(({ sender: userId, content }) =>
          h(
            "li",
            { key: userId },
            h(
              "div",
              null,
              h(UserName, { userId, displayName: toText(content.displayname) }),
              h("p", { class: "detail", dir: "auto" }, toText(content.reason)),
            ),
            h(Button, { label: "invite", class: "primary", action: () => inviteUser(room, userId) }),
            h(Button, { label: "decline", action: () => changeMembership(room, "kick", userId) }),
          ),
        ),
      ),
    ]
  );
}

/**
 * Offers the rules of a private room. Each option's value is the content of the event.
 * @param {{room: Room}} props
 */
export function JoinRuleForm({ room }) {
  const content = room.state.getContent(JOIN_RULES_TYPE);
  if (!room.state.canSendState(JOIN_RULES_TYPE) || content.join_rule === "public") return null;
  const spaces = [...store.rooms.values()].filter((space) => isSpace(space) && listChildIds(space).includes(room.id));
  const labelsByValue = new Map([
    [JSON.stringify({ join_rule: "invite" }), getText("joinRuleInvite")],
    [JSON.stringify({ join_rule: "knock" }), getText("joinRuleKnock")],
  ]);
  for (const space of spaces)
    labelsByValue.set(
      JSON.stringify(createSpaceRule(space.id)),
      getText("joinRuleSpace", { space: getRoomTitle(space) }),
    );
  const currentValue = JSON.stringify(content);
  if (!labelsByValue.has(currentValue)) labelsByValue.set(currentValue, getText("joinRuleOther"));
  /** @param {Record<string, string>} fields */
  const action = async ({ rule }) => {
    await putState(room, JOIN_RULES_TYPE, JSON.parse(rule));
    return getText("saved");
  };
  return h(
    Form,
    { label: "save", action, keepsValues: true },
    h(
      "label",
      null,
      getText("whoCanJoin"),
      h(
        "select",
        { key: currentValue, name: "rule" },
        [...labelsByValue].map(([value, label]) =>
          h("option", { value, defaultSelected: value === currentValue }, label),
        ),
      ),
    ),
  );
}
