package org.dunmore.weft.federation.mailbox;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.peer.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Payloads that are derived from a room. The queue stores only a reference, and the content is built whenever its batch leaves.
 * So the origin keeps no second copy of a text, and a ban or an erasure applies to every batch that has not left.
 */
public final class PayloadTopics {
    public enum Kind {
        INVITE(2),
        HISTORY(3);

        /** The first byte of a payload. */
        final int payloadType;

        Kind(int payloadType) {
            this.payloadType = payloadType;
        }
    }

    /** Builds and applies the payloads of one {@link Kind}. */
    public interface Topic {
        /** Returns the present content for {@code reference}, or no bytes if {@code destination} needs none or may read none. */
        byte[] buildContent(String destination, byte[] reference);

        /** Applies content that {@code origin} has signed. May throw {@code MalformedDataException}. */
        void applyContent(String origin, byte[] content);
    }

    private final MailboxContext context;
    private final OutboundQueues queues;
    private final Map<Integer, Topic> topicsByType = new HashMap<>();
    private boolean isStarted;

    PayloadTopics(MailboxContext context, OutboundQueues queues) {
        this.context = context;
        this.queues = queues;
    }

    public void addTopic(Kind kind, Topic topic) {
        topicsByType.put(kind.payloadType, topic);
    }

    /** Returns whether the site of {@code peer}, which may be this server, may be offline as a whole. */
    public boolean isCamp(Peer peer) {
        return context.getHomes().isCamp(peer);
    }

    public boolean isOwnSiteCamp() {
        return context.getHomes().isOwnSiteCamp();
    }

    /** Returns whether homes hold the batches for {@code peer}. A peer that was not connected in this run counts as current. */
    public boolean usesHomes(Peer peer) {
        Availability availability = context.peers().getAvailability(peer.getName());
        return isStarted
                && (availability == Availability.REACHABLE || availability == Availability.UNREACHABLE)
                && !context.peers().lacksHomesFeature(peer.getName())
                && (isOwnSiteCamp() || isCamp(peer));
    }

    /** Returns false if the disk or the queue is full. */
    public boolean trySendReference(Kind kind, String destination, byte[] reference) {
        boolean hasSpace = context.isStorageAvailable() && queues.hasQuota(getSenderId(kind), destination);
        if (hasSpace) {
            queues.addPayload(getSenderId(kind), destination, Payloads.wrapReference(kind, reference));
        }
        return hasSpace;
    }

    /** Returns whether {@code destination} has yet to acknowledge a payload of {@code kind}. */
    public boolean isPending(Kind kind, String destination) {
        OutboundQueue queue = queues.findQueue(destination);
        return queue != null && queue.getUsage(getSenderId(kind)).byteCount() > 0;
    }

    /** Returns whether a home has claimed to hold, or {@code destination} has acknowledged, all that was queued for it. */
    public boolean isAtHome(String destination) {
        OutboundQueue queue = queues.findQueue(destination);
        return queue != null && queue.isHeldElsewhere();
    }

    void startTopics() {
        isStarted = true;
    }

    @Nullable
    Topic findTopic(int payloadType) {
        return topicsByType.get(payloadType);
    }

    /** Each kind has the quota and the turn of one sender. */
    private static String getSenderId(Kind kind) {
        return kind.name();
    }
}
