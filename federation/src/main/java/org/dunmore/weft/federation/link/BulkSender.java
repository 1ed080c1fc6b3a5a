package org.dunmore.weft.federation.link;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.admission.FairQueue;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LinkMessage;
import org.dunmore.weft.federation.wire.LinkMessage.Kind;
import org.dunmore.weft.federation.wire.LinkMessage.Urgency;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.jspecify.annotations.Nullable;

/** Runs the outbound streams of one connection: live ones at once, and the others within the grants of their link. */
public final class BulkSender implements FairQueue.Worker {
    /** A gap of this size may overtake a pack that is partly sent, and so may an urgent one that fits a chunk. */
    private static final int MAX_OVERTAKING_BYTES = 4096;

    /** Far more than a scheduler issues, unless each is for a single packet of a fast link. */
    private static final int MAX_OPEN_GRANT_COUNT = 1 << 16;

    private static final int TRUNK_SLICES_PER_GAP_SLICE = 32;

    final QueueDelayMeter delayMeter = new QueueDelayMeter();
    private final Scheduler scheduler;
    private final Endpoint endpoint;
    private final ConnectionFlow flow;
    private final BackgroundQueue background;
    private final StreamQueue streams = new StreamQueue();

    // The sizes of the open grants, from this server's scheduler and from the peer's.
    private final IntArrayFIFOQueue ownGrants = new IntArrayFIFOQueue();
    private final IntArrayFIFOQueue peerGrants = new IntArrayFIFOQueue();

    /** The report that will end the current burst, or null between bursts. */
    private @Nullable Kind burstEnd;

    private int burstLimitBytes;
    private int burstBytes;
    private int trunkSliceCount;

    /** The stream whose slice is running within a burst. */
    private @Nullable OutboundWork burstStream;

    private boolean backlogChanged;
    private LinkMessage.Report lastReport = new LinkMessage.Report(Kind.WAITING, 0, 0, 0, 0, 0, Urgency.QUIET);
    private long lastBurstMillis = Scheduler.DISTANT_PAST;
    private @Nullable OutboundWork chunkingStream;

    /** The streams that were refused the right to chunk while {@link #chunkingStream} has it. They cannot overtake. */
    private final Set<OutboundWork> refusedStreams = new HashSet<>();

    public BulkSender(LinkSchedulers links, Endpoint endpoint) {
        this.endpoint = endpoint;
        scheduler = links.scheduler;
        background = new BackgroundQueue(scheduler, queue -> {
            addStream(queue);
            endpoint.wakeSender();
        });
        flow = new ConnectionFlow(links, endpoint, false, delayMeter, byteCount -> {
            ownGrants.enqueue(byteCount);
            endpoint.wakeSender();
        });
    }

    public void addStream(OutboundWork stream) {
        Priority priority = endpoint.isOverWan() ? stream.getPriority() : Priority.LIVE;
        streams.putStream(stream, priority);
        backlogChanged |= !priority.isLive();
    }

    public BackgroundQueue getBackgroundQueue() {
        return background;
    }

    public boolean hasBulkStream() {
        return streams.hasBulkStream();
    }

    public boolean isChunking() {
        return chunkingStream != null;
    }

    /** Claims the right to send a pack of several chunks, which bounds the receiver's reassembly to one pack. */
    public boolean tryStartChunking(OutboundWork stream) {
        if (chunkingStream == null) {
            chunkingStream = stream;
        } else if (!stream.equals(chunkingStream)) {
            refusedStreams.add(stream);
        }
        return stream.equals(chunkingStream);
    }

    public void finishChunking(OutboundWork stream) {
        if (stream.equals(chunkingStream)) {
            chunkingStream = null;
            refusedStreams.clear();
            endpoint.wakeSender();
        } else {
            refusedStreams.remove(stream);
        }
    }

    /**
     * Returns the length of the chunk at {@code offset} of a pack.
     *
     * @param maxBytes the longest chunk that suits the rate of the connection
     */
    public int getChunkBytes(int packLength, int offset, int maxBytes) {
        int remainingBytes = packLength - offset;
        boolean overtakes = offset == 0 && chunkingStream != null && !chunkingStream.equals(burstStream);
        if (packLength <= PackChunk.MAX_BYTES && (burstStream == null || overtakes)) {
            return remainingBytes;
        }
        int chunkBytes = burstStream != null
                ? Math.clamp((long) burstLimitBytes - burstBytes, PackChunk.MIN_GRANTED_BYTES, maxBytes)
                : maxBytes;
        // A short remainder would wait for a grant of its own.
        return Math.min(
                remainingBytes < chunkBytes + PackChunk.MIN_GRANTED_BYTES ? remainingBytes : chunkBytes,
                PackChunk.MAX_BYTES);
    }

    public void handleGrant(LinkMessage.Grant grant) {
        if (peerGrants.size() >= MAX_OPEN_GRANT_COUNT) {
            throw new MalformedDataException("more than " + MAX_OPEN_GRANT_COUNT + " grants are open");
        }
        peerGrants.enqueue(grant.byteCount());
        endpoint.wakeSender();
    }

    public void handleReceipt(LinkMessage.Receipt receipt) {
        flow.recordDelivered(receipt.clockMillis(), endpoint.measurePacketRoundTripMillis());
    }

    public void close() {
        background.clear();
        streams.clear();
        flow.close();
    }

    @Override
    public boolean hasWork() {
        return streams.hasLiveStream()
                || canSendBulk()
                || (burstEnd == null ? backlogChanged || !ownGrants.isEmpty() || !peerGrants.isEmpty() : !isChunking());
    }

    @Override
    public long runSlice() {
        if (streams.hasLiveStream() && !isGapTurn()) {
            return runStream(streams.getFirstLiveStream());
        }
        if (burstEnd == null) {
            startBurst();
        }
        long cost = 1;
        if (canSendBulk()) {
            long formerSentBytes = endpoint.getSentBytes();
            OutboundWork stream = selectBulkStream();
            Priority priority = streams.getPriority(stream);
            burstStream = burstEnd == null ? null : stream;
            cost += runStream(stream);
            burstStream = null;
            int sentBytes = (int) (endpoint.getSentBytes() - formerSentBytes);
            streams.recordSentBytes(priority, sentBytes);
            burstBytes += sentBytes;
        }
        // A stream that holds the right to chunk without having work is encoding its pack, so the burst waits for it.
        if (burstEnd != null
                && (burstLimitBytes - burstBytes < PackChunk.MIN_GRANTED_BYTES / 2
                        || (!streams.hasBulkStream() && !isChunking()))) {
            finishBurst(burstEnd);
        }
        return cost;
    }

    /** A trunk's circuits count as live, and must not starve the gaps between its two gateways. */
    private boolean isGapTurn() {
        return endpoint.sharesTrunk() && streams.hasBulkStream() && ++trunkSliceCount % TRUNK_SLICES_PER_GAP_SLICE == 0;
    }

    /** The socket alone limits what a peer of an earlier release is sent. */
    private boolean canSendBulk() {
        return streams.hasBulkStream() && (burstEnd != null || !endpoint.supportsGrants());
    }

    private OutboundWork selectBulkStream() {
        OutboundWork next = streams.getNextBulkStream();
        return chunkingStream != null && streams.containsBulkStream(chunkingStream) && !mayOvertake(next)
                ? chunkingStream
                : next;
    }

    private boolean mayOvertake(OutboundWork stream) {
        Priority priority = streams.getPriority(stream);
        return !priority.isBackground()
                && priority.remainingBytes() <= (priority.isUrgent() ? PackChunk.MAX_BYTES - 1 : MAX_OVERTAKING_BYTES)
                && !refusedStreams.contains(stream);
    }

    /** A stream without work leaves the queue until it is added again. */
    private long runStream(OutboundWork stream) {
        streams.removeStream(stream);
        long cost = stream.hasWork() ? stream.runSlice() : 0;
        if (stream.hasWork()) {
            addStream(stream);
        }
        return cost;
    }

    /** Starts a burst if there is a grant, and otherwise makes the backlog known to the end that schedules it. */
    private void startBurst() {
        boolean announcesBacklog = backlogChanged && endpoint.supportsGrants();
        backlogChanged = false;
        if (announcesBacklog) {
            updateFlow();
        }
        burstBytes = 0;
        if (!ownGrants.isEmpty()) {
            burstEnd = Kind.RECEIPT_REQUEST;
            burstLimitBytes = ownGrants.dequeueInt();
        } else if (!peerGrants.isEmpty()) {
            burstEnd = Kind.GRANT_END;
            burstLimitBytes = peerGrants.dequeueInt();
        } else if (announcesBacklog && endpoint.sharesTrunk() && streams.hasBulkStream()) {
            announceBacklog();
            burstEnd = Kind.WAITING;
            burstLimitBytes = PackChunk.MAX_BYTES;
        } else if (announcesBacklog
                && endpoint.isPeerSiteSmaller()
                && lastReport.backlogBytes() == 0
                && scheduler.getNow() - lastBurstMillis > endpoint.getMinRoundTripMillis()) {
            // The first bytes after a pause need no grant, which saves a small gap one round trip.
            burstEnd = Kind.DEMAND;
            burstLimitBytes =
                    DelayWindow.getInitialBytes(streams.getBulkPriority().remainingBytes());
        } else if (announcesBacklog) {
            announceBacklog();
        }
        if (burstEnd != null) {
            endpoint.setGrantedBytes(burstLimitBytes);
        }
    }

    private void finishBurst(Kind kind) {
        burstEnd = null;
        lastBurstMillis = scheduler.getNow();
        backlogChanged = true;
        if (kind == Kind.RECEIPT_REQUEST) {
            flow.recordSent(burstBytes);
        }
        if (kind != Kind.DEMAND) {
            sendReport(kind);
        }
    }

    private void updateFlow() {
        flow.setBacklog(
                streams.getBulkPriority(),
                endpoint.isPeerSiteSmaller() || endpoint.sharesTrunk() ? 0 : streams.getBacklogBytes());
    }

    /** Reports a backlog that is new to the peer, has become much more urgent, or has changed its scheduler. */
    private void announceBacklog() {
        Kind kind = endpoint.isPeerSiteSmaller() ? Kind.DEMAND : Kind.WAITING;
        if (streams.hasBulkStream()
                && (lastReport.backlogBytes() == 0
                        || streams.getBulkPriority().isFarAheadOf(Priority.fromReport(lastReport))
                        || kind.requestsGrants() != lastReport.kind().requestsGrants())) {
            sendReport(kind);
        }
    }

    private void sendReport(Kind kind) {
        lastReport = new LinkMessage.Report(
                kind,
                streams.getBulkPriority().encodeForReport(),
                streams.getBacklogBytes(),
                burstBytes,
                (int) scheduler.getNow(),
                kind == Kind.GRANT_END ? Math.max(0, endpoint.measurePacketRoundTripMillis()) : 0,
                streams.getBulkPriority().urgency());
        endpoint.sendLinkMessage(lastReport);
    }
}
