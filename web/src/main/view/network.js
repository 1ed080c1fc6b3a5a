/** @import { Room } from "../model/room.js" */
/** @import { TextKey } from "../text/translate.js" */
import { MEMBER_TYPE } from "../model/events.js";
import { ownUserId } from "../model/storage.js";
import { store } from "../model/store.js";
import { formatDuration, formatTime, getText } from "../text/translate.js";
import { Fragment, h } from "./preact.js";

/** @type {Record<string, TextKey | undefined>} by the state of an undelivered invite */
export const INVITE_LABELS = {
  sending: "inviteSending",
  inbox_full: "inviteSending",
  unreachable: "inviteUnreachable",
  at_home: "inviteAtHub",
  unknown_server: "inviteUnknownServer",
  unknown_user: "inviteUnknownUser",
  dropped: "inviteDropped",
  outdated_server: "inviteOutdatedServer",
};

/**
 * Returns nothing without a connection, because the last status may no longer be true.
 * @param {Room} room
 */
function getCurrentStatus(room) {
  return store.sync.failure?.status === 0 ? undefined : room.network.status;
}

/** @param {{room: Room}} props */
export function NetworkBanners({ room }) {
  const status = getCurrentStatus(room);
  if (!status) return null;
  const { server_count: count, pending_event_count: pendingCount } = status;
  const unreachable = status.unreachable.filter((entry) => !entry.invited);
  const invite = status.undelivered_invites?.find(({ sender }) => sender === ownUserId);
  const isAlone = !invite && room.joinedCount === 1 && room.heroIds.length > 0;
  const received = room.network.receivedCount;
  const total = received + pendingCount;
  return h(
    Fragment,
    null,
    status.recovering && h("p", { class: "banner error", role: "status" }, getText("recovering")),
    unreachable.length > 0 &&
      h(
        "p",
        { id: "unreachable-summary", class: "banner warning", role: "status" },
        getText(unreachable.length > 1 ? "unreachableFirstSince" : "unreachableSince", {
          unreachable: unreachable.length,
          count,
          time: formatTime(Math.min(...unreachable.map((entry) => entry.since_ts))),
        }),
      ),
    invite &&
      h(
        "p",
        { id: "undelivered-invite", class: "banner warning", role: "status" },
        getText("inviteUndelivered", {
          user: invite.user_id,
          state: getText(INVITE_LABELS[invite.state] ?? "inviteSending"),
        }),
      ),
    isAlone && h("p", { id: "no-readers", class: "banner warning", role: "status" }, explainMissingReaders(room)),
    pendingCount > 0 &&
      h(
        "label",
        { id: "catch-up", class: "banner" },
        getText("catchingUp", { received, total }),
        h("progress", { value: received, max: total }),
      ),
  );
}

/** @param {Room} room has no other joined user, but an invitee or a former member */
function explainMissingReaders(room) {
  const [user] = room.heroIds;
  if (room.invitedCount > 0) return getText("aloneUntilAccepted", { user });
  const member = room.state.getEvent(MEMBER_TYPE, user);
  const hasDeclined = member?.sender === user && member.unsigned?.prev_content?.membership === "invite";
  return getText(hasDeclined ? "aloneAfterDecline" : "aloneAfterLeave", { user });
}

/** @param {{room: Room}} props */
export function NetworkPanel({ room }) {
  const status = getCurrentStatus(room);
  if (!status) return h("p", { class: "scrolling detail" }, getText(store.sync.failure ? "noConnection" : "loading"));
  const reachableKey = status.server_count > 1 ? "noneUnreachable" : "noOtherServer";
  return h(
    "section",
    { class: "scrolling" },
    h("h3", null, getText("serverCount", { count: status.server_count })),
    h("p", { class: "detail" }, getText(status.unreachable.length > 0 ? "unreachableHint" : reachableKey)),
    h(
      "ul",
      { id: "unreachable-list", class: "rows" },
      status.unreachable.map(({ server, since_ts: since }) =>
        h(
          "li",
          { key: server },
          h("div", null, h("bdi", null, server)),
          h(
            "span",
            { class: "detail" },
            getText("sinceTime", { time: formatTime(since), duration: formatDuration(status.server_ts - since) }),
          ),
        ),
      ),
    ),
  );
}
