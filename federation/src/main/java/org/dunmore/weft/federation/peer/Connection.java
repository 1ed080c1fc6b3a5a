package org.dunmore.weft.federation.peer;

import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.admission.FairQueue;
import org.dunmore.weft.federation.admission.Penalty;
import org.dunmore.weft.federation.compression.IdShortener;
import org.dunmore.weft.federation.link.BackgroundQueue;
import org.dunmore.weft.federation.link.BatchInterval;
import org.dunmore.weft.federation.link.BulkReceiver;
import org.dunmore.weft.federation.link.BulkSender;
import org.dunmore.weft.federation.link.Endpoint;
import org.dunmore.weft.federation.link.LinkSchedulers;
import org.dunmore.weft.federation.link.OutboundWork;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LinkMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Busy;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Ping;
import org.dunmore.weft.federation.wire.Message.Pong;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An authenticated connection: its queued work in each direction, what that work may cost, and back-pressure. */
public final class Connection {
    /** Delayed acknowledgements add about half of this to TCP's round trip on an empty link. */
    private static final int MIN_FULL_LINK_QUEUE_MILLIS = 80;

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    /** The overhead that a repeated response is charged, which holds such responses to 500 kB/s. */
    private static final int SENT_BYTES_PER_COST = 10;

    /** Over a WAN, that is 12.5 kB/s after a burst of 500 kB. */
    private static final int COST_PER_WAN_BYTE = 4;

    /** The limit on the surcharge for one response, which takes 10 s to repay. */
    private static final int MAX_SITE_SURCHARGE = 500_000;

    /** A flood costs each server about 250 KB before it is refused, so this keeps it to 50 kB/s for a site. */
    private static final int WAN_REFUSAL_FACTOR = 5;

    /** Two packets. */
    private static final int MAX_UNANSWERED_BYTES = 2800;

    private static final int ROOM_ALLOWANCE_COST = 2500;
    private static final int ROOM_ALLOWANCE_BYTES = 1000;

    /** A {@link Busy} covers this much more than the present throttle, because a queue of requests renews that at once. */
    private static final int BUSY_MARGIN_MILLIS = 2000;

    private static final long THROTTLE_LOG_INTERVAL_MILLIS = 60_000;

    /** Reading stops while this much waits for the CPU. The kernel's window, not this, covers the round trip. */
    public static final int MAX_QUEUED_BYTES = 1 << 20;

    /** What a connection needs from the node. */
    interface Owner {
        /** Handles {@code message} in the peer's turn, and returns the cost. */
        long handleMessage(Connection connection, Message message);

        void handleOverdueChanged(Connection connection);

        void handlePenalty(Penalty penalty);

        /** {@code failed} marks the peer as unreachable. */
        void removeConnection(Connection connection, boolean failed, String cause);

        FairQueue getInboundQueue();

        FairQueue getGapQueue();

        FairQueue getOutboundQueue();

        int getConnectionCount();

        boolean isHealing();

        int getOwnSiteSize();

        int getSiteSize(Peer peer);

        LinkSchedulers getLinkSchedulers();

        /** Returns TCP's smoothed round trip, or -1 for a relayed connection. */
        int measurePacketRoundTripMillis(long connectionId);
    }

    /** A queue of work for one room in one direction. Rooms on a connection take turns, a slice each. */
    public interface StreamWorker extends OutboundWork {
        /** Returns whether the next inbound slice belongs to a large pack, and so to the CPU share of gaps. */
        default boolean importsGap() {
            return false;
        }
    }

    private record QueuedMessage(Message message, int bytes) {}

    final long id;
    final ServerCertificate certificate;
    final boolean outbound;
    final long openedMillis;
    final Liveness liveness;
    final Set<RoomId> retainingRoomIds = new ObjectOpenHashSet<>(0);
    long lastUsedMillis;
    long sentDirectoryDigest;
    long receivedDirectoryDigest;
    /** How many digests the peer may still answer with a summary. */
    int unansweredDigestCount;
    /** The bytes of all sent messages but subscriptions and summaries, which {@link Directory} charges. */
    long sentControlBytes;

    boolean hasSentSummary;

    /** Whether the peer has lacked most of the directory, and has not caught up. It does not know who shares its link. */
    boolean isPeerNew;

    /** Cancels the unsent part of the response to the peer's last summary. */
    Runnable directoryTransferCanceler = () -> {};

    @Nullable
    Set<String> features;

    Set<String> predictedFeatures = Set.of();

    private final IdShortener idShortener = new IdShortener(this);
    private final Peer peer;
    private final Owner owner;
    private final Scheduler scheduler;
    private final FairQueue.Worker inboundWorker = new InboundWorker();
    private final FairQueue.Worker gapWorker = new GapWorker();
    private final FairQueue.Worker outboundWorker = new OutboundWorker();
    private final ResponseTimeout timeout;
    private final SendBatch batch;
    private final WriteWindow writeWindow;
    private final Alarm writeAlarm;
    private final Alarm throttleAlarm;
    private final ArrayDeque<QueuedMessage> messages = new ArrayDeque<>();
    private final ReceiveBacklog backlog = new ReceiveBacklog();
    private final LinkedHashSet<StreamWorker> inboundStreams = new LinkedHashSet<>();
    private final LinkedHashSet<StreamWorker> gapStreams = new LinkedHashSet<>();
    private final BatchInterval batchInterval;
    private final BulkSender sender;
    private final BulkReceiver receiver;
    private long sentBytes;
    private long sentBytesWhenHeard;
    private boolean open = true;
    private boolean hasCircuits;
    private TrunkRole role = TrunkRole.NONE;
    private long overheadAllowance;
    private final Set<String> assumedFeatures = new HashSet<>();
    private long failedProbeStartMillis = Scheduler.DISTANT_PAST;
    private long lastPartialFrameMillis = Scheduler.DISTANT_PAST;
    private long nextThrottleLogMillis = Scheduler.DISTANT_PAST;
    private long busyEndMillis = Scheduler.DISTANT_PAST;
    private long reportedBusyEndMillis = Scheduler.DISTANT_PAST;

    Connection(
            long id,
            Peer peer,
            ServerCertificate certificate,
            boolean outbound,
            ResponseTimeout timeout,
            Owner owner,
            Scheduler scheduler) {
        this.id = id;
        this.peer = peer;
        this.certificate = certificate;
        this.outbound = outbound;
        this.timeout = timeout;
        this.owner = owner;
        this.scheduler = scheduler;
        openedMillis = scheduler.getNow();
        lastUsedMillis = openedMillis;
        liveness = new Liveness(scheduler, peer.path, timeout, new LivenessListener());
        batch = new SendBatch(this, scheduler);
        writeWindow = new WriteWindow(peer.path);
        Endpoint endpoint = new LinkEndpoint();
        sender = new BulkSender(owner.getLinkSchedulers(), endpoint);
        receiver = new BulkReceiver(owner.getLinkSchedulers(), endpoint, sender);
        batchInterval = timeout.batchInterval;
        writeAlarm = new Alarm(scheduler, this::checkWriteProgress);
        throttleAlarm = new Alarm(scheduler, this::activateWorkers);
    }

    public long getId() {
        return id;
    }

    public Peer getPeer() {
        return peer;
    }

    public SendBatch getBatch() {
        return batch;
    }

    public IdShortener getIdShortener() {
        return idShortener;
    }

    public boolean isOpen() {
        return open;
    }

    public long getOpenedMillis() {
        return openedMillis;
    }

    /** Returns whether a response is so late that the peer is probably gone. Any byte from it ends that. */
    public boolean isOverdue() {
        return liveness.isOverdue();
    }

    /**
     * Returns whether a response is later than the measured delays explain. That precedes {@link #isOverdue}, which also
     * allows for the queues of a heal.
     */
    public boolean isLate() {
        return liveness.isLate();
    }

    /**
     * Returns the queue delay of a link to another site that is full outside a heal, or else 0. It is taken from TCP's round
     * trip, which unlike that of a ping excludes retransmissions.
     */
    public int measureLiveQueueMillis() {
        if (!peer.isShared() || !peer.isOverWan() || owner.isHealing()) {
            return 0;
        }
        int queueMillis = owner.measurePacketRoundTripMillis(id) - Math.max(0, peer.getMinRoundTripMillis());
        return queueMillis > MIN_FULL_LINK_QUEUE_MILLIS ? queueMillis : 0;
    }

    /** Returns when the oldest message without a response was sent, or else {@link Scheduler#NEVER}. */
    public long getUnansweredSinceMillis() {
        return liveness.getUnansweredSinceMillis();
    }

    /** Returns the round trip with its present queue. */
    public long getExpectedRoundTripMillis() {
        return peer.path.getExpectedRoundTripMillis(scheduler.getNow());
    }

    /**
     * Returns whether several packets have no response: on a camp's uplink, or on its downlink for longer than that needs when
     * empty. Further events then wait for grants. A socket would take all that a cut holds up, and send it at once when the
     * link returns. Between larger sites, the grants would delay live events after each lost packet.
     */
    public boolean hasUnansweredBacklog() {
        if (!peer.isOverWan() || sentBytes - sentBytesWhenHeard <= MAX_UNANSWERED_BYTES) {
            return false;
        }
        boolean isAtCamp = owner.getOwnSiteSize() <= SiteMap.MAX_CAMP_SIZE;
        boolean isPeerAtCamp = owner.getSiteSize(peer) <= SiteMap.MAX_CAMP_SIZE;
        long responseMillis = ResponseTimeout.ACKNOWLEDGE_DELAY_MILLIS + peer.path.getUncongestedRoundTripMillis();
        return isAtCamp != isPeerAtCamp
                && (isAtCamp || getUnansweredSinceMillis() < scheduler.getNow() - responseMillis);
    }

    /** Returns whether a transfer over a direct WAN path has stopped, so that probes must tell a cut from congestion. */
    boolean needsProbe() {
        return liveness.exceedsBaseTimeout()
                && peer.isOverWan()
                && !peer.isRelayed()
                && !peer.getAddresses().isEmpty()
                && (sender.hasBulkStream() || receiver.getWaitEndMillis() > scheduler.getNow());
    }

    boolean hasCircuits() {
        return hasCircuits;
    }

    /** Sets whether the connection carries relayed ones. */
    public void setHasCircuits(boolean value) {
        hasCircuits = value;
    }

    /** Returns whether the connection's bytes cross a trunk. */
    public boolean isCircuit() {
        return role == TrunkRole.CIRCUIT;
    }

    public void setTrunkRole(TrunkRole value) {
        role = value;
        timeout.setTrunkRole(value);
        writeWindow.setTrunkRole(value);
        LOG.debug("The connection to {} is a {}", peer.getName(), value);
    }

    void recordFailedProbe(long startMillis) {
        failedProbeStartMillis = startMillis;
    }

    /** Closes the connection if a cut has ended during its silence, because TCP's backoff can outlast the contact. */
    void handleAnsweredProbe() {
        if (needsProbe()
                && !wasHeardSince(failedProbeStartMillis)
                && peer.getRoundTripMillis() <= peer.path.getUncongestedRoundTripMillis()) {
            close(false, "silent after the end of a cut");
        }
    }

    public boolean awaitsPong() {
        return liveness.awaitsPong();
    }

    /** Returns whether bytes have arrived at or after {@code millis}. */
    public boolean wasHeardSince(long millis) {
        return liveness.getLastHeardMillis() >= millis;
    }

    public boolean hasReceivedHello() {
        return features != null;
    }

    /** Returns whether the peer has named the optional protocol feature {@code name}. */
    public boolean hasFeature(String name) {
        return features != null && features.contains(name);
    }

    /** Like {@link #hasFeature}, but uses the {@link FeaturePredictor}'s result until the peer's features arrive. */
    public boolean assumeFeature(String name) {
        if (features == null && predictedFeatures.contains(name)) {
            assumedFeatures.add(name);
            return true;
        }
        return hasFeature(name);
    }

    /** Records the peer's features. If it lacks an assumed one, it has skipped messages, so the connection closes. */
    void setFeatures(Set<String> names) {
        features = names;
        if (!names.containsAll(assumedFeatures)) {
            close(false, "peer lacks one of the features " + assumedFeatures);
        }
    }

    /** Returns whether the peer's features have arrived, and do not include {@code name}. */
    public boolean lacksFeature(String name) {
        return features != null && !features.contains(name);
    }

    /** Returns when bytes last arrived that did not complete a frame. */
    public long getLastPartialFrameMillis() {
        return lastPartialFrameMillis;
    }

    /** Returns until when a throttle at either end or the link's scheduler explains why the peer's responses are late. It may be in the future. */
    public long getBusyEndMillis() {
        return Math.max(receiver.getWaitEndMillis(), Math.max(busyEndMillis, reportedBusyEndMillis));
    }

    /** Returns whether the peer responds, and has reported packs that wait for a grant. */
    public boolean hasWaitingPacks() {
        return receiver.getWaitEndMillis() > scheduler.getNow() && !isOverdue();
    }

    /** Returns a multiple of how late the peer's responses have recently been, or 0 on a link without congestion. */
    public long getCongestionMillis() {
        return Math.max(liveness.getCongestionMillis(), getBatchIntervalMillis());
    }

    long getOverloadDelayMillis() {
        return scheduler.getOverloadDelayMillis();
    }

    /** Proposes a {@link BatchInterval} with the next frame. */
    void proposeBatchInterval(long millis, boolean healing) {
        batchInterval.proposeMillis(hasFeature(LinkMessage.FEATURE) ? millis : 0, healing);
    }

    /** Sets whether the room {@code roomId} keeps the connection from becoming idle. */
    public void setRetained(RoomId roomId, boolean retained) {
        if (retained ? retainingRoomIds.add(roomId) : retainingRoomIds.remove(roomId)) {
            markUsed();
        }
    }

    /** Keeps the connection from being closed as idle. */
    public void markUsed() {
        lastUsedMillis = scheduler.getNow();
    }

    /** Sends {@code message}. On a full link, one that only reports state waits for the next other frame. */
    public void sendMessage(Message message) {
        if (getBatchDelayMillis(message) > 0) {
            batch.addMessage(message, 0);
        } else {
            sendAtOnce(message);
        }
    }

    /** Returns how long the {@link BatchInterval} holds back {@code message}. */
    int getBatchDelayMillis(Message message) {
        int delayMillis = batchInterval.getOwnDelayMillis(scheduler.getNow());
        return delayMillis > 0 && BatchInterval.isDeferrable(message) ? delayMillis : 0;
    }

    /** Returns the {@link BatchInterval}, which is 0 unless a heal fills the link. */
    public int getBatchIntervalMillis() {
        return batchInterval.getToleranceMillis(scheduler.getNow());
    }

    void sendAtOnce(Message message) {
        if (!open) {
            return;
        }
        batch.releaseOutput();
        LinkMessage.Interval proposal = batchInterval.pollProposal(scheduler.getNow());
        if (proposal != null) {
            sendAtOnce(new Message.LinkControl(proposal));
        }
        if (message instanceof PackChunk chunk
                && chunk.backlogCount() == 0
                && liveness.isQuiet()
                && mayPing()
                && getBatchIntervalMillis() == 0) {
            // The pong replaces the delayed acknowledgement, and its absence reveals a cut sooner.
            sendMessage(new Ping());
        }
        byte[] frame = MessageCodec.encode(message);
        writeWindow.recordQueued(frame.length, scheduler.getNow());
        sentBytes += frame.length;
        sentControlBytes +=
                message instanceof Subscribe || message instanceof Message.DirectorySummary ? 0 : frame.length;
        scheduler.emitEffect(new Effect.Send(id, frame));
        liveness.recordSent(message);
        if (writeWindow.isBlocked(scheduler.getNow())) {
            writeAlarm.wakeNow();
        }
    }

    /** Sends a ping if the peer has been silent for {@code silenceMillis}, or longer if congested, and owes no response. */
    public void checkAlive(long silenceMillis) {
        if (!liveness.awaitsResponse()
                && scheduler.getNow() - liveness.getLastHeardMillis() >= silenceMillis + getCongestionMillis()) {
            sendMessage(new Ping());
        }
    }

    /** Returns whether a ping would get an immediate pong, and the last one is not still on its way. */
    public boolean mayPing() {
        long intervalMillis = liveness.awaitsPong()
                ? peer.getPeriodMillis()
                : Liveness.MIN_PING_INTERVAL_MILLIS + getCongestionMillis();
        return scheduler.getNow() - liveness.getLastPingMillis() >= intervalMillis;
    }

    /** Sends a ping, at most one in a period. One that is still unanswered has waited for at least its age. */
    public void measureQueueDelay() {
        if (!liveness.recordUnansweredPing()
                && scheduler.getNow() - liveness.getLastPingMillis() >= peer.getPeriodMillis()) {
            sendMessage(new Ping());
        }
    }

    /** Returns how many servers of this site compete for the link to the peer, or 1 unless that link is full. */
    public int countCompetingServers() {
        return peer.isShared() && peer.isPathSaturated() ? owner.getOwnSiteSize() : 1;
    }

    /** Returns whether the peer is at another site, and that site or this one is a camp. */
    public boolean isOnCampLink() {
        return peer.isShared() && Math.min(owner.getOwnSiteSize(), owner.getSiteSize(peer)) <= SiteMap.MAX_CAMP_SIZE;
    }

    /** Returns the bytes that the socket took in about the last second. */
    public int getWriteRate() {
        return writeWindow.getWriteRate();
    }

    /** Returns whether {@link #getWriteRate} may be the link's rate, and not that of a sender or receiver short of CPU time. */
    public boolean mayLinkLimitRate() {
        return peer.isOverWan() && peer.path.mayLimitRate(() -> owner.measurePacketRoundTripMillis(id));
    }

    /** Returns the length of the chunk at {@code offset} of a pack. A live event may wait behind one chunk. */
    public int getChunkBytes(int packLength, int offset) {
        return sender.getChunkBytes(packLength, offset, getChunkBytes());
    }

    /** Returns the size of a chunk that needs no grant. */
    public int getChunkBytes() {
        return writeWindow.getChunkBytes();
    }

    public void scheduleInbound(StreamWorker stream) {
        (stream.importsGap() ? gapStreams : inboundStreams).add(stream);
        activateInbound();
    }

    public void scheduleOutbound(StreamWorker stream) {
        markUsed();
        sender.addStream(stream);
        activateOutbound();
    }

    /** Returns whether this server's gaps, on any connection, wait for the link to the peer. */
    public boolean isLinkBusy() {
        return owner.getLinkSchedulers().isSending(getLinkName());
    }

    /** Returns whether a gap of this server waits on this connection, whichever end issues the grants. */
    public boolean hasWaitingGap() {
        return sender.hasBulkStream();
    }

    /** Each new server without a label names a site of its own, so those at one distance count as sharing a link. */
    private String getLinkName() {
        return isPeerNew && peer.getSiteLabel().isEmpty() ? "new/" + peer.getDistanceClass() : peer.getLinkName();
    }

    public BackgroundQueue getBackgroundQueue() {
        return sender.getBackgroundQueue();
    }

    public boolean isChunking() {
        return sender.isChunking();
    }

    /** Claims the right to send a pack of several chunks, which bounds the receiver's reassembly to one pack. */
    public boolean tryStartChunking(StreamWorker stream) {
        return sender.tryStartChunking(stream);
    }

    public void finishChunking(StreamWorker stream) {
        sender.finishChunking(stream);
    }

    /** Accounts for received bytes that wait for the CPU ({@code bytes} > 0) or were consumed ({@code bytes} < 0). */
    public void addQueuedBytes(int bytes) {
        backlog.addStreamBytes(bytes);
        updateReading();
    }

    private void updateReading() {
        if (open && backlog.updateReading(owner.getConnectionCount())) {
            scheduler.emitEffect(new Effect.SetReading(id, backlog.isReading()));
            liveness.setReading(backlog.isReading());
        }
    }

    /**
     * Returns the overhead of a response. A peer can request it again and again from every server of this site, so one
     * that has used half of its budget pays for all of them.
     */
    long getResponseCost(long byteCount) {
        long cost = getBaseResponseCost(byteCount);
        boolean suspect = cost > 0 && peer.isShared() && peer.overheadBudget.isHalfEmpty(scheduler.getNow());
        return cost + (suspect ? Math.min(MAX_SITE_SURCHARGE, cost * (owner.getOwnSiteSize() - 1)) : 0);
    }

    private long getBaseResponseCost(long byteCount) {
        return peer.isOverWan() ? byteCount * COST_PER_WAN_BYTE : byteCount / SENT_BYTES_PER_COST;
    }

    /** Exempts from the budget the overhead of comparing and linking {@code roomCount} rooms after either side's start. */
    public void grantRoomAllowance(int roomCount) {
        grantAllowance(roomCount * (ROOM_ALLOWANCE_COST + getBaseResponseCost(ROOM_ALLOWANCE_BYTES)));
    }

    /** Exempts a response of {@code byteCount} bytes from the budget. */
    public void grantResponseAllowance(int byteCount) {
        grantAllowance(getResponseCost(byteCount));
    }

    /** Raises the allowance by {@code cost}, which the peer may then cause outside its budget. */
    public void grantAllowance(long cost) {
        overheadAllowance += cost;
    }

    /** Charges work that brought no new events. A peer over its budget waits, in all rooms. */
    public void chargeOverhead(long cost, String cause) {
        long prepaidCost = Math.min(cost, overheadAllowance);
        overheadAllowance -= prepaidCost;
        peer.overheadBudget.spendTokens(scheduler.getNow(), (double) (cost - prepaidCost));
        long now = scheduler.getNow();
        if (peer.overheadBudget.getAvailableMillis(now) > now) {
            peer.evidence = "exceeded its budget for " + cause;
            if (now >= nextThrottleLogMillis) {
                nextThrottleLogMillis = now + THROTTLE_LOG_INTERVAL_MILLIS;
                LOG.warn("Delaying {}: {}", peer.getName(), peer.evidence);
                owner.handlePenalty(new Penalty(Penalty.Kind.THROTTLE, peer.getName(), peer.evidence));
            }
        }
    }

    /** Charges work that this peer's events caused outside its own slices. */
    public void chargeInbound(long cost) {
        FairQueue.chargeAccount(peer.inboundAccount, cost);
        FairQueue.chargeAccount(peer.gapAccount, cost);
    }

    /** Closes the connection, which alone discards what the peer has written to its socket. It may connect again. */
    public void discardInput(String cause) {
        close(false, cause);
    }

    /** Closes the connection for a protocol violation, and refuses the peer for a time that doubles. */
    public void rejectPeer(String cause) {
        // The peer can repeat the violation at each server that shares this one's link.
        peer.protocolFaults.recordFailure(
                scheduler.getNow(), peer.isOverWan() ? WAN_REFUSAL_FACTOR * owner.getOwnSiteSize() : 1);
        peer.evidence = cause;
        LOG.warn("Refusing {}: {}", peer.getName(), cause.replaceAll("\\p{Cntrl}", "?"));
        owner.handlePenalty(new Penalty(Penalty.Kind.REFUSAL, peer.getName(), cause));
        close(true, cause);
    }

    void recordReceived(Message message, int frameBytes) {
        liveness.recordReceived(message, frameBytes);
        sentBytesWhenHeard = sentBytes;
        if (message instanceof Ping && writeWindow.acceptsResponses() && liveness.tryAcquirePong()) {
            sendMessage(new Pong(true));
        } else if (message instanceof Busy busy && busy.streamId() == Busy.ALL_STREAMS) {
            busyEndMillis = scheduler.getNow() + busy.delayMillis();
        } else if (message instanceof Message.LinkControl(LinkMessage body)) {
            // These measure the link, so they do not wait for the peer's turn.
            switch (body) {
                case LinkMessage.Report report -> receiver.handleReport(report);
                case LinkMessage.Interval proposal -> batchInterval.handleProposal(proposal, scheduler.getNow());
                case LinkMessage.Grant grant -> sender.handleGrant(grant);
                case LinkMessage.Receipt receipt -> sender.handleReceipt(receipt);
            }
        }
    }

    void recordPartialFrame() {
        liveness.recordPartialFrame();
        sentBytesWhenHeard = sentBytes;
        lastPartialFrameMillis = liveness.getLastHeardMillis();
    }

    void enqueueMessage(Message message, int frameBytes) {
        messages.add(new QueuedMessage(message, frameBytes));
        backlog.addMessageBytes(frameBytes);
        updateReading();
        activateInbound();
    }

    void handleWritten(int frameBytes) {
        writeWindow.recordWritten(frameBytes, scheduler.getNow());
        activateWorkers();
    }

    /** {@code failed} marks the peer as unreachable. */
    void close(boolean failed, String cause) {
        if (open) {
            scheduler.emitEffect(new Effect.Close(id));
            owner.removeConnection(this, failed, cause);
        }
    }

    void markClosed() {
        open = false;
        liveness.stopTimers();
        messages.clear();
        inboundStreams.clear();
        gapStreams.clear();
        sender.close();
        receiver.close();
    }

    private void activateWorkers() {
        activateInbound();
        activateOutbound();
    }

    private void activateInbound() {
        if (gapWorker.hasWork()) {
            owner.getGapQueue()
                    .activateAccount(peer.gapAccount, () -> peer.connection == null ? null : peer.connection.gapWorker);
        }
        if (inboundWorker.hasWork()) {
            owner.getInboundQueue()
                    .activateAccount(
                            peer.inboundAccount, () -> peer.connection == null ? null : peer.connection.inboundWorker);
        }
    }

    private void activateOutbound() {
        if (outboundWorker.hasWork()) {
            owner.getOutboundQueue()
                    .activateAccount(
                            peer.outboundAccount,
                            () -> peer.connection == null ? null : peer.connection.outboundWorker);
        }
    }

    private void checkWriteProgress() {
        if (writeWindow.isBlocked(scheduler.getNow())) {
            close(true, "peer does not read: " + writeWindow.getUnsentBytes() + " bytes are unsent");
        }
    }

    /** Returns whether the peer is over its overhead budget, and if so tells it, and resumes its work when that ends. */
    public boolean isThrottled() {
        long now = scheduler.getNow();
        long availableMillis = peer.overheadBudget.getAvailableMillis(now);
        if (availableMillis > now) {
            throttleAlarm.wakeAt(availableMillis);
            if (availableMillis > reportedBusyEndMillis) {
                reportedBusyEndMillis = availableMillis + BUSY_MARGIN_MILLIS;
                scheduler.scheduleAction(now, this::reportBusy);
            }
        }
        return availableMillis > now;
    }

    private void reportBusy() {
        sendMessage(new Busy(
                Busy.ALL_STREAMS, Math.clamp(reportedBusyEndMillis - scheduler.getNow(), 0, Integer.MAX_VALUE)));
    }

    /** Runs a slice of the first stream and moves it to the end. A stream without work leaves until it is scheduled again. */
    private long runNextStream(SequencedSet<StreamWorker> streams) {
        StreamWorker stream = streams.removeFirst();
        long cost = stream.hasWork() ? stream.runSlice() : 0;
        if (stream.hasWork()) {
            scheduleInbound(stream);
        }
        return cost;
    }

    private final class LinkEndpoint implements Endpoint {
        @Override
        public boolean isOverWan() {
            return peer.isOverWan();
        }

        @Override
        public boolean supportsGrants() {
            return hasFeature(LinkMessage.FEATURE);
        }

        @Override
        public boolean sharesTrunk() {
            return role != TrunkRole.NONE;
        }

        @Override
        public boolean isPeerSiteSmaller() {
            return !sharesTrunk()
                    && !isPeerNew
                    && Endpoint.isSmallerSite(owner.getSiteSize(peer), owner.getOwnSiteSize());
        }

        @Override
        public boolean isOwnSiteSmaller() {
            return Endpoint.isSmallerSite(owner.getOwnSiteSize(), owner.getSiteSize(peer));
        }

        @Override
        public int getOwnSiteSize() {
            return owner.getOwnSiteSize();
        }

        @Override
        public boolean isPeerNew() {
            return isPeerNew;
        }

        @Override
        public void setGrantedBytes(int byteCount) {
            scheduler.emitEffect(new Effect.GrantBytes(id, byteCount));
        }

        @Override
        public String getLinkName() {
            return Connection.this.getLinkName();
        }

        @Override
        public int getMinRoundTripMillis() {
            return peer.getMinRoundTripMillis();
        }

        @Override
        public int measurePacketRoundTripMillis() {
            return owner.measurePacketRoundTripMillis(id);
        }

        @Override
        public long getSentBytes() {
            return sentBytes;
        }

        @Override
        public void sendLinkMessage(LinkMessage message) {
            sendMessage(new Message.LinkControl(message));
        }

        @Override
        public void wakeSender() {
            activateOutbound();
        }
    }

    private final class LivenessListener implements Liveness.Listener {
        @Override
        public void onAcknowledgementDue() {
            sendMessage(new Pong());
        }

        @Override
        public void onOverdueChanged() {
            owner.handleOverdueChanged(Connection.this);
        }

        @Override
        public void onTimeout(long silenceMillis) {
            close(true, "no response in " + silenceMillis + " ms");
        }
    }

    private final class InboundWorker implements FairQueue.Worker {
        private boolean streamNext;

        @Override
        public boolean hasWork() {
            return open && (hasMessage() || hasStream()) && !isThrottled();
        }

        @Override
        public long runSlice() {
            // Packs alternate with other messages, so that neither kind can starve the other.
            streamNext = !streamNext;
            if (hasStream() && (streamNext || !hasMessage())) {
                return runNextStream(inboundStreams);
            }
            QueuedMessage queued = messages.remove();
            backlog.addMessageBytes(-queued.bytes);
            updateReading();
            return owner.handleMessage(Connection.this, queued.message);
        }

        private boolean hasMessage() {
            return !messages.isEmpty() && writeWindow.acceptsResponses();
        }

        private boolean hasStream() {
            return !inboundStreams.isEmpty();
        }
    }

    private final class GapWorker implements FairQueue.Worker {
        @Override
        public boolean hasWork() {
            return open && !gapStreams.isEmpty() && !isThrottled();
        }

        @Override
        public long runSlice() {
            return runNextStream(gapStreams);
        }
    }

    private final class OutboundWorker implements FairQueue.Worker {
        @Override
        public boolean hasWork() {
            return open && sender.hasWork() && writeWindow.acceptsPacks() && !isThrottled();
        }

        @Override
        public long runSlice() {
            return sender.runSlice();
        }
    }
}
