package org.dunmore.weft.core.view;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** Searches in the chain of member events that replaced one another. */
public final class Memberships {
    private Memberships() {}

    /** Returns the event that ended the user's latest join; null if the user is joined or never was. */
    public static @Nullable StateEvent findDeparture(@Nullable StateEvent memberEvent) {
        StateEvent successor = null;
        for (StateEvent event = memberEvent; event != null; event = event.getReplacedEvent()) {
            if (event.getMembership() == Membership.JOIN) {
                return successor;
            }
            successor = event;
        }
        return null;
    }

    /** Returns the first of the consecutive joins that end with {@code joinEvent}. The others change the profile. */
    public static StateEvent findFirstJoin(StateEvent joinEvent) {
        StateEvent first = joinEvent;
        for (StateEvent event = joinEvent;
                event != null && event.getMembership() == Membership.JOIN;
                event = event.getReplacedEvent()) {
            first = event;
        }
        return first;
    }

    /**
     * Returns the position after which messages are unread for the user of {@code firstJoin}, and after which that user's
     * receipts show them as read: that of the invite that the join accepts, or else the start of the membership.
     */
    public static int findUnreadStartPosition(RoomView view, StateEvent firstJoin) {
        StateEvent replaced = firstJoin.getReplacedEvent();
        StateEvent start = replaced != null && replaced.getMembership() == Membership.INVITE ? replaced : firstJoin;
        return Math.min(view.getMembershipStartPosition(firstJoin), start.getPosition());
    }
}
