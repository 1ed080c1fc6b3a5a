package org.dunmore.weft.federation.mailbox;

import java.util.ArrayDeque;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.BatchResult;
import org.dunmore.weft.federation.wire.Message;

/** Sends the batches of one queue over one connection, in order and within a window. */
final class QueueLink {
    /** The least window within a site. Between sites, all pairs of servers share it. */
    private static final int MIN_WINDOW_BYTES = 64 << 10;

    private static final int MAX_WINDOW_BYTES = 256 << 10;

    /** A second of a link of 64 kbit/s. */
    private static final int INITIAL_DELAY_WINDOW_BYTES = 8000;

    /** A status shows no queue if it exceeds the least round trip by at most a quarter and this much. */
    private static final long MAX_JITTER_MILLIS = 20;

    private static final long MIN_RETRY_MILLIS = 250;
    private static final long MAX_RETRY_MILLIS = 30_000;
    private static final long MAX_FORWARDING_RETRY_MILLIS = 600_000;
    private static final long MIN_OFFER_INTERVAL_MILLIS = 20_000;
    private static final long MAX_OFFER_INTERVAL_MILLIS = 3_600_000;

    /** What {@link Mailbox#handleMessage} charges for the responses to one batch or offer: its status, and a superseded receipt. */
    private static final int RESPONSE_COST = 550;

    private final BatchQueue queue;
    private final Connection connection;
    private final BatchChannel channel;
    private final boolean isDirect;

    /** Whether a home is at one end of the connection and a camp at the other, so that the window is that of the channel. */
    private final boolean sharesWindow;

    private final Backoff backoff;

    /** Times the offers that ask for a receipt which may have been lost. */
    private final Backoff offerBackoff = new Backoff(MIN_OFFER_INTERVAL_MILLIS, MAX_OFFER_INTERVAL_MILLIS);

    private final ArrayDeque<SentMessage> unansweredMessages = new ArrayDeque<>();

    private int unansweredBytes;
    private long sentPosition;
    private long minRoundTripMillis = Integer.MAX_VALUE;

    /** The window on a WAN or a saturated path. It grows only while the statuses show no queue. */
    private int delayWindowBytes = INITIAL_DELAY_WINDOW_BYTES;

    /** Whether the peer must first say what it holds. The destination is not asked, so that batches precede the
     * events, unless it is a camp and another holder may have delivered them. */
    private boolean needsOffer;

    /** Whether a batch was refused, so that the link starts again once all statuses have arrived. */
    private boolean isRewinding;

    private boolean hasSentBatch;

    private record SentMessage(int byteCount, long sentMillis) {}

    QueueLink(BatchQueue queue, Connection connection) {
        this.queue = queue;
        this.connection = connection;
        isDirect = connection.getPeer().getName().equals(queue.queueId.destination());
        channel = queue.context.peers().openChannel(connection);
        Homes homes = queue.context.getHomes();
        boolean deliversToCamp = isDirect && !queue.isOwn() && homes.isCamp(connection.getPeer());
        sharesWindow =
                deliversToCamp || (queue.isOwn() && (isDirect ? queue.queueId.isForRooms() : homes.isOwnSiteCamp()));
        needsOffer = mayHoldBatches(deliversToCamp);
        backoff = new Backoff(MIN_RETRY_MILLIS, queue.isOwn() ? MAX_RETRY_MILLIS : MAX_FORWARDING_RETRY_MILLIS);
    }

    /** An offer delays a live event by a round trip, so there is none for new room content or from the destination's first home. */
    private boolean mayHoldBatches(boolean deliversToCamp) {
        if (queue.isOwn() && queue.queueId.isForRooms()) {
            return !queue.isEmpty();
        }
        Homes.Request request = queue.context.getHomes().findRequest(connection);
        return !isDirect || (deliversToCamp && (request == null || !request.isFirstHome()));
    }

    /** Returns whether the peer has said that it holds every batch. */
    boolean isComplete() {
        return !needsOffer && unansweredMessages.isEmpty() && !hasUnsentBatch();
    }

    /** Returns whether the peer holds every batch from before this connection, and so has had time to copy them. */
    boolean isCompleteSinceEarlierContact() {
        return isComplete() && !hasSentBatch;
    }

    private boolean hasUnsentBatch() {
        return queue.findNextPosition(sentPosition) != 0 || queue.hasUnqueuedContent();
    }

    /** Asks what the peer holds before the next batch, because it may have received more from another server. */
    void requestOffer() {
        needsOffer = true;
    }

    void sendBatches() {
        long now = queue.context.getScheduler().getNow();
        if (isRewinding || backoff.getEndMillis() > now) {
            return;
        }
        needsOffer &= !queue.isEmpty();
        if (unansweredMessages.isEmpty()
                && (needsOffer || (offerBackoff.getEndMillis() <= now && !hasUnsentBatch() && !queue.isEmpty()))) {
            offerBackoff.recordFailure(now);
            connection.grantAllowance(RESPONSE_COST);
            sendMessage(new MailboxMessage.QueueOffer(queue.queueId, queue.findNextPosition(0)), 0);
        }
        while (!needsOffer && hasWindow()) {
            if (queue.findNextPosition(sentPosition) == 0) {
                queue.extendQueue();
            }
            long position = queue.findNextPosition(sentPosition);
            byte[] batch = position == 0 ? null : queue.readBatch(position);
            if (batch == null) {
                delayWindowBytes = Math.min(delayWindowBytes, Math.max(unansweredBytes, INITIAL_DELAY_WINDOW_BYTES));
                return;
            }
            sentPosition = position;
            hasSentBatch = true;
            offerBackoff.reset();
            offerBackoff.recordFailure(now);
            connection.grantAllowance(RESPONSE_COST);
            byte[] bytes = queue.isOwn() && !isDirect ? channel.omitSentBodies(batch) : batch;
            sendMessage(new MailboxMessage.SignedBatch(bytes), bytes.length);
        }
    }

    void handleStatus(MailboxMessage.QueueStatus status) {
        if (unansweredMessages.isEmpty()) {
            return;
        }
        recordAnswer(unansweredMessages.remove());
        needsOffer = false;
        sentPosition = Math.clamp(status.heldPosition(), sentPosition, Batch.MAX_POSITION);
        if (!isDirect) {
            queue.recordHeldPosition(status.heldPosition());
        }
        if (!isRewinding && status.result() != BatchResult.STORED) {
            isRewinding = true;
            channel.clearSentBodies();
            if (isDirect && !queue.isOwn()) {
                sendReceipt();
            }
            backoff.recordFailure(queue.context.getScheduler().getNow());
        }
        if (isRewinding && unansweredMessages.isEmpty()) {
            isRewinding = false;
            needsOffer = true;
            sentPosition = 0;
        }
    }

    private void recordAnswer(SentMessage message) {
        unansweredBytes -= message.byteCount;
        long roundTripMillis = queue.context.getScheduler().getNow() - message.sentMillis;
        minRoundTripMillis = Math.min(minRoundTripMillis, roundTripMillis);
        boolean wasQueued = roundTripMillis > minRoundTripMillis + minRoundTripMillis / 4 + MAX_JITTER_MILLIS;
        delayWindowBytes = Math.clamp(
                (long) delayWindowBytes + (wasQueued ? -message.byteCount : message.byteCount), 0, MAX_WINDOW_BYTES);
    }

    /** A destination that has lost the predecessor of the first batch accepts its own receipt instead. */
    private void sendReceipt() {
        BatchReceipt receipt = BatchReceipt.findReceipt(
                queue.context.getStore(), Series.fromPosition(queue.queueId, queue.findNextPosition(0)));
        if (receipt != null) {
            connection.sendMessage(receipt.toMessage());
        }
    }

    private boolean hasWindow() {
        return sharesWindow ? hasUnsentBatch() && channel.tryUseWindow(queue) : unansweredBytes <= getWindowBytes();
    }

    private int getWindowBytes() {
        Peer peer = connection.getPeer();
        int siteSize = peer.isShared() ? queue.context.peerManager().getSites().getOwnSiteSize() : 1;
        int windowBytes =
                Math.clamp(connection.getWriteRate(), MIN_WINDOW_BYTES / (siteSize * siteSize), MAX_WINDOW_BYTES);
        return peer.isOverWan() || peer.isPathSaturated() ? Math.min(windowBytes, delayWindowBytes) : windowBytes;
    }

    private void sendMessage(MailboxMessage message, int byteCount) {
        unansweredMessages.add(
                new SentMessage(byteCount, queue.context.getScheduler().getNow()));
        unansweredBytes += byteCount;
        channel.recordSent(byteCount);
        connection.sendMessage(new Message.Mailbox(message));
    }
}
