package org.dunmore.weft.federation.reconcile;

import it.unimi.dsi.fastutil.ints.IntList;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.ServingGuard;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Busy;
import org.dunmore.weft.federation.wire.Message.Credit;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.jspecify.annotations.Nullable;

/** The sending half of a link: serves the peer's subscription to a room. */
final class LinkSender {
    final RemovalNotice removalNotice;

    private final LocalRoom local;
    private final OutboundStreams streams;
    private final SiteMap sites;
    private final ServingGuard servingGuard = new ServingGuard();
    private @Nullable OutboundStream outbound;
    private @Nullable PeerHoldings peerHoldings;

    /** When the last stream could have sent its next pack. A new subscription does not shorten that delay. */
    private long formerStartMillis = Scheduler.DISTANT_PAST;

    LinkSender(LocalRoom local, OutboundStreams streams, SiteMap sites, RemovalNotice removalNotice) {
        this.local = local;
        this.streams = streams;
        this.sites = sites;
        this.removalNotice = removalNotice;
    }

    boolean isOpen() {
        return outbound != null;
    }

    /** Returns when a stream that is still delayed starts, or {@link Scheduler#NEVER}. */
    long getDelayedStartMillis(long now) {
        return outbound == null || outbound.getStartMillis() <= now ? Scheduler.NEVER : outbound.getStartMillis();
    }

    /** Returns the events that the peer holds or is being sent, or null without its subscription. */
    @Nullable
    EventSet findHeldEvents() {
        return peerHoldings == null ? null : peerHoldings.getEvents();
    }

    void wakeOutbound() {
        if (outbound != null) {
            outbound.scheduleWork();
        }
    }

    void addCredit(Credit credit) {
        if (outbound != null) {
            outbound.addCredit(credit);
        }
    }

    /** Returns the cost. */
    long handleRangeRequest(RangeRequest request, boolean isEagerLink) {
        return outbound == null ? 0 : outbound.handleRangeRequest(request, isEagerLink);
    }

    void recordChainLengths(Announce announce) {
        if (peerHoldings != null) {
            peerHoldings.addChainLengths(announce.chainLengths());
        }
    }

    /** Records that the peer holds {@code range} and {@code otherPositions}. */
    void recordReceived(LogRange range, IntList otherPositions) {
        if (outbound != null) {
            outbound.recordReceived(range, otherPositions);
            streams.recordImport(outbound);
        }
    }

    /** Replaces the stream with one that answers {@code subscribe}, and returns the cost. */
    long openOutbound(Connection source, Subscribe subscribe) {
        boolean followsCut = outbound == null;
        closeOutbound();
        Room room = local.room();
        PeerHoldings holdings = new PeerHoldings(room, subscribe.heads());
        if (room.getLength() == 0 || holdings.hasDiverged()) {
            source.sendMessage(new StreamStatus(
                    subscribe.streamId(), holdings.hasDiverged() ? Status.DIVERGED : Status.UNKNOWN_ROOM));
        } else {
            long startMillis = servingGuard.recordSubscription(
                    room.getLength() - holdings.getEvents().countMissing(),
                    source.getPeer().isShared() ? sites.getOwnSiteSize() : 1,
                    followsCut,
                    local.getNow());
            startMillis = Math.max(startMillis, formerStartMillis);
            if (startMillis > local.getNow()) {
                source.sendMessage(
                        new Busy(subscribe.streamId(), Math.clamp(startMillis - local.getNow(), 0, Integer.MAX_VALUE)));
            }
            outbound = streams.openStream(removalNotice, servingGuard, source, subscribe, holdings, startMillis);
            peerHoldings = holdings;
            outbound.scheduleWork();
        }
        return 200 + holdings.getCost();
    }

    void closeOutbound() {
        if (outbound != null) {
            formerStartMillis = outbound.getStartMillis();
            streams.closeStream(outbound);
            outbound = null;
            peerHoldings = null;
        }
    }
}
