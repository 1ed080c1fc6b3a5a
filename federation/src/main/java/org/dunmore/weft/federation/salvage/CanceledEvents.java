package org.dunmore.weft.federation.salvage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.PendingRestrictions;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.state.StateEvent;

/**
 * The state events and redactions behind a final gap that a merge would have canceled: the room has a ban, kick or demotion of
 * their sender, and no waiting event shows that it preceded them.
 */
final class CanceledEvents {
    private final Room room;
    private final Set<EventId> replacedIds;
    private final Set<EventId> canceledIds = new HashSet<>();
    private final Map<EventId, Set<String>> canceledSendersByTarget = new HashMap<>();
    private final PendingRestrictions restrictions;

    /** {@code waitingEvents} are the accepted state events and redactions, in the order of the damaged log. */
    CanceledEvents(Room room, List<SalvagedEvent> waitingEvents, String serverName) {
        this.room = room;
        replacedIds = waitingEvents.stream().map(SalvagedEvent::replacedId).collect(Collectors.toSet());
        restrictions = new PendingRestrictions(serverName);
        for (SalvagedEvent salvaged : waitingEvents) {
            EventBody body = salvaged.event().body();
            EventId targetId = PendingRestrictions.findRedactedId(body);
            if (affectsOnlySender(body) || !(isRemoved(body.sender()) || isDemoted(body))) {
                restrictions.addEvent(body, room);
                continue;
            }
            canceledIds.add(salvaged.event().id());
            if (targetId != null) {
                canceledSendersByTarget
                        .computeIfAbsent(targetId, _ -> new HashSet<>())
                        .add(body.sender());
            }
        }
    }

    boolean containsEvent(EventId eventId) {
        return canceledIds.contains(eventId);
    }

    /** Returns what the other waiting events forbid. */
    PendingRestrictions getRestrictions() {
        return restrictions;
    }

    /** Returns whether {@code sender} has redacted their own waiting event {@code eventId}, which no removal cancels. */
    boolean isRedactedByAuthor(EventId eventId, String sender) {
        return canceledSendersByTarget.getOrDefault(eventId, Set.of()).contains(sender);
    }

    /** Returns whether {@code body} is its sender's own member event, or redacts an event of its sender in the room. */
    private boolean affectsOnlySender(EventBody body) {
        EventId targetId = PendingRestrictions.findRedactedId(body);
        int position = targetId == null ? -1 : room.findPosition(targetId);
        return position >= 0
                ? room.getEvent(position).getSender().equals(body.sender())
                : body.type().equals(EventTypes.MEMBER) && body.sender().equals(body.stateKey());
    }

    private boolean isRemoved(String userId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null
                && (member.getMembership() == Membership.BAN || member.getMembership() == Membership.LEAVE)
                && !member.getSender().equals(userId)
                && isConcurrent(member);
    }

    /** A sender who never had the level in the room may have got it in a destroyed event. */
    private boolean isDemoted(EventBody body) {
        Predicate<PowerLevels> hasLevel =
                levels -> levels.getUserLevel(body.sender()) >= getRequiredLevel(levels, body);
        return !hasLevel.test(room.getCurrentState().getPowerLevels())
                && room.getStateGraph().listEventsOfKey(EventTypes.POWER_LEVELS, "").reversed().stream()
                        .filter(event -> event.getReplacedEvent() != null
                                && hasLevel.test(
                                        room.getState(event.getFrontierBefore()).getPowerLevels())
                                && !hasLevel.test(
                                        room.getState(event.getFrontierAfter()).getPowerLevels()))
                        .findFirst()
                        .filter(this::isConcurrent)
                        .isPresent();
    }

    private static long getRequiredLevel(PowerLevels levels, EventBody body) {
        if (!body.isState()) {
            return levels.getRedactLevel();
        }
        return switch (PendingRestrictions.parseMembership(body)) {
            case BAN -> levels.getBanLevel();
            case LEAVE -> levels.getKickLevel();
            case INVITE -> levels.getInviteLevel();
            default ->
                body.type().equals(EventTypes.SEAL) ? levels.getBanLevel() : levels.getRequiredLevel(body.type(), true);
        };
    }

    /** Returns false if a waiting event replaces {@code revocation} or a later event of its key, and so may have undone it. */
    private boolean isConcurrent(StateEvent revocation) {
        return room.getStateGraph().listEventsOfKey(revocation.getType(), revocation.getStateKey()).stream()
                .noneMatch(event -> replacedIds.contains(event.getId()) && event.hasInLineage(revocation));
    }
}
