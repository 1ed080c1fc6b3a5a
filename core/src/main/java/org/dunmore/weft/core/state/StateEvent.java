package org.dunmore.weft.core.state;

import org.dunmore.weft.core.auth.JoinRule;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/** An accepted state event, without its content. Each has one instance, so identity is equality. */
public final class StateEvent {
    /** The event's number among the room's state events. Causal ancestors have lower numbers. */
    final int index;

    final StateChange change;
    final int frontierBefore;

    /** The event with the same key in the state before this one. */
    final @Nullable StateEvent replaced;

    /** The sender's power level in the state before this event. */
    final long senderLevel;

    private final EventId id;
    private final int position;
    private final long timestamp;

    StateEvent(
            int index,
            EventId id,
            int position,
            long timestamp,
            StateChange change,
            int frontierBefore,
            @Nullable StateEvent replaced,
            long senderLevel) {
        this.index = index;
        this.id = id;
        this.position = position;
        this.timestamp = timestamp;
        this.change = change;
        this.frontierBefore = frontierBefore;
        this.replaced = replaced;
        this.senderLevel = senderLevel;
    }

    public EventId getId() {
        return id;
    }

    /** Returns the event's index in the room's log. */
    public int getPosition() {
        return position;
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

    /** Returns NONE unless this is a member event. */
    public Membership getMembership() {
        return change.membership();
    }

    /** Returns the frontier whose state precedes this event. */
    public int getFrontierBefore() {
        return frontierBefore;
    }

    /** Returns the event with the same type and state key in the state before this event. */
    public @Nullable StateEvent getReplacedEvent() {
        return replaced;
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
