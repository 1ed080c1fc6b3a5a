package org.dunmore.weft.federation.link;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LinkMessage;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * How long the two ends of a connection over a full link hold back acknowledgements and announcements, whose packets are
 * mostly headers. Either end may propose an interval. Both then use the longer one, and extend their timeouts by it.
 */
public final class BatchInterval {
    private static final int MAX_MILLIS = 15_000;

    /** A shorter interval saves few packets, and would delay a failover on a fast link. */
    private static final int MIN_MILLIS = 2500;

    /** The two ends' copies of a lease end at most about this far apart. */
    private static final int LEASE_MARGIN_MILLIS = 5000;

    /** A small frame with its headers and TCP's acknowledgement. */
    private static final int PACKET_BYTES = 130;

    private static final double DECAY_FACTOR = 0.98;
    private static final double LINK_SHARE = 0.05;

    private record Lease(int intervalMillis, long startMillis) {
        static final Lease NONE = new Lease(0, Scheduler.DISTANT_PAST);

        long getDurationMillis() {
            return 3L * (LEASE_MARGIN_MILLIS + intervalMillis);
        }

        int getMillisAt(long millis) {
            return millis - startMillis < getDurationMillis() ? intervalMillis : 0;
        }
    }

    private int proposedMillis;
    private Lease sentLease = Lease.NONE;
    private Lease receivedLease = Lease.NONE;

    /** Returns the interval at which one small packet on each of {@code connectionCount} takes its share of a rate. */
    public static long computeMillis(long connectionCount, double bytesPerSecond) {
        return (long) (1000 * connectionCount * PACKET_BYTES / (LINK_SHARE * bytesPerSecond));
    }

    /** Returns whether {@code message} only repeats state or precedes an event, so that it may wait for the interval and needs no response. */
    public static boolean isDeferrable(Message message) {
        return switch (message) {
            case Message.Announce announce -> announce.chainLengths().isEmpty();
            case Message.TransactionTags tags -> tags.action() == Message.TagAction.STORE;
            case Message.Link link -> link.mode() == Message.LinkMode.NONE;
            case Message.Presence _, Message.RoomDigests _ -> true;
            default -> false;
        };
    }

    /**
     * Only a heal starts an interval, so that a failure is otherwise noticed as early as possible. While the heal lasts,
     * the proposal falls slowly, because an interval removes the delays that showed the need for it.
     */
    public void proposeMillis(long measuredMillis, boolean healing) {
        long millis = healing
                ? Math.max(measuredMillis, (long) (DECAY_FACTOR * proposedMillis))
                : Math.min(measuredMillis, proposedMillis);
        proposedMillis = millis < MIN_MILLIS ? 0 : (int) Math.min(millis, MAX_MILLIS);
    }

    /** Returns the message to send ahead of the next frame, or null if the peer knows of the proposal. */
    public LinkMessage.@Nullable Interval pollProposal(long now) {
        if (proposedMillis <= 3 * sentLease.getMillisAt(now + sentLease.getDurationMillis() / 2) / 2) {
            return null;
        }
        sentLease = new Lease(proposedMillis, now);
        return new LinkMessage.Interval(proposedMillis);
    }

    public void handleProposal(LinkMessage.Interval proposal, long now) {
        receivedLease = new Lease(Math.min(proposal.millis(), MAX_MILLIS), now);
    }

    /** Returns how long this end may hold back a message, of which the peer has been told. */
    public int getOwnDelayMillis(long now) {
        return Math.max(sentLease.getMillisAt(now), receivedLease.getMillisAt(now));
    }

    /** Returns whether the peer certainly expects no response to a deferrable message that has just arrived. */
    public boolean waivesResponses(long now) {
        return getOwnDelayMillis(now + LEASE_MARGIN_MILLIS) > 0;
    }

    /** Returns whether the peer may leave a deferrable message that is sent now without a response. */
    public boolean isPeerWaivingResponses(long now) {
        return getOwnDelayMillis(now - LEASE_MARGIN_MILLIS) > 0;
    }

    /** Returns how much longer than usual the peer may be silent. Its copy of a lease ends later than this one. */
    public int getToleranceMillis(long now) {
        return Math.max(proposedMillis, getOwnDelayMillis(now - LEASE_MARGIN_MILLIS));
    }
}
