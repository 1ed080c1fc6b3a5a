package org.dunmore.weft.federation.reconcile;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.catchup.FetchScheduler;
import org.dunmore.weft.federation.catchup.GapSize;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.SiteMap;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** The open inbound streams of one room, and what they say together about the events on their way. */
final class InboundStreams {
    private final LocalRoom local;
    private final UpdateTimer timer;
    private final RoomImporter importer;
    private final FetchScheduler fetchScheduler;
    private final SiteMap sites;
    private final SharedResources shared;
    private final Set<InboundStream> streams = new LinkedHashSet<>(0);

    InboundStreams(
            LocalRoom local,
            UpdateTimer timer,
            RoomImporter importer,
            FetchScheduler fetchScheduler,
            SiteMap sites,
            SharedResources shared) {
        this.local = local;
        this.timer = timer;
        this.importer = importer;
        this.fetchScheduler = fetchScheduler;
        this.sites = sites;
        this.shared = shared;
    }

    InboundStream openStream(
            LinkState link, InboundStream.Listener listener, Connection connection, byte @Nullable [] resumedPrefix) {
        StreamTable table = shared.streams;
        InboundStream stream = new InboundStream(
                table.allocateStreamId(),
                local,
                timer,
                importer,
                sites,
                table.buffers,
                shared.partialPacks,
                link,
                listener,
                connection,
                resumedPrefix);
        table.addStream(stream);
        streams.add(stream);
        return stream;
    }

    void closeStream(InboundStream stream) {
        streams.remove(stream);
        shared.streams.removeStream(stream);
        stream.close();
    }

    UnprovenErasures getUnprovenErasures() {
        return shared.unprovenErasures;
    }

    boolean isStorageAvailable() {
        return shared.isStorageAvailable();
    }

    /** Discards what {@code connection} has in flight, unless another room is catching up through it. */
    void discardUnwantedInput(Connection connection, String cause) {
        if (!shared.streams.hasTransfer(connection)) {
            connection.discardInput(cause);
        }
    }

    boolean isAtRemoteCamp(Peer peer) {
        return peer.isShared() && sites.getSiteSize(peer) <= SiteMap.MAX_CAMP_SIZE;
    }

    /** Returns whether {@code peer} is at another site, and that site or this one is a camp. */
    boolean isOnCampLink(Peer peer) {
        return isAtRemoteCamp(peer) || (peer.isShared() && sites.getOwnSiteSize() <= SiteMap.MAX_CAMP_SIZE);
    }

    int countServersOnLinkTo(Peer peer) {
        return peer.isShared() ? sites.getOwnSiteSize() : 1;
    }

    /** A connection can outlast an outage, so the streams of silent sources count as interrupted. */
    byte @Nullable [] findPartialPack(Peer source) {
        streams.stream().filter(stream -> isSilent(stream.connection)).forEach(InboundStream::storePartialPack);
        return shared.partialPacks.findPrefix(local.room().getId(), source);
    }

    /** Returns a copy, so that the caller may close streams while it iterates. */
    List<InboundStream> listStreams() {
        return List.copyOf(streams);
    }

    boolean isOpen(InboundStream stream) {
        return streams.contains(stream);
    }

    /** Returns the streams that deliver a large gap, or ranges of it, from other sites. The oldest is first. */
    List<InboundStream> listRemoteGapStreams() {
        return streams.stream().filter(this::deliversRemoteGap).toList();
    }

    /** Returns the streams from other sites, or else from this one, whose peers claim that a large gap is on its way. */
    List<InboundStream> listReportingStreams(boolean remote) {
        return streams.stream()
                .filter(stream -> stream.link.getPeer().isShared() == remote && stream.reportsGap())
                .toList();
    }

    /** Returns whether the source of a gap has stopped responding. It is pinged whenever it pauses. */
    boolean isSilent(Connection source) {
        long timeoutMillis = 3 * UpdateTimer.BUSY_INTERVAL_MILLIS
                + source.getPeer().getMinRoundTripMillis()
                + source.getCongestionMillis();
        return source.isOverdue() || !source.wasHeardSince(local.getNow() - timeoutMillis);
    }

    /** Returns when a stream that sends ranges last delivered a new event. */
    long getLastRangeImportMillis() {
        return streams.stream()
                .mapToLong(stream -> stream.lastRangeImportMillis)
                .reduce(Scheduler.DISTANT_PAST, Math::max);
    }

    /** Returns the size of an event in the present gap. */
    int getEventBytes() {
        return streams.stream()
                .mapToInt(InboundStream::getEventBytes)
                .reduce(fetchScheduler.getEventBytes(), Math::max);
    }

    private boolean deliversRemoteGap(InboundStream stream) {
        return switch (stream.ranges.getMode()) {
            case BOUNDED -> true;
            case PAUSED -> false;
            case FOLLOWING ->
                (long) stream.getBacklogCount() * stream.getEventBytes() >= GapSize.LARGE_BYTES
                        && stream.link.getPeer().isShared()
                        && stream.link.getPeer().isOverWan()
                        && !isSilent(stream.connection)
                        && stream.isReceivingGap();
        };
    }

    /** Records that the tree has overtaken a fetch, so that its relays are slow and have not failed. */
    void recordSpuriousFetch(long now) {
        shared.lastSpuriousFetchMillis = now;
    }

    /** Returns the last such time in any room. */
    long getLastSpuriousFetchMillis() {
        return shared.lastSpuriousFetchMillis;
    }

    /** Records that a large pack with new events was stored. */
    void recordGapPack(long now) {
        fetchScheduler.recordGapPack(now);
        shared.lastGapPackMillis = now;
    }

    /** Returns whether a gap is arriving on another stream than {@code fetch}, or has been stored since that opened. */
    boolean hasRival(InboundStream fetch) {
        return fetchScheduler.getLastGapPackMillis() > fetch.openedMillis
                || streams.stream().anyMatch(stream -> !stream.equals(fetch) && stream.isReceivingGap());
    }

    int getPendingEventCount(@Nullable LinkState excludedLink) {
        long count = 0;
        for (InboundStream stream : streams) {
            count = stream.link.equals(excludedLink) ? count : Math.max(count, stream.getReportedEventCount());
        }
        return (int) Math.min(count, Integer.MAX_VALUE - local.room().getLength());
    }

    /** Returns whether a link other than {@code excludedLink} claims that a large gap is on its way. */
    boolean isGapReported(@Nullable LinkState excludedLink) {
        for (InboundStream stream : streams) {
            if (!stream.link.equals(excludedLink) && stream.reportsGap()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a link other than {@code excludedLink} claims that the packs of its gap cross a slow link. */
    boolean isSlowLinkReported(@Nullable LinkState excludedLink) {
        return streams.stream().anyMatch(stream -> !stream.link.equals(excludedLink) && stream.reportsSlowLink());
    }

    /** Returns whether a stream has not yet caught up. */
    boolean isReceiving() {
        return streams.stream().anyMatch(stream -> !stream.isCaughtUp());
    }

    boolean hasQueuedPacks() {
        for (InboundStream stream : streams) {
            if (stream.hasQueuedItems() && stream.isProgressing() && !stream.connection.isThrottled()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether more of a gap is to come. If its source stalls, the fetch scheduler goes around it. */
    boolean isStoringGap() {
        return hasQueuedPacks()
                || streams.stream()
                        .anyMatch(stream -> stream.ranges.getMode() == InboundRanges.Mode.BOUNDED
                                || (stream.ranges.getMode() == InboundRanges.Mode.FOLLOWING
                                        && stream.getReportedEventCount() > 0
                                        && (stream.isReceivingGap()
                                                || fetchScheduler.hasRecentGapPack(local.getNow()))));
    }

    /** Returns whether a stream from {@code peer} would share its link with one that is delivering a gap. */
    boolean isFetchingGapFromSiteOf(Peer peer) {
        return peer.isShared()
                && streams.stream()
                        .anyMatch(stream -> stream.isReceivingGap()
                                && local.getNow() - Math.max(fetchScheduler.getLastGapPackMillis(), stream.openedMillis)
                                        < peer.getPeriodMillis()
                                && stream.link.getPeer().getSite().equals(peer.getSite()));
    }
}
