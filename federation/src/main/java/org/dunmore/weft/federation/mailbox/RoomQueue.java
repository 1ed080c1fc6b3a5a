package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/**
 * This server's room batches for one destination. A batch is created when a link can send it, and is stored until its receipt.
 * The rooms' logs hold the same events, so the queue is not in the server log, and may be voided at any time.
 */
public final class RoomQueue extends BatchQueue {
    /** Without a receipt in this time, the origin dials the destination. Only receipts extend it. */
    private static final long RECEIPT_TIMEOUT_MILLIS = 30_000;

    /** A destination that answers a probe again has this long to get the batches from its homes, which saves a handshake. */
    private static final long RETURN_TIMEOUT_MILLIS = 15_000;

    /** Below {@link ConnectionPlanner#LEASE_MILLIS}. */
    private static final long ROOM_POLL_MILLIS = 2000;

    private static final int MAX_BYTES = 4 << 20;

    /** Creates the batches of one queue. */
    public interface Source {
        /** Runs before batches leave, and may void the queue. */
        void prepareContent();

        /** Returns what waits for a batch, or null. */
        @Nullable
        Backlog findBacklog();

        /** Returns null if the backlog has nothing to send. */
        @Nullable
        Entry createEntry();

        /** Gets the summary of each acknowledged entry, in order. */
        void handleDelivered(byte[] summary);
    }

    /** An estimate of the content that is not in a batch yet. */
    public record Backlog(long byteCount, boolean isUrgent) {}

    /** {@code summary} stays on this server, and tells the source what {@code content} covers. */
    public record Entry(byte[] summary, RoomLane.Content content) {}

    private record StoredEntry(long position, byte[] summary, int byteCount, boolean isUrgent) {}

    final Peer destination;

    private final RoomLane lane;
    private final Source source;
    private final Homes homes;
    private final HomeUpload homeUpload;
    private final ArrayDeque<StoredEntry> entries = new ArrayDeque<>(0);
    private int byteCount;
    private long lastPosition;
    private long heldPosition;
    private boolean hasOpenSeries;
    private long generationSum;
    private long rank;

    /** When the queue last had no work, or got a receipt. */
    private long progressMillis = Scheduler.NEVER;

    RoomQueue(MailboxContext context, RoomLane lane, Peer destination, Source source) {
        super(
                context,
                new QueueId(context.getServerName(), destination.getName(), true),
                Table.ROOM_BATCHES,
                0,
                Long.MAX_VALUE);
        this.lane = lane;
        this.destination = destination;
        this.source = source;
        homes = context.getHomes();
        homeUpload = new HomeUpload(this, homes);
        for (long position = findNextPosition(0); position != 0; position = findNextPosition(position)) {
            byte[] row = requireNonNull(context.getStore().get(createKey(position)));
            generationSum = new ByteReader(row).readVarlong();
            addEntry(position, decodeEntry(row));
        }
    }

    /** Call it when the source may have a backlog. */
    public void requestSend() {
        wakeQueue();
    }

    /** Returns the summaries of the unacknowledged entries, in order. With {@code isHeld}, only of those that a home holds. */
    public Stream<byte[]> streamSummaries(boolean isHeld) {
        return entries.stream()
                .filter(entry -> !isHeld || entry.position <= heldPosition)
                .map(StoredEntry::summary);
    }

    /** Returns since when the queue has had work but no receipt, or {@link Scheduler#NEVER}. */
    public long getWaitingSinceMillis() {
        return progressMillis;
    }

    /** Returns whether the destination cannot read the stored batches, or either end has replaced the key of their copies. */
    public boolean isObsolete() {
        return !entries.isEmpty()
                && (lane.lacksFeature(destination)
                        || generationSum < context.signatures().sumGenerations(queueId));
    }

    /** Deletes all batches. An empty one then begins a new series, for which the homes delete their copies. */
    public void voidBatches() {
        boolean notifiesHomes = !entries.isEmpty() && !lane.lacksFeature(destination);
        deleteBatches(Batch.MAX_POSITION);
        entries.clear();
        byteCount = 0;
        hasOpenSeries = false;
        if (notifiesHomes) {
            storeEntry(new Entry(new byte[0], new RoomLane.Content(Envelope.NONE, new byte[0])));
        }
        wakeQueue();
    }

    /** Returns whether {@code receipt} acknowledges any batch. */
    boolean applyReceipt(BatchReceipt receipt) {
        if (entries.stream()
                .noneMatch(entry -> entry.position <= receipt.position()
                        && receipt.getSeries().containsPosition(entry.position))) {
            return false;
        }
        deleteBatches(receipt.position());
        while (!entries.isEmpty() && entries.element().position <= receipt.position()) {
            StoredEntry entry = entries.remove();
            byteCount -= entry.byteCount;
            source.handleDelivered(entry.summary);
        }
        progressMillis = context.getScheduler().getNow();
        wakeQueue();
        return true;
    }

    @Override
    boolean prepareQueue() {
        source.prepareContent();
        Backlog backlog = source.findBacklog();
        long now = context.getScheduler().getNow();
        if (entries.isEmpty() && backlog == null) {
            progressMillis = Scheduler.NEVER;
            homeUpload.endTurn();
        } else {
            progressMillis = Math.min(progressMillis, now);
        }
        updateRank(backlog);
        boolean hasUpload = backlog != null || (!entries.isEmpty() && heldPosition < lastPosition);
        // The server log has copies of the same events, and would begin a short contact with them.
        if (hasUpload && homes.isOwnSiteCamp() && now - lane.findContactStartMillis(destination) < ROOM_POLL_MILLIS) {
            context.serverLog().recordUplinkBacklog();
        }
        return true;
    }

    @Override
    boolean hasUnqueuedContent() {
        return byteCount < MAX_BYTES && source.findBacklog() != null;
    }

    @Override
    void extendQueue() {
        Entry entry = context.isStorageAvailable() && hasUnqueuedContent() ? source.createEntry() : null;
        if (entry != null) {
            storeEntry(entry);
        }
    }

    @Override
    void recordHeldPosition(long position) {
        heldPosition = Math.clamp(position, heldPosition, lastPosition);
    }

    @Override
    long getRank() {
        return rank;
    }

    @Override
    long getPollMillis() {
        return ROOM_POLL_MILLIS;
    }

    @Override
    Collection<Connection> selectHops(long firstPosition) {
        Connection direct = context.peers().findConnection(destination.getName());
        if (direct != null) {
            direct.markUsed();
            return List.of(direct);
        }
        long now = context.getScheduler().getNow();
        if (!homes.hasSharedHomes(destination)) {
            // The rooms' trees dial the destination.
            if (!destination.isUnreachable()) {
                return List.of();
            }
        } else if (isOverdue(now)) {
            context.peers().requestContact(destination.getName(), DialPriority.REQUIRED);
        }
        return homes.isOwnSiteCamp()
                ? homeUpload.selectHomes(now)
                : homes.connectSharedHomes(homes.getSelf(), destination);
    }

    @Override
    byte @Nullable [] readBatch(long position, @Nullable ServerCertificate recipient) {
        if (recipient == null) {
            return null;
        }
        RoomLane.Content content = decodeEntry(requireNonNull(context.getStore().get(createKey(position)))).content;
        return new Batch(
                        queueId,
                        position,
                        findPreviousPosition(position),
                        0,
                        0,
                        context.signatures().sumGenerations(queueId))
                .sealPayload(context, recipient.key(), content.payload(), content.envelope());
    }

    /** Returns whether no home is reachable, or no receipt has arrived in time. */
    private boolean isOverdue(long now) {
        long contactStartMillis = lane.findContactStartMillis(destination);
        long waitStartMillis =
                Math.max(progressMillis, Math.max(contactStartMillis, lane.getLastBackloggedReceiptMillis()));
        boolean hasJustReturned =
                !destination.isUnreachable() && now - destination.getRecoveredMillis() < RETURN_TIMEOUT_MILLIS;
        return contactStartMillis == Scheduler.NEVER
                || (now - waitStartMillis >= RECEIPT_TIMEOUT_MILLIS && !hasJustReturned);
    }

    private void updateRank(@Nullable Backlog backlog) {
        long unsentBytes = backlog == null ? 0 : backlog.byteCount;
        boolean isUrgent = backlog != null && backlog.isUrgent;
        for (StoredEntry entry : entries) {
            unsentBytes += entry.position > heldPosition ? entry.byteCount : 0;
            isUrgent |= entry.position > heldPosition && entry.isUrgent;
        }
        rank = computeRank(unsentBytes, isUrgent);
    }

    private void deleteBatches(long maxPosition) {
        List<byte[]> keys = listKeys(maxPosition);
        keys.forEach(context.getStore()::delete);
        skipKeys(keys);
    }

    private void storeEntry(Entry entry) {
        long position = hasOpenSeries ? lastPosition + 1 : openSeries();
        if (entries.isEmpty()) {
            generationSum = context.signatures().sumGenerations(queueId);
        }
        ByteWriter row = new ByteWriter().writeVarint(generationSum).writeSizedBytes(entry.summary);
        context.getStore()
                .put(
                        createKey(position),
                        entry.content
                                .envelope()
                                .write(row)
                                .writeBytes(entry.content.payload())
                                .toByteArray());
        addEntry(position, entry);
    }

    /** Returns the first position of a series above all earlier ones of this disk, which it can therefore void. */
    private long openSeries() {
        byte[] key = queueId.write(Table.COUNTERS.startKey()).toByteArray();
        byte[] value = context.getStore().get(key);
        long position = Series.drawStartPosition(
                context.getScheduler(),
                Math.max(lastPosition, value == null ? 0 : new ByteReader(value).readVarlong()));
        context.getStore().put(key, new ByteWriter().writeVarint(position).toByteArray());
        hasOpenSeries = true;
        return position;
    }

    private void addEntry(long position, Entry entry) {
        int entryBytes = Math.max(MailboxContext.MIN_PAYLOAD_BYTES, entry.content.countBytes());
        entries.add(new StoredEntry(
                position, entry.summary, entryBytes, entry.content.envelope().isUrgent()));
        byteCount += entryBytes;
        lastPosition = position;
    }

    private static Entry decodeEntry(byte[] row) {
        ByteReader reader = new ByteReader(row);
        var _ = reader.readVarlong();
        return new Entry(
                reader.readSizedBytes(row.length, "summary length"),
                new RoomLane.Content(Envelope.read(reader), reader.readBytes(reader.getRemaining())));
    }
}
