package org.dunmore.weft.federation.link;

import java.util.ArrayDeque;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.link.LinkScheduler.Grant;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.jspecify.annotations.Nullable;

/** The demand and the grants of one direction of a connection, at the end that schedules it. */
final class ConnectionFlow implements LinkScheduler.Flow {
    /** With this much in flight, TCP's smoothed round trip is current, and most grants may wait behind a lost packet. */
    private static final int MIN_PACKET_SAMPLE_BYTES = 8 * DelayWindow.PACKET_BYTES;

    private record HeldGrant(LinkScheduler link, Grant grant) {}

    private final LinkSchedulers links;
    private final Endpoint endpoint;
    private final boolean inbound;
    private final QueueDelayMeter delayMeter;
    private final IntConsumer grantListener;

    /** The grants of which the sender has not yet said how it used them. */
    private final ArrayDeque<HeldGrant> openGrants = new ArrayDeque<>(0);

    private final ArrayDeque<HeldGrant> sentGrants = new ArrayDeque<>(0);
    private @Nullable LinkScheduler link;
    private Priority priority = Priority.LIVE;
    private int demandBytes;
    private long undeliveredBytes;
    private long lastDeliveredIssueMillis = Scheduler.DISTANT_PAST;

    /** {@code grantListener} receives the size of each grant. */
    ConnectionFlow(
            LinkSchedulers links,
            Endpoint endpoint,
            boolean inbound,
            QueueDelayMeter delayMeter,
            IntConsumer grantListener) {
        this.links = links;
        this.endpoint = endpoint;
        this.inbound = inbound;
        this.delayMeter = delayMeter;
        this.grantListener = grantListener;
    }

    /** Sets what the sender has yet to send, including the bytes that the open grants will carry. */
    void setBacklog(Priority newPriority, int backlogBytes) {
        priority = newPriority;
        demandBytes = Math.min(backlogBytes, Priority.MAX_BYTES)
                - openGrants.stream().mapToInt(held -> held.grant.byteCount).sum();
        if (demandBytes > 0) {
            LinkScheduler current = links.getScheduler(endpoint.getLinkName(), inbound, priority.remainingBytes());
            if (link != null && !link.equals(current)) {
                link.removeFlow(this);
            }
            link = current;
            if (endpoint.isPeerNew()) {
                // The connections that get the first grants may all have opened into a queue.
                current.delays.recordMinRoundTrip(endpoint.getMinRoundTripMillis());
            }
            current.requestGrants(this);
        }
    }

    /** Records that the oldest open grant has carried {@code sentBytes}. A peer cannot claim more than twice its size. */
    void recordSent(int sentBytes) {
        HeldGrant held = removeOldest(openGrants);
        int byteCount = inbound ? Math.min(sentBytes, 2 * held.grant.byteCount) : sentBytes;
        undeliveredBytes += byteCount - held.grant.byteCount;
        held.grant.used = byteCount >= held.grant.byteCount - PackChunk.MIN_GRANTED_BYTES;
        held.grant.sentMillis = inbound ? held.grant.issuedMillis : links.scheduler.getNow();
        held.link.resizeGrant(held.grant, byteCount);
        sentGrants.add(held);
    }

    /** Records that the bytes of the oldest sent grant have arrived. {@code packetRoundTripMillis} is the sender's. */
    void recordDelivered(int peerClockMillis, int packetRoundTripMillis) {
        HeldGrant held = removeOldest(sentGrants);
        Grant grant = held.grant;
        long now = links.scheduler.getNow();
        LinkDelays linkDelays = held.link.delays;
        int minRoundTripMillis = endpoint.isOwnSiteSmaller() || endpoint.isPeerNew()
                ? linkDelays.recordMinRoundTrip(endpoint.getMinRoundTripMillis())
                : endpoint.getMinRoundTripMillis();
        QueueDelayMeter.Delays delays =
                delayMeter.measureExchange(grant.sentMillis, peerClockMillis, now, minRoundTripMillis);
        long queueMillis = !inbound && (endpoint.isOwnSiteSmaller() || endpoint.isPeerNew())
                ? delays.getMaxOutboundMillis()
                : delays.estimateQueueMillis(inbound);
        long roundTripMillis = packetRoundTripMillis > 0 && grant.flowBytes >= MIN_PACKET_SAMPLE_BYTES
                ? Math.clamp(packetRoundTripMillis, delays.minRoundTripMillis(), delays.roundTripMillis())
                : delays.roundTripMillis();
        if (endpoint.isOwnSiteSmaller()) {
            linkDelays.recordOutboundQueue(delays.getMaxOutboundMillis(), roundTripMillis, now);
        }
        boolean followsGrant = grant.issuedMillis == lastDeliveredIssueMillis;
        lastDeliveredIssueMillis = grant.issuedMillis;
        undeliveredBytes -= grant.byteCount;
        held.link.releaseGrant(
                grant,
                new DelayWindow.Sample(
                        grant.inFlightBytes,
                        held.link.countDeliveredBytes(grant) * roundTripMillis / delays.roundTripMillis(),
                        grant.used ? grant.burstBytes : 0,
                        delays.estimateBurstMillis(inbound, followsGrant),
                        roundTripMillis,
                        delays.minRoundTripMillis(),
                        queueMillis,
                        inbound ? linkDelays.getOutboundQueueMillis(now) : 0,
                        links.countBusySchedulers(inbound)));
    }

    void close() {
        demandBytes = 0;
        sentGrants.addAll(openGrants);
        sentGrants.forEach(held -> held.link.releaseGrant(held.grant, null));
        sentGrants.clear();
        openGrants.clear();
    }

    @Override
    public Priority getPriority() {
        return priority;
    }

    @Override
    public int getOwnSiteSize() {
        return endpoint.getOwnSiteSize();
    }

    @Override
    public int getDemandBytes() {
        return demandBytes;
    }

    @Override
    public long getUndeliveredBytes() {
        return undeliveredBytes;
    }

    @Override
    public long getOldestGrantMillis() {
        HeldGrant oldest = sentGrants.isEmpty() ? openGrants.peek() : sentGrants.peek();
        return oldest == null ? Scheduler.NEVER : oldest.grant.issuedMillis;
    }

    @Override
    public void acceptGrant(LinkScheduler issuer, Grant grant) {
        openGrants.add(new HeldGrant(issuer, grant));
        demandBytes -= grant.byteCount;
        undeliveredBytes += grant.byteCount;
        grantListener.accept(grant.byteCount);
    }

    private static HeldGrant removeOldest(ArrayDeque<HeldGrant> grants) {
        if (grants.isEmpty()) {
            throw new MalformedDataException("a report or receipt answers no grant");
        }
        return grants.remove();
    }
}
