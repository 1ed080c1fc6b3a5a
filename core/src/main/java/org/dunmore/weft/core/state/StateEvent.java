package org.dunmore.weft.core.state;

import java.util.function.Predicate;
import org.dunmore.weft.core.auth.JoinRule;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/**
 * An accepted state event, without its content. An event can have several instances, which are equal. An instance refers to
 * no other, so holding it retains no history.
 */
public final class StateEvent {
    private static final long UNKNOWN_LEVEL = Long.MIN_VALUE;

    /** The event's number among the room's state events. Causal ancestors have lower numbers. */
    final int index;

    /** Whether this event and all its ancestors have format 1. */
    final boolean isLegacy;

    final StateChange change;
    final int frontierBefore;

    /** The number of events in the <em>lineage</em>: this event, the event that it replaced, the one that that replaced, and so on. */
    final int lineageLength;

    private final EventRecords records;
    private final EventId id;
    private final long timestamp;

    /** Permanent once the event is committed. */
    private int position;

    /** Computed at the first use, so that loading a room reads no table of levels. */
    private long senderLevel = UNKNOWN_LEVEL;

    StateEvent(EventRecords records, int index, EventId id, StateChange change) {
        this.records = records;
        this.index = index;
        this.id = id;
        this.change = change;
        long storedTimestamp = records.getStoredTimestamp(index);
        timestamp = storedTimestamp & ~EventRecords.CAUSAL_FLAG;
        isLegacy = (storedTimestamp & EventRecords.CAUSAL_FLAG) == 0;
        frontierBefore = records.getField(index, EventRecords.FRONTIER_BEFORE);
        lineageLength = records.getLineageLength(index);
        position = records.getField(index, EventRecords.POSITION);
    }

    /** Returns the argument for {@link StateGraph#getEvent}. */
    public int getIndex() {
        return index;
    }

    public EventId getId() {
        return id;
    }

    /** Returns the event's index in the room's log. */
    public int getPosition() {
        return position;
    }

    void shiftPosition(int distance) {
        position += distance;
        records.setField(index, EventRecords.POSITION, position);
    }

    public String getType() {
        return change.key().type();
    }

    public String getStateKey() {
        return change.key().stateKey();
    }

    public String getSender() {
        return change.sender().stateKey();
    }

    public StateKey getSenderKey() {
        return change.sender();
    }

    public long getTimestamp() {
        return timestamp;
    }

    /** Returns the sender's power level in the state before this event. */
    long getSenderLevel() {
        if (senderLevel == UNKNOWN_LEVEL) {
            senderLevel = getLevelsBefore().getUserLevel(change.sender());
        }
        return senderLevel;
    }

    PowerLevels getLevelsBefore() {
        return records.getLevelsBefore(index);
    }

    @Nullable
    StateEvent getLineageJump() {
        return findLinkedEvent(EventRecords.LINEAGE_JUMP);
    }

    /** Returns NONE unless this is a member event. */
    public Membership getMembership() {
        return change.membership();
    }

    /** Returns the frontier whose state precedes this event. */
    public int getFrontierBefore() {
        return frontierBefore;
    }

    /** Returns the frontier that consists of this event. */
    public int getFrontierAfter() {
        return FrontierTable.getSingleton(index);
    }

    /** Returns the event with the same type and state key in the state before this event. */
    public @Nullable StateEvent getReplacedEvent() {
        return findLinkedEvent(EventRecords.REPLACED_INDEX);
    }

    /** Returns whether this sets the levels, the join rule or a seal, or removes a user other than its sender. */
    public boolean isPowerEvent() {
        return change.isPowerEvent();
    }

    /** Returns whether {@code event} is this event, the one that it replaced, the one that that replaced, and so on. */
    public boolean hasInLineage(StateEvent event) {
        return records.findInLineage(index, event.lineageLength) == event.index;
    }

    /** Returns whether the event at {@code otherPosition} is in the lineage, and is not this event. */
    public boolean hasReplaced(int otherPosition) {
        StateEvent event = skipInLineage(candidate -> candidate.position > otherPosition);
        return position != otherPosition && event != null && event.position == otherPosition;
    }

    /** Returns the newest event of the lineage that fails {@code condition}, which must hold for a prefix of it, or null. */
    public @Nullable StateEvent skipInLineage(Predicate<StateEvent> condition) {
        return condition.test(this) ? findOldestInLineage(condition).getReplacedEvent() : this;
    }

    /** Returns the last event of the lineage's prefix for which {@code condition} holds. It must hold for this event. */
    StateEvent findOldestInLineage(Predicate<StateEvent> condition) {
        StateEvent event = this;
        while (true) {
            StateEvent next = event.getLineageJump();
            if (next == null || !condition.test(next)) {
                next = event.getReplacedEvent();
                if (next == null || !condition.test(next)) {
                    return event;
                }
            }
            event = next;
        }
    }

    /** Returns the event of the lineage whose own lineage has {@code length} events, or this one if that is greater. */
    StateEvent findInLineage(int length) {
        return records.getEvent(records.findInLineage(index, length));
    }

    private @Nullable StateEvent findLinkedEvent(int field) {
        int linkedIndex = records.getField(index, field);
        return linkedIndex == AuthGraph.NONE ? null : records.getEvent(linkedIndex);
    }

    static int getLineageLength(@Nullable StateEvent event) {
        return event == null ? 0 : event.lineageLength;
    }

    static Membership getMembershipOrNone(@Nullable StateEvent memberEvent) {
        return memberEvent == null ? Membership.NONE : memberEvent.getMembership();
    }

    static JoinRule getJoinRule(@Nullable StateEvent joinRulesEvent) {
        return joinRulesEvent == null ? JoinRule.INVITE : joinRulesEvent.change.joinRule();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StateEvent event && index == event.index && id.equals(event.id);
    }

    @Override
    public int hashCode() {
        return index;
    }

    @Override
    public String toString() {
        return getType() + "/" + getStateKey() + " " + id;
    }
}
