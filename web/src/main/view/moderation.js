/** @import { Room } from "../model/room.js" */
/** @import { TextKey } from "../text/translate.js" */
/** @import { Confirmation } from "./dialog.js" */
import { changeMembership, setRole, setSealed } from "../model/actions.js";
import { POWER_TYPE } from "../model/events.js";
import { InputError } from "../model/input-error.js";
import { ADMINISTRATOR_LEVEL } from "../model/room-state.js";
import { ownUserId } from "../model/storage.js";
import { mergesLevels } from "../model/upgrades.js";
import { getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { showConfirmation } from "./dialog.js";
import { h } from "./preact.js";
import { getRoomTitle } from "./room-list.js";

/** @typedef {Omit<Confirmation, "question"> & {questionKey: TextKey}} ModerationAction */

/**
 * @param {Room} room
 * @param {string} userId
 */
export function renderUserActions(room, userId) {
  const { state } = room;
  const membership = state.getMembership(userId);
  const isOwn = userId === ownUserId;
  const outranksTarget = state.getPowerLevel(ownUserId) > state.getPowerLevel(userId);
  const canKick = outranksTarget && state.hasPower(ownUserId, "kick");
  const canBan = outranksTarget && state.hasPower(ownUserId, "ban");
  const canSetPower = (canBan || isOwn) && state.canSendState(POWER_TYPE) && state.getPowerLevel(userId) < Infinity;
  const isModerator = state.hasPower(userId, "ban");
  const isAdministrator = state.getRole(userId) === "administrator";
  // A dialog can be open when the page notices a split, so its warning and its action call this.
  const isSplit = () => !mergesLevels(room) && room.network.mayLackEvents();
  /** @param {"kick" | "ban" | "unban"} change */
  const createAction = (change) => (/** @type {string} */ reason) => changeMembership(room, change, userId, reason);
  // In the earlier room versions, power levels are one event, which replaces a concurrent one from the other side of a split.
  const getSplitWarning = () => (isSplit() ? getText("rightsInSplit") : "");
  /**
   * A power level outlasts a kick or a ban, and would apply again after a join. A banned user cannot join, so the unban demotes.
   * In a split of such a room neither demotes, because that could undo the promotions of the other side.
   * @param {"kick" | "unban"} change
   * @returns {Pick<Confirmation, "warning" | "action">}
   */
  const createDemotingAction = (change) => {
    if (!isModerator) return { action: createAction(change) };
    if (!canSetPower) return { warning: getText("kickKeepsRights"), action: createAction(change) };
    return {
      warning: () => getText(isSplit() ? "splitKeepsRights" : "kickEndsRights"),
      action: async (reason) => {
        if (!isSplit()) await setRole(room, userId, "member");
        await changeMembership(room, change, userId, reason);
      },
    };
  };
  return renderButtons(room, userId, [
    canSetPower &&
      !isModerator &&
      !isOwn &&
      membership === "join" && {
        label: "promote",
        questionKey: "confirmPromote",
        warning: getSplitWarning,
        action: () => setRole(room, userId, "moderator"),
      },
    canSetPower &&
      !isAdministrator &&
      state.getPowerLevel(ownUserId) >= ADMINISTRATOR_LEVEL &&
      membership === "join" && {
        label: "appointAdministrator",
        questionKey: "confirmAdministrator",
        warning: getSplitWarning,
        action: () => setRole(room, userId, "administrator"),
      },
    canSetPower &&
      isModerator && {
        label: "demote",
        questionKey: isAdministrator ? "confirmDemoteAdministrator" : "confirmDemote",
        warning: isOwn && state.isLastModerator() ? getText("lastModerator") : getSplitWarning,
        action: () => setRole(room, userId, "member"),
      },
    canKick &&
      membership === "invite" && {
        label: "withdrawInvite",
        questionKey: "confirmWithdraw",
        action: () => {
          // The invitee can join while the dialog is open, and the same request would then kick them.
          if (room.state.getMembership(userId) === "join") throw new InputError("alreadyMember");
          return changeMembership(room, "kick", userId);
        },
      },
    canKick &&
      membership === "join" && {
        label: "kick",
        questionKey: "confirmKick",
        asksReason: true,
        ...createDemotingAction("kick"),
      },
    canBan &&
      membership !== "ban" && {
        label: "ban",
        questionKey: "confirmBan",
        asksReason: true,
        action: createAction("ban"),
      },
    canBan && membership === "ban" && { label: "unban", questionKey: "confirmUnban", ...createDemotingAction("unban") },
    ...(canBan ? listSealActions(room, "user", userId) : []),
  ]);
}

/**
 * @param {Room} room
 * @param {string} name
 */
export function renderServerActions(room, name) {
  const canSeal = room.state.hasPower(ownUserId, "ban") && room.state.outranksServer(name);
  return canSeal && renderButtons(room, name, listSealActions(room, "server", name));
}

/**
 * @param {Room} room
 * @param {"user" | "server"} scope
 * @param {string} target
 * @returns {(ModerationAction | false)[]}
 */
function listSealActions(room, scope, target) {
  const kind = room.state.getSealKind(scope, target);
  return [
    kind !== "manual" && {
      label: "seal",
      questionKey: "confirmSeal",
      action: () => setSealed(room, scope, target, true),
    },
    kind !== "none" && {
      label: "unseal",
      questionKey: "confirmUnseal",
      action: () => setSealed(room, scope, target, false),
    },
  ];
}

/**
 * Each button opens a dialog that names the target and the room.
 * @param {Room} room
 * @param {string} target
 * @param {(ModerationAction | false)[]} actions
 */
function renderButtons(room, target, actions) {
  return actions.map(
    (entry) =>
      entry &&
      h(Button, {
        label: entry.label,
        action: () =>
          showConfirmation({ ...entry, question: getText(entry.questionKey, { target, room: getRoomTitle(room) }) }),
      }),
  );
}
