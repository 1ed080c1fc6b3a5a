/** @import { MatrixEvent } from "../model/events.js" */
/** @import { TextKey } from "../text/translate.js" */
import { getSealKind, SEAL_TYPE, toText } from "../model/events.js";
import { getText } from "../text/translate.js";
import { h, memoizeComponent } from "./preact.js";

const SEAL_KEYS = /** @type {const} */ ({
  none: "noticeUnsealed",
  automatic: "noticeAutoSealed",
  manual: "noticeSealed",
});

/** The row of a change of membership or of a seal. */
export const Notice = memoizeComponent(
  (/** @type {{event: MatrixEvent, isCanceled: boolean}} */ { event, isCanceled }) => {
    const target = toText(event.state_key).replace(/^(user|server):/, "");
    const reason = toText(event.content.reason);
    return h(
      "li",
      { class: "notice detail", "data-event-id": event.event_id },
      getText(selectTextKey(event), { user: event.sender, target }),
      isCanceled && h("p", { class: "label warning" }, getText("noticeCanceled")),
      reason && h("p", null, getText("reasonGiven", { reason })),
    );
  },
);

/**
 * @param {MatrixEvent} event
 * @returns {TextKey}
 */
function selectTextKey({ type, sender, state_key: target, content, unsigned }) {
  // Any member can send an event of these types without a state key. It changes nothing.
  if (target === undefined) return "noticeUnknown";
  if (type === SEAL_TYPE) return SEAL_KEYS[getSealKind(content)];
  const previousMembership = unsigned?.prev_content?.membership;
  switch (content.membership) {
    case "join":
      return previousMembership === "join" ? "noticeRenamed" : "noticeJoined";
    case "invite":
      return content["org.dunmore.weft.allowed_by"] ? "noticeAdmitted" : "noticeInvited";
    case "knock":
      return "noticeKnocked";
    case "ban":
      return content["org.dunmore.weft.copy_of"] ? "noticeBanCopied" : "noticeBanned";
    case "leave":
      if (previousMembership === "invite") return sender === target ? "noticeDeclined" : "noticeWithdrew";
      if (previousMembership === "knock") return "noticeKnockEnded";
      if (sender === target) return "noticeLeft";
      return previousMembership === "ban" ? "noticeUnbanned" : "noticeKicked";
    default:
      return "noticeUnknown";
  }
}
