package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/** The queues of room batches from and to this server (docs/spec/room-batches.md). It does not read their content. */
public final class RoomLane {
    /** What a room batch carries. Only the destination can read {@code payload}. */
    public record Content(Envelope envelope, byte[] payload) {
        public int countBytes() {
            return payload.length
                    + envelope.bodies().stream().mapToInt(body -> body.length).sum();
        }
    }

    /** The owner of the content. */
    public interface Handler {
        /** Runs once, when the mailbox starts. {@code destinations} have stored batches. */
        void startBatches(List<Peer> destinations);

        /** Returns false while a further batch of {@code origin} must stay unacknowledged. */
        boolean acceptsContent(Peer origin);

        /** Completes when each part of {@code content} is stored or has been requested again. */
        CompletableFuture<Void> importContent(Peer origin, Content content);

        /** Reports that the results of {@link #isUsable} or {@link #replacesDial} for {@code peer} may have changed. */
        void handlePathChanged(Peer peer);
    }

    private final MailboxContext context;
    private final Homes homes;
    private final RoomInbox inbox;
    private final Map<String, RoomQueue> queues = new TreeMap<>();

    private @Nullable Handler handler;
    private boolean isStarted;
    private long lastBackloggedReceiptMillis = Scheduler.DISTANT_PAST;

    RoomLane(MailboxContext context) {
        this.context = context;
        homes = context.getHomes();
        inbox = new RoomInbox(context, () -> requireNonNull(handler));
    }

    /** Call it once, before the mailbox starts. */
    public void setHandler(Handler value) {
        handler = value;
    }

    /** Returns whether a home can hold batches between this server and {@code peer}. Then this camp keeps its homes connected. */
    public boolean isUsable(Peer peer) {
        boolean isUsable = isStarted
                && (peer.isShared() || (peer.getDistanceClass() < 0 && peer.isUnreachable()))
                && peer.findCurrentKey() != null
                && !context.peers().lacksHomesFeature(peer.getName())
                && !homes.listUploadCandidates(peer).isEmpty();
        if (isUsable) {
            homes.expectRoomBatches();
        }
        return isUsable;
    }

    public boolean isCamp(Peer peer) {
        return homes.isCamp(peer);
    }

    /** Returns whether the last {@code Hello} of {@code peer} has lacked the feature. */
    public boolean lacksFeature(Peer peer) {
        return context.peers().lacksHomesFeature(peer.getName());
    }

    /** Returns whether no room needs to dial {@code peer}, because each end sends batches and dials if they get no receipt. */
    public boolean replacesDial(Peer peer) {
        return homes.replacesDial(peer) && isUsable(peer);
    }

    /** Opens the queue for {@code destination}, which must not be open. */
    public RoomQueue openQueue(Peer destination, RoomQueue.Source source) {
        RoomQueue queue = new RoomQueue(context, this, destination, source);
        queues.put(destination.getName(), queue);
        return queue;
    }

    /** Returns since when a home for {@code destination} has been reachable, or {@link Scheduler#NEVER}. */
    public long findContactStartMillis(Peer destination) {
        long startMillis = Scheduler.NEVER;
        for (Peer home : homes.listUploadCandidates(destination)) {
            if (!home.isUnreachable() && !lacksFeature(home)) {
                startMillis = Math.min(startMillis, home.getReachableSinceMillis());
            }
        }
        return startMillis;
    }

    /** Returns when a receipt last arrived while other queues waited for the uplink. */
    long getLastBackloggedReceiptMillis() {
        return lastBackloggedReceiptMillis;
    }

    void startLane() {
        isStarted = true;
        requireNonNull(handler)
                .startBatches(context.getStore()
                        .streamKeys(Table.ROOM_BATCHES.createKey())
                        .map(key ->
                                QueueId.read(new ByteReader(key, 1, key.length)).destination())
                        .distinct()
                        .map(context.peerManager().getDirectory()::getPeer)
                        .toList());
    }

    Collection<RoomQueue> getQueues() {
        return queues.values();
    }

    /** Takes a batch for this server whose signature is verified. */
    BatchOutcome acceptBatch(Batch batch, byte[] signedBytes, Connection source) {
        Peer origin =
                context.peerManager().getDirectory().getPeer(batch.queueId().origin());
        recordSupport(origin);
        return inbox.acceptBatch(origin, batch, signedBytes, source);
    }

    /** Takes a receipt for this server whose signature is verified, and returns whether it acknowledged any batch. */
    boolean applyReceipt(BatchReceipt receipt, @Nullable Connection source) {
        RoomQueue queue = queues.get(receipt.queueId().destination());
        if (queue == null || !queue.applyReceipt(receipt)) {
            return false;
        }
        if (source != null && context.peers().openChannel(source).hasWaitingQueues()) {
            lastBackloggedReceiptMillis = context.getScheduler().getNow();
        }
        recordSupport(queue.destination);
        return true;
    }

    void handleStatus(Connection connection, MailboxMessage.QueueStatus status) {
        RoomQueue queue = queues.get(status.queueId().destination());
        if (queue != null) {
            queue.handleStatus(connection, status);
        }
    }

    private void recordSupport(Peer peer) {
        if (context.peers().recordRoomBatch(peer.getName())) {
            requireNonNull(handler).handlePathChanged(peer);
        }
    }
}
