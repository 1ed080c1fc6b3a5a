package org.dunmore.weft.federation.mailbox;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MailboxMessage.RecordVersion;

/** Pulls the newer records of the peers whose digest differs, from one peer at a time and with one request outstanding. */
final class RecordPuller {
    /** The inverse of the share of a link between sites that all servers of a site use together. */
    private static final int LINK_SHARE_DIVISOR = 8;

    private static final long MAX_PAUSE_MILLIS = 60_000;

    /** After this long the next peer has its turn, so that none can occupy the puller. */
    private static final long TURN_MILLIS = 5000;

    private static final int MAX_REFUSED_VERSIONS = 1024;
    private static final long MIN_RETRY_MILLIS = 5000;

    private static final long MAX_RETRY_MILLIS = 3_600_000;
    private static final long BUSY_POLL_MILLIS = 1000;

    private final MailboxContext context;
    private final Scheduler scheduler;
    private final RecordRequests requests;
    private final Alarm alarm;
    private final SequencedMap<Connection, Source> sources = new LinkedHashMap<>();
    private boolean awaitsReply;
    private long pauseEndMillis = Scheduler.DISTANT_PAST;
    private long turnMillis;

    /** The depth-first comparison with one peer. */
    private static final class Source {
        final ArrayDeque<IdRange> ranges = new ArrayDeque<>();
        final Backoff backoff = new Backoff(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);

        /** The versions that the peer listed and this server could not store, such as those of a revoked or unknown server. */
        final Set<RecordVersion> refusedVersions = new HashSet<>();

        int directoryVersion;
        List<RecordVersion> newerVersions = List.of();
        long announcedDigest;
        boolean needsComparison;
        boolean hasFailed;

        boolean isComparing() {
            return !ranges.isEmpty() || !newerVersions.isEmpty();
        }
    }

    RecordPuller(MailboxContext context, RecordRequests requests) {
        this.context = context;
        this.requests = requests;
        scheduler = context.getScheduler();
        alarm = new Alarm(scheduler, this::sendNextRequest);
    }

    void handleDigest(Connection connection, long digest) {
        Source source = sources.computeIfAbsent(connection, _ -> new Source());
        source.announcedDigest = digest;
        source.needsComparison = true;
        alarm.wakeNow();
    }

    /** The directory may have a certificate that a refused record needs. */
    void handlePeerChanged() {
        if (!sources.isEmpty()) {
            alarm.wakeAfter(BUSY_POLL_MILLIS);
        }
    }

    void handleDisconnected(Connection connection) {
        sources.remove(connection);
    }

    private void sendNextRequest() {
        if (scheduler.getNow() < pauseEndMillis) {
            alarm.wakeAt(pauseEndMillis);
            return;
        }
        long ownDigest = context.records().computeDigest(IdRange.ALL);
        for (Connection connection : List.copyOf(sources.keySet())) {
            Source source = requireNonNull(sources.get(connection));
            if (!awaitsReply && prepareSource(connection, source, ownDigest)) {
                sendRequest(connection, source);
            }
        }
    }

    /** Returns whether {@code source} has a request that may leave now. */
    private boolean prepareSource(Connection connection, Source source, long ownDigest) {
        int directoryVersion = context.peerManager().getDirectory().getVersion();
        if (source.directoryVersion != directoryVersion) {
            source.directoryVersion = directoryVersion;
            source.needsComparison |= !source.refusedVersions.isEmpty();
            source.refusedVersions.clear();
        }
        source.newerVersions = selectNewerVersions(source, source.newerVersions);
        if (source.announcedDigest == ownDigest) {
            source.needsComparison = false;
            source.ranges.clear();
        }
        if (!source.isComparing() && source.hasFailed) {
            source.hasFailed = false;
            source.needsComparison = true;
            source.backoff.recordFailure(scheduler.getNow());
        }
        if (!source.isComparing() && source.needsComparison) {
            if (source.backoff.getEndMillis() > scheduler.getNow()) {
                alarm.wakeAt(source.backoff.getEndMillis());
                return false;
            }
            source.needsComparison = false;
            source.ranges.add(IdRange.ALL);
        }
        if (source.isComparing()
                && (!context.isStorageAvailable()
                        || (connection.getPeer().isShared()
                                && context.peerManager().yieldsToHeal()))) {
            alarm.wakeAfter(BUSY_POLL_MILLIS);
            return false;
        }
        return source.isComparing();
    }

    private void sendRequest(Connection connection, Source source) {
        awaitsReply = true;
        connection.markUsed();
        long startMillis = scheduler.getNow();
        var _ = (source.newerVersions.isEmpty() ? compareRange(connection, source) : fetchRecords(connection, source))
                .whenComplete((_, failure) -> {
                    turnMillis += scheduler.getNow() - startMillis + 1;
                    if (turnMillis > TURN_MILLIS && sources.containsKey(connection)) {
                        turnMillis = 0;
                        sources.putLast(connection, source);
                    }
                    Peer peer = connection.getPeer();
                    if (failure != null) {
                        source.hasFailed = true;
                        source.ranges.clear();
                        source.newerVersions = List.of();
                    } else if (peer.isShared()) {
                        long transferMillis =
                                scheduler.getNow() - startMillis - Math.max(0, peer.getMinRoundTripMillis());
                        pauseEndMillis = scheduler.getNow()
                                + Math.min(
                                        MAX_PAUSE_MILLIS,
                                        transferMillis
                                                * LINK_SHARE_DIVISOR
                                                * context.peerManager()
                                                        .getSites()
                                                        .getOwnSiteSize());
                    }
                    awaitsReply = false;
                    alarm.wakeNow();
                });
    }

    /** Visits the parts from a random one on, so that the servers of a site fetch different records and then share them. */
    private CompletableFuture<Void> compareRange(Connection connection, Source source) {
        IdRange range = source.ranges.pop();
        return requests.sendRequest(
                        connection,
                        requestId -> new MailboxMessage.RangeRequest(requestId, range.depth(), range.prefix()))
                .thenAccept(reply -> {
                    if (reply
                            instanceof
                            MailboxMessage.RangeSummary(int _, List<Long> digests, List<RecordVersion> versions)) {
                        source.newerVersions = versions;
                        int offset = scheduler.drawRandom(IdRange.PART_COUNT);
                        IntStream.range(0, digests.size() == IdRange.PART_COUNT ? IdRange.PART_COUNT : 0)
                                .map(index -> (index + offset) % IdRange.PART_COUNT)
                                .filter(index -> digests.get(index) != 0
                                        && digests.get(index)
                                                != context.records().computeDigest(range.getPart(index)))
                                .forEach(index -> source.ranges.push(range.getPart(index)));
                    }
                });
    }

    private CompletableFuture<Void> fetchRecords(Connection connection, Source source) {
        List<RecordVersion> versions = source.newerVersions;
        return requests.requestRecords(
                        connection,
                        versions.stream().map(RecordVersion::recordId).toList())
                .thenAccept(remainingIds -> {
                    int answeredCount = versions.size() - remainingIds.size();
                    source.refusedVersions.addAll(selectNewerVersions(source, versions.subList(0, answeredCount)));
                    if (source.refusedVersions.size() > MAX_REFUSED_VERSIONS || !context.isStorageAvailable()) {
                        source.refusedVersions.clear();
                        source.hasFailed = true;
                        source.ranges.clear();
                    }
                    source.newerVersions = versions.subList(answeredCount, versions.size());
                });
    }

    private List<RecordVersion> selectNewerVersions(Source source, List<RecordVersion> versions) {
        return versions.stream()
                .filter(entry -> entry.version() > context.records().getVersion(entry.recordId())
                        && !source.refusedVersions.contains(entry))
                .toList();
    }
}
