package org.dunmore.weft.core.state;

import java.util.function.Predicate;
import org.dunmore.weft.core.auth.JoinRule;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/** An accepted state event, without its content. Each has one instance, so identity is equality. */
public final class StateEvent {
    private static final long UNKNOWN_LEVEL = Long.MIN_VALUE;

    /** The event's number among the room's state events. Causal ancestors have lower numbers. */
    final int index;

    /** Whether this event and all its ancestors have format 1. */
    final boolean isLegacy;

    final StateChange change;
    final int frontierBefore;
    final PowerLevels levelsBefore;

    /** The event with the same key in the state before this one. */
    final @Nullable StateEvent replaced;

    /** The number of events in the <em>lineage</em>: this event, {@link #replaced}, the event that it replaced, and so on. */
    final int lineageLength;

    /** A skew-binary jump pointer along the lineage, for searches in logarithmic time. */
    final @Nullable StateEvent lineageJump;

    private final EventId id;
    private final long timestamp;

    /** Permanent once the event is committed. */
    private int position;

    /** Computed at the first use, so that loading a room reads no table of levels. */
    private long senderLevel = UNKNOWN_LEVEL;

    StateEvent(
            int index,
            EventId id,
            int position,
            long timestamp,
            boolean isLegacy,
            StateChange change,
            int frontierBefore,
            @Nullable StateEvent replaced,
            PowerLevels levelsBefore) {
        this.index = index;
        this.id = id;
        this.position = position;
        this.timestamp = timestamp;
        this.isLegacy = isLegacy;
        this.change = change;
        this.frontierBefore = frontierBefore;
        this.replaced = replaced;
        this.levelsBefore = levelsBefore;
        lineageLength = getLineageLength(replaced) + 1;
        StateEvent jump = replaced == null ? null : replaced.lineageJump;
        lineageJump = jump != null
                        && getLineageLength(replaced) + getLineageLength(jump.lineageJump) == 2 * jump.lineageLength
                ? jump.lineageJump
                : replaced;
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

    public long getTimestamp() {
        return timestamp;
    }

    /** Returns the sender's power level in the state before this event. */
    long getSenderLevel() {
        if (senderLevel == UNKNOWN_LEVEL) {
            senderLevel = levelsBefore.getUserLevel(change.sender());
        }
        return senderLevel;
    }

    PowerLevels getLevelsBefore() {
        return levelsBefore;
    }

    @Nullable
    StateEvent getLineageJump() {
        return lineageJump;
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
        return replaced;
    }

    /** Returns whether this sets the levels, the join rule or a seal, or removes a user other than its sender. */
    public boolean isPowerEvent() {
        return change.isPowerEvent();
    }

    /** Returns whether {@code event} is this event, the one that it replaced, the one that that replaced, and so on. */
    public boolean hasInLineage(StateEvent event) {
        return findInLineage(event.lineageLength).equals(event);
    }

    /** Returns whether the event at {@code otherPosition} is in the lineage, and is not this event. */
    public boolean hasReplaced(int otherPosition) {
        StateEvent event = skipInLineage(candidate -> candidate.position > otherPosition);
        return position != otherPosition && event != null && event.position == otherPosition;
    }

    /** Returns the newest event of the lineage that fails {@code condition}, which must hold for a prefix of it, or null. */
    public @Nullable StateEvent skipInLineage(Predicate<StateEvent> condition) {
        return condition.test(this) ? findOldestInLineage(condition).replaced : this;
    }

    /** Returns the last event of the lineage's prefix for which {@code condition} holds. It must hold for this event. */
    StateEvent findOldestInLineage(Predicate<StateEvent> condition) {
        StateEvent event = this;
        while (true) {
            if (event.lineageJump != null && condition.test(event.lineageJump)) {
                event = event.lineageJump;
            } else if (event.replaced != null && condition.test(event.replaced)) {
                event = event.replaced;
            } else {
                return event;
            }
        }
    }

    /** Returns the event of the lineage whose own lineage has {@code length} events, or this one if that is greater. */
    StateEvent findInLineage(int length) {
        StateEvent event = this;
        while (event.replaced != null && event.lineageLength > length) {
            event = event.lineageJump != null && event.lineageJump.lineageLength >= length
                    ? event.lineageJump
                    : event.replaced;
        }
        return event;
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
    public String toString() {
        return getType() + "/" + getStateKey() + " " + id;
    }
}
