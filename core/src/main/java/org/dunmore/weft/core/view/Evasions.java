package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/** Finds the ban, kick or demotion that an event ignores. */
final class Evasions {
    private static final int MAX_CACHED_SEARCHES = 256;

    private record SearchKey(Demotions.SendRight right, int frontier) {}

    private final Room room;
    private final ViewRegistry views;
    private final Predicate<String> moderatorFilter;
    private final Demotions demotions;

    /** The overridden revocations that were found in the state of {@link #searchFrontier}. */
    private final Map<SearchKey, Optional<StateEvent>> searches = new HashMap<>();

    private int searchFrontier = -1;
    private long candidateCount;

    /** Only the changes whose sender {@code moderatorFilter} accepts are found. It must depend only on the server name. */
    Evasions(Room room, ViewRegistry views, Predicate<String> moderatorFilter) {
        this.room = room;
        this.views = views;
        this.moderatorFilter = moderatorFilter;
        demotions = new Demotions(room);
    }

    /**
     * Returns a state event that took away the sender's right to send the accepted {@code event}, and that the event ignores.
     * It is the cause for which the current state denies that right, or else one that a concurrent event has overridden.
     */
    @Nullable
    StateEvent findIgnoredEvent(StoredEvent event) {
        if (!event.isAccepted() || event.isMerge() || event.getFrontierBefore() == room.getCurrentFrontier()) {
            return null;
        }
        Demotions.SendRight right = new Demotions.SendRight(event.getSender(), event.getType(), event.isState());
        StateEvent cause = findCauseOfDenial(right, event.getFrontierBefore());
        if (cause != null
                && moderatorFilter.test(cause.getSender())
                && cause.getPosition() != event.getPosition()
                && room.getStateGraph().ignoresEvent(event.getFrontierBefore(), cause)) {
            return cause;
        }
        if (searchFrontier != room.getCurrentFrontier() || searches.size() == MAX_CACHED_SEARCHES) {
            searchFrontier = room.getCurrentFrontier();
            searches.clear();
        }
        return searches.computeIfAbsent(
                        new SearchKey(right, event.getFrontierBefore()),
                        _ -> hasRegisters()
                                ? findRegisterRevocation(event, right)
                                : findOverriddenRevocation(event, right).or(() -> findPromoterRevocation(event, right)))
                .orElse(null);
    }

    /** Returns a counter of the work of all searches and of the room's state graph, in units of about one microsecond. */
    long getWorkCount() {
        return room.getStateGraph().getWorkCount() + candidateCount + demotions.getVisitedEventCount();
    }

    private boolean hasRegisters() {
        return room.getStateGraph().getRoomVersion().hasRegisters();
    }

    /** The result need not name the sender: it can be a ban of the user who promoted or invited them. */
    private Optional<StateEvent> findRegisterRevocation(StoredEvent event, Demotions.SendRight right) {
        RoomState state = room.getCurrentState();
        Membership membership = state.getMembership(right.userId());
        boolean hasLevel = right.type().equals(EventTypes.MEMBER) || right.isGrantedBy(state);
        if ((hasLevel && membership == Membership.JOIN) || event.getFrontierBefore() == StateGraph.EMPTY_FRONTIER) {
            return Optional.empty();
        }
        StateGraph graph = room.getStateGraph();
        StateEvent removal = membership == Membership.JOIN
                ? null
                : graph.findIgnoredRemoval(
                        event.getFrontierBefore(),
                        right.userId(),
                        room.getCurrentFrontier(),
                        other -> moderatorFilter.test(other.getSender()));
        if (removal != null) {
            return Optional.of(removal);
        }
        // The search below resolves the event's frontier. It is needless if the sender may simply join, or another
        // server removed them.
        if (hasLevel
                && ((membership != Membership.BAN && state.getJoinRule().equals("public"))
                        || graph.findIgnoredRemoval(
                                        event.getFrontierBefore(), right.userId(), room.getCurrentFrontier(), _ -> true)
                                != null)) {
            return Optional.empty();
        }
        int index = requireNonNull(graph.createRightCheck(
                        event.getFrontierBefore(), right.userId(), room.getCurrentFrontier(), _ -> false))
                .findRevocation(
                        right.type(),
                        right.isState(),
                        other -> moderatorFilter.test(graph.getEvent(other).getSender()));
        return index < 0 ? Optional.empty() : Optional.of(graph.getEvent(index));
    }

    private Optional<StateEvent> findOverriddenRevocation(StoredEvent event, Demotions.SendRight right) {
        RightRevocations revocations = views.getView(room).getRevocations();
        List<StateEvent> matches = new ArrayList<>(1);
        var _ = revocations.hasConcurrentRevocation(
                event,
                firstCandidate -> moderatorFilter.test(firstCandidate.getSender()),
                candidate -> {
                    candidateCount++;
                    return moderatorFilter.test(candidate.getSender()) && isOverridden(candidate);
                },
                revocation -> deniesRight(revocation, right)
                        && revocations.isEffective(revocation, event.getSender())
                        && matches.add(revocation));
        return matches.stream().findFirst();
    }

    /** For a right that the current state denies: a revocation that canceled a promotion in the chain of {@code event}. */
    private Optional<StateEvent> findPromoterRevocation(StoredEvent event, Demotions.SendRight right) {
        if (right.type().equals(EventTypes.MEMBER) || right.isGrantedBy(room.getCurrentState())) {
            return Optional.empty();
        }
        RightRevocations revocations = views.getView(room).getRevocations();
        long requiredLevel = room.getState(event.getFrontierBefore())
                .getPowerLevels()
                .getRequiredLevel(right.type(), right.isState());
        List<StateEvent> matches = new ArrayList<>(1);
        var _ = revocations.getPromotions().hasRevokedPromotion(event, requiredLevel, (promotion, revocation) -> {
            candidateCount++;
            return moderatorFilter.test(revocation.getSender())
                    && revocations.isEffective(revocation, promotion.getSender())
                    && matches.add(revocation);
        });
        return matches.stream().findFirst();
    }

    private boolean isOverridden(StateEvent revocation) {
        StateEvent current = room.getCurrentState().get(revocation.getType(), revocation.getStateKey());
        return (current == null || !current.hasInLineage(revocation))
                && !room.getStateGraph().ignoresEvent(room.getCurrentFrontier(), revocation);
    }

    private boolean deniesRight(StateEvent revocation, Demotions.SendRight right) {
        return revocation.getType().equals(EventTypes.MEMBER)
                || (!right.type().equals(EventTypes.MEMBER)
                        && !right.isGrantedBy(room.getState(
                                room.getEvent(revocation.getPosition()).getFrontierAfter())));
    }

    private @Nullable StateEvent findCauseOfDenial(Demotions.SendRight right, int frontier) {
        String sender = right.userId();
        RoomState state = room.getCurrentState();
        StateEvent member = state.get(EventTypes.MEMBER, sender);
        StateEvent removal =
                member != null && member.getMembership() == Membership.BAN ? member : Memberships.findDeparture(member);
        // A user cannot cancel a demotion by leaving.
        if (removal != null && !removal.getSender().equals(sender)) {
            return removal;
        }
        if (hasRegisters() || right.type().equals(EventTypes.MEMBER) || right.isGrantedBy(state)) {
            return null;
        }
        StateEvent demotion = demotions.findDemotion(right);
        return demotion != null && room.getStateGraph().ignoresEvent(frontier, demotion)
                ? demotion
                : findOverridingLevels(state, frontier);
    }

    /** For a right from power levels that lost their key: the oldest winning ones outside the past of {@code frontier}. */
    private @Nullable StateEvent findOverridingLevels(RoomState state, int frontier) {
        Predicate<@Nullable StateEvent> isIgnored =
                levels -> levels != null && !room.getStateGraph().includesEvent(frontier, levels);
        StateEvent current = state.get(EventTypes.POWER_LEVELS, "");
        return current != null && isIgnored.test(current)
                ? current.skipInLineage(levels -> isIgnored.test(levels.getReplacedEvent()))
                : null;
    }
}
