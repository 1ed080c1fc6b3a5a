package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/** Which events and which state of a room one user may read (docs/spec/history.md). Valid until the room's next event. */
public final class ReadAccess {
    private record PositionRange(int startPosition, int endPosition) {
        boolean containsPosition(int position) {
            return position >= startPosition && position < endPosition;
        }
    }

    private final VisibilitySettings settings;
    private final Room room;
    private final Ancestry ancestry;
    private final String userId;
    private final boolean restrictedRoom;
    private final ExpiredEvents expiredEvents;
    private final boolean followsLog;
    private final @Nullable StateEvent memberEvent;
    private final @Nullable StateEvent departure;

    /** The user's member events up to this position may be those of the account's earlier holder. */
    private final int lastEndedPosition;

    /** Computed at its first use, and only if {@link #followsLog}. */
    private @Nullable List<PositionRange> joinedRanges;

    // Consecutive events nearly always share their frontier and their setting.
    private int cachedFrontier = StateGraph.EMPTY_FRONTIER;
    private boolean cachedPermission;
    private int cachedDeclinePosition = -1;
    private int cachedSettingPosition = -1;
    private HistoryVisibility cachedSetting = HistoryVisibility.SHARED;

    /** {@code restrictedRoom} is false if no event of the room ever set {@code invited} or {@code joined}. */
    ReadAccess(
            VisibilitySettings settings,
            Ancestry ancestry,
            String userId,
            boolean restrictedRoom,
            ExpiredEvents expiredEvents,
            boolean followsLog) {
        this.expiredEvents = expiredEvents;

        this.followsLog = followsLog;
        this.settings = settings;
        room = settings.room();
        this.ancestry = ancestry;
        this.userId = userId;
        this.restrictedRoom = restrictedRoom;
        memberEvent =
                room.isMemberHidden(userId) ? null : room.getCurrentState().get(EventTypes.MEMBER, userId);
        lastEndedPosition = room.findLastEndedPosition(userId);
        StateEvent removal = Memberships.findDeparture(memberEvent);
        StateEvent lastJoin = removal == null ? null : removal.getReplacedEvent();
        departure = lastJoin != null && lastJoin.getPosition() <= lastEndedPosition ? null : removal;
    }

    /**
     * Returns the access for a client that follows the log. It also gets what arrived here while the user was certainly
     * joined, as it would have without its lag. Skipping the concurrent events would leave a gap if the user joined again.
     */
    public ReadAccess extendToLogPrefix() {
        return departure == null
                ? this
                : new ReadAccess(settings, ancestry, userId, restrictedRoom, expiredEvents, true);
    }

    /** Returns the user's member event in the current state, unless it is {@linkplain Room#isMemberHidden hidden}. */
    public @Nullable StateEvent getMemberEvent() {
        return memberEvent;
    }

    public Membership getMembership() {
        return memberEvent == null ? Membership.NONE : memberEvent.getMembership();
    }

    public boolean isJoined() {
        return getMembership() == Membership.JOIN;
    }

    /** Returns the event that began the user's present or latest join, or null if the user never joined. */
    public @Nullable StateEvent findLatestJoin() {
        StateEvent join = departure != null ? departure.getReplacedEvent() : isJoined() ? memberEvent : null;
        return join == null ? null : Memberships.findFirstJoin(join);
    }

    /** Returns whether the user may request the room's history and state at all. */
    public boolean canReadRoom() {
        return isJoined()
                || departure != null
                || getSetting(room.getCurrentFrontier()) == HistoryVisibility.WORLD_READABLE;
    }

    /** Returns the frontier of the state that the user may read: for a former member, that after the departure. */
    public int getStateFrontier() {
        return departure == null
                ? room.getCurrentFrontier()
                : room.getEvent(departure.getPosition()).getFrontierAfter();
    }

    /** Returns the end of the part of the log that holds what the user may read as a present or former member. */
    public int getEndPosition() {
        return departure == null ? room.getLength() : departure.getPosition() + 1;
    }

    /** Returns true only if {@link #canSee} holds for every position from {@code startPosition} on. */
    public boolean canSeeAllFrom(int startPosition) {
        return isJoined() && !restrictedRoom && startPosition >= expiredEvents.getEndPosition();
    }

    /** Returns true only if {@link #canSee} holds for each event from {@code startPosition} on that follows {@code frontier} and is no edit. */
    public boolean canSeeAllOriginals(int frontier, int startPosition) {
        if (!isJoined() || startPosition < expiredEvents.getEndPosition() || frontier == StateGraph.EMPTY_FRONTIER) {
            return false;
        }
        cachePermission(frontier);
        return cachedPermission && cachedDeclinePosition < 0;
    }

    public ExpiredEvents getExpiredEvents() {
        return expiredEvents;
    }

    public boolean canSee(int position) {
        return canSeeAllFrom(position)
                || (!expiredEvents.containsEvent(room.getEvent(position)) && canSeeIgnoringExpiry(position));
    }

    /** As {@link #canSee} without a retention policy, so it holds for each event that the user's clients may have kept. */
    public boolean canSeeIgnoringExpiry(int position) {
        if (isJoined() && !restrictedRoom) {
            return true;
        }
        StoredEvent event = room.getEvent(position);
        if (memberEvent != null && memberEvent.getPosition() == position) {
            return true;
        }
        if (!permitsEvent(event)) {
            return false;
        }
        // An edit repeats the text of its original.
        StoredEvent original = Relation.findEditedEvent(room, event);
        return original == null || permitsEvent(original);
    }

    private boolean permitsEvent(StoredEvent event) {
        if (isInRange(event)) {
            return !restrictedRoom
                    || permitsMember(event, event.getFrontierBefore())
                    || permitsMember(event, event.getFrontierAfter());
        }
        return getSetting(event.getFrontierBefore()) == HistoryVisibility.WORLD_READABLE
                || getSetting(event.getFrontierAfter()) == HistoryVisibility.WORLD_READABLE;
    }

    /** Returns the first position that is neither {@code descendantPosition} nor that of one of its ancestors. */
    public int findFirstNonAncestor(int descendantPosition) {
        int position = ancestry.findFirstGapBound(room, descendantPosition);
        while (position <= descendantPosition && ancestry.isInPast(room, room.getEvent(position), descendantPosition)) {
            position++;
        }
        return position;
    }

    /** Returns whether the user's membership covers {@code event}. The history visibility may still hide it. */
    public boolean isInRange(StoredEvent event) {
        if (departure == null) {
            return isJoined();
        }
        return (followsLog && isInJoinedRange(event.getPosition(), departure))
                || isOwnEarlierMessage(event, departure)
                || ancestry.isInPast(room, event, departure.getPosition());
    }

    private boolean isInJoinedRange(int position, StateEvent lastDeparture) {
        if (joinedRanges == null) {
            joinedRanges = findJoinedRanges(lastDeparture);
        }
        return joinedRanges.stream().anyMatch(range -> range.containsPosition(position));
    }

    /** The members read a message that was sent before a concurrent removal arrived, so its sender does too. */
    private boolean isOwnEarlierMessage(StoredEvent event, StateEvent removal) {
        return event.getPosition() < removal.getPosition()
                && !event.isMerge()
                && event.getSender().equals(userId)
                && !event.isState();
    }

    /** Returns the range of the join that {@code lastDeparture} replaces, and that of the latest concurrent rejoin. */
    private List<PositionRange> findJoinedRanges(StateEvent lastDeparture) {
        StateEvent join = requireNonNull(findLatestJoin());
        Optional<StateEvent> rejoin = streamStateEvents(join.getPosition(), lastDeparture.getPosition())
                .filter(event -> isOwnMemberEvent(event) && event.getMembership() == Membership.JOIN)
                .findFirst()
                .map(Memberships::findFirstJoin)
                .filter(event -> event.getPosition() > join.getPosition() && wasEffectiveOnArrival(event));
        return Stream.concat(Stream.of(join), rejoin.stream())
                .map(event -> findJoinedRange(event, lastDeparture))
                .toList();
    }

    /**
     * Returns the positions from {@code join} to the first event whose arrival may have ended it, which need not be
     * {@code lastDeparture}: another removal may have won in state resolution until that one arrived.
     */
    private PositionRange findJoinedRange(StateEvent join, StateEvent lastDeparture) {
        int endPosition = streamStateEvents(join.getPosition(), lastDeparture.getPosition())
                .filter(event -> mayEndJoin(event, join))
                .mapToInt(StateEvent::getPosition)
                .min()
                .orElse(lastDeparture.getPosition());
        return new PositionRange(join.getPosition(), endPosition);
    }

    /** A join that returns after a restore can be concurrent with events that precede it in the log. */
    private boolean wasEffectiveOnArrival(StateEvent join) {
        return streamStateEvents(0, join.getPosition())
                .filter(event -> isOwnMemberEvent(event) || event.isPowerEvent())
                .allMatch(event -> room.getStateGraph().includesEvent(join.getFrontierBefore(), event));
    }

    /** Returns the state events strictly between the two positions, the latest first. */
    private Stream<StateEvent> streamStateEvents(int afterPosition, int beforePosition) {
        StateGraph graph = room.getStateGraph();
        return IntStream.iterate(graph.getCommittedEventCount() - 1, index -> index >= 0, index -> index - 1)
                .mapToObj(graph::getEvent)
                .takeWhile(event -> event.getPosition() > afterPosition)
                .filter(event -> event.getPosition() < beforePosition);
    }

    private boolean isOwnMemberEvent(StateEvent event) {
        return event.getType().equals(EventTypes.MEMBER) && event.getStateKey().equals(userId);
    }

    /** State resolution can drop {@code join} for a concurrent power event, such as a ban of the user's inviter. */
    private boolean mayEndJoin(StateEvent event, StateEvent join) {
        return isOwnMemberEvent(event)
                ? event.getMembership() != Membership.JOIN
                : (event.isPowerEvent() && !room.getStateGraph().includesEvent(event.getFrontierBefore(), join));
    }

    private boolean permitsMember(StoredEvent event, int frontier) {
        if (frontier == StateGraph.EMPTY_FRONTIER) {
            return true;
        }
        if (frontier != cachedFrontier) {
            cachePermission(frontier);
        }
        // A declined invite stays in the state, but covers only the causal past of its decline.
        return cachedPermission && (cachedDeclinePosition < 0 || ancestry.isInPast(room, event, cachedDeclinePosition));
    }

    private void cachePermission(int frontier) {
        HistoryVisibility setting = getSetting(frontier);
        StateEvent member =
                setting.isRestricted() ? room.getStateGraph().getStateEvent(frontier, EventTypes.MEMBER, userId) : null;
        Membership membership =
                member == null || member.getPosition() <= lastEndedPosition ? Membership.NONE : member.getMembership();
        cachedPermission = !setting.isRestricted()
                || membership == Membership.JOIN
                || (membership == Membership.INVITE && setting == HistoryVisibility.INVITED);
        cachedDeclinePosition = Declines.findPosition(settings.store(), room, member);
        cachedFrontier = frontier;
    }

    private HistoryVisibility getSetting(int frontier) {
        StateEvent setting = room.getStateGraph().getStateEvent(frontier, EventTypes.HISTORY_VISIBILITY, "");
        if (setting == null) {
            return HistoryVisibility.SHARED;
        }
        if (setting.getPosition() != cachedSettingPosition) {
            cachedSetting = settings.getSetting(setting.getPosition());
            cachedSettingPosition = setting.getPosition();
        }
        return cachedSetting == HistoryVisibility.WORLD_READABLE
                        && room.getRestrictions().requiresMembership()
                ? HistoryVisibility.SHARED
                : cachedSetting;
    }
}
