package org.dunmore.weft.core.state;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.jspecify.annotations.Nullable;

/** What the ranked replay reads of one event. No field depends on the frontier that is being resolved. */
final class ReplayEvent {
    final StateEvent event;
    final int index;
    final int keyIndex;
    final int senderIndex;
    final int replacedIndex;

    /** The power levels among the auth events, or NONE. */
    final int levelsIndex;

    /** By role. */
    final int[] authIndexes = new int[AuthGraph.ROLE_COUNT];

    /** The elements of the frontier before the event, descending, or null if it is wide. */
    final int @Nullable [] parentIndexes;

    final long senderLevel;
    final Membership membership;
    final boolean isRestricting;
    final boolean isOwnMembership;
    final boolean hasTarget;
    final int thresholdClass;

    // ReplayCache derives these on demand.
    @Nullable
    CompactPast past;

    @Nullable
    Uses uses;

    Restriction @Nullable [] restrictions;
    Promotion @Nullable [] promotions;

    /** This event or an ancestor with no merge between them, which holds {@link #canceledBefore} for both. */
    ReplayEvent chainStart = this;

    @Nullable
    PersistentBitSet canceledBefore;

    /** The replaced auth events with which the rules were last applied, by role, and the result. */
    int @Nullable [] lastReadIndexes;

    boolean wasAuthorized;

    record Restriction(Right right, long value) {}

    /** The new level of a user, and that user's member event in the state before the promotion. */
    record Promotion(int memberIndex, long level) {}

    /** The rights that an event uses, by the methods of {@link Restrictions} that visit them, and its need. */
    record Uses(Right[] memberships, Right[] senderLevels, Right[] ranks, long need) {}

    ReplayEvent(AuthGraph graph, FrontierTable table, int index) {
        this.index = index;
        event = graph.getEvent(index);
        keyIndex = event.change.key().index();
        senderIndex = event.change.sender().index();
        replacedIndex = graph.getReplacedIndex(index);
        for (int role = 0; role < authIndexes.length; role++) {
            authIndexes[role] = graph.getAuthIndex(index, role);
        }
        levelsIndex = authIndexes[AuthGraph.POWER_LEVELS_ROLE];
        if (event.frontierBefore == StateGraph.EMPTY_FRONTIER) {
            parentIndexes = new int[0];
        } else {
            parentIndexes = table.isWide(event.frontierBefore) ? null : table.getListedElements(event.frontierBefore);
        }
        senderLevel = event.getSenderLevel();
        membership = event.getMembership();
        isRestricting = Restrictions.isRestricting(event);
        isOwnMembership = Restrictions.isOwnMembership(event);
        hasTarget = Restrictions.hasTarget(event);
        thresholdClass = Restrictions.classifyThreshold(event);
    }
}
