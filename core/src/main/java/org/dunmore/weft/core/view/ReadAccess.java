package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/** Which events and which state of a room one user may read (docs/history.md). Valid until the room's next event. */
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
    private final boolean followsLog;
    private final @Nullable StateEvent memberEvent;
    private final @Nullable StateEvent departure;

    /** The user's member events up to this position may be those of the account's earlier holder. */
    private final int lastEndedPosition;

    /** Computed at its first use, and only if {@link #followsLog}. */
    private @Nullable PositionRange joinedRange;

    // Consecutive events nearly always share their frontier and their setting.
    private int cachedFrontier = StateGraph.EMPTY_FRONTIER;
    private boolean cachedPermission;
    private int cachedDeclinePosition = -1;
    private int cachedSettingPosition = -1;
    private HistoryVisibility cachedSetting = HistoryVisibility.SHARED;

    /** {@code restrictedRoom} is false if no event of the room ever set {@code invited} or {@code joined}. */
    ReadAccess(
            VisibilitySettings settings, Ancestry ancestry, String userId, boolean restrictedRoom, boolean followsLog) {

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
        return departure == null ? this : new ReadAccess(settings, ancestry, userId, restrictedRoom, true);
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

    /** Returns true only if {@link #canSee} holds for every position. */
    public boolean canSeeAll() {
        return isJoined() && !restrictedRoom;
    }

    public boolean canSee(int position) {
        if (canSeeAll()) {
            return true;
        }
        StoredEvent event = room.getEvent(position);
        if (memberEvent != null && memberEvent.getPosition() == position) {
            return true;
        }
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
        if (followsLog && joinedRange == null) {
            joinedRange = findJoinedRange(departure);
        }
        return (joinedRange != null && joinedRange.containsPosition(event.getPosition()))
                || isOwnEarlierMessage(event, departure)
                || ancestry.isInPast(room, event, departure.getPosition());
    }

    /** The members read a message that was sent before a concurrent removal arrived, so its sender does too. */
    private boolean isOwnEarlierMessage(StoredEvent event, StateEvent removal) {
        return event.getPosition() < removal.getPosition()
                && !event.isMerge()
                && event.getSender().equals(userId)
                && !event.isState();
    }

    /**
     * Returns the positions from the user's latest join to the first event whose arrival may have ended it, which need not
     * be {@code lastDeparture}: another removal may have won in state resolution until that one arrived.
     */
    private PositionRange findJoinedRange(StateEvent lastDeparture) {
        StateEvent join = requireNonNull(findLatestJoin());
        StateGraph graph = room.getStateGraph();
        int endPosition = lastDeparture.getPosition();
        for (int index = graph.getCommittedEventCount() - 1;
                graph.getEvent(index).getPosition() > join.getPosition();
                index--) {
            StateEvent event = graph.getEvent(index);
            if (event.getPosition() < endPosition && mayEndJoin(event, join)) {
                endPosition = event.getPosition();
            }
        }
        return new PositionRange(join.getPosition(), endPosition);
    }

    /** State resolution can drop {@code join} for a concurrent power event, such as a ban of the user's inviter. */
    private boolean mayEndJoin(StateEvent event, StateEvent join) {
        boolean isOwnMemberEvent =
                event.getType().equals(EventTypes.MEMBER) && event.getStateKey().equals(userId);
        return isOwnMemberEvent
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
