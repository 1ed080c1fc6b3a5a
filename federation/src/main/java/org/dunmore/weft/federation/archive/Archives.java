package org.dunmore.weft.federation.archive;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.gateway.HolderCounter;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ArchiveMessage;
import org.dunmore.weft.federation.wire.Message;

/** Moves old history to archive servers and back, and is such an archive for others (docs/reference/disk-space.md). */
public final class Archives {
    /** Exceeds the backlog at which a sync skips ahead, so that such a client never waits for an archive. */
    private static final int RESIDENT_EVENT_COUNT = 1024;

    private final NodeContext context;
    private final PeerManager peers;
    private final HolderCounter holders;
    private final Runnable pollRequester;
    private final Map<String, ArchiveChannel> channelsByName = new HashMap<>();
    private final List<ArchiveChannel> archives;
    private final ArchiveHost host;
    private final ArchiveAuditor auditor;
    private final StubRestorer restorer;
    private final ArchiveSettings settings;
    private ObjIntConsumer<Room> evictionListener = (_, _) -> {};
    private boolean hasRewoundCursors;

    /** {@code pollRequester} makes the driver poll soon. A client's read can start a fetch outside of any poll. */
    public Archives(
            NodeContext context,
            PeerManager peers,
            HolderCounter holders,
            ArchiveSettings settings,
            Runnable pollRequester) {
        this.context = context;
        this.peers = peers;
        this.holders = holders;
        this.settings = settings;
        this.pollRequester = pollRequester;
        archives = settings.archiveNames().stream().map(this::getChannel).toList();
        host = new ArchiveHost(context, settings, peers::isStorageAvailable);
        auditor = new ArchiveAuditor(context, archives);
        restorer = new StubRestorer(context, peers::isStorageAvailable, this::isChunkLost);
        context.rooms()
                .getFetchedChunks()
                .setFetcher(new ChunkFetcher(context, archives, this::getChannel, auditor, pollRequester));
        if (!archives.isEmpty()) {
            context.rooms().getFetchedChunks().setArchiveReader(this::readChunk);
        }
    }

    private CompletableFuture<Optional<HistoryChunk>> readChunk(byte[] chunkKey) {
        return askNextArchive(
                new ChunkReference(0, 0, 0, chunkKey),
                archives.stream()
                        .sorted(Comparator.comparingLong(ArchiveChannel::getFailureMillis))
                        .toList()
                        .iterator(),
                true);
    }

    private CompletableFuture<Boolean> isChunkLost(ChunkReference reference) {
        return context.rooms()
                .getFetchedChunks()
                .getArchiveReader()
                .readChunk(reference.key())
                .thenApply(chunk ->
                        chunk.isPresent() && chunk.get().entriesByPosition().isEmpty());
    }

    /** {@code isMissing} is whether each archive before {@code remaining} has answered that it lacks the chunk. */
    private static CompletableFuture<Optional<HistoryChunk>> askNextArchive(
            ChunkReference reference, Iterator<ArchiveChannel> remaining, boolean isMissing) {
        if (!remaining.hasNext()) {
            return CompletableFuture.completedFuture(
                    isMissing ? Optional.of(new HistoryChunk(new TreeMap<>())) : Optional.empty());
        }
        ArchiveChannel archive = remaining.next();
        return archive.fetchChunk(reference, false).thenCompose(result -> {
            if (result.outcome() == ArchiveMessage.Outcome.OK) {
                return CompletableFuture.completedFuture(
                        Optional.ofNullable(HistoryChunk.openChunk(reference, result.payload())));
            }
            archive.recordFailure();
            return askNextArchive(
                    reference, remaining, isMissing && result.outcome() == ArchiveMessage.Outcome.MISSING);
        });
    }

    /** Sets the callback for the start position of each segment that is about to be evicted. */
    public void setEvictionListener(ObjIntConsumer<Room> listener) {
        evictionListener = listener;
    }

    /** Evicts the oldest history, until its chunks have {@code targetBytes}. Call it again only after it has completed. */
    public CompletableFuture<EvictionReport> evictHistory(long targetBytes) {
        return evictHistory(targetBytes, RESIDENT_EVENT_COUNT);
    }

    /** Keeps the last {@code residentCount} events of each room. */
    public CompletableFuture<EvictionReport> evictHistory(long targetBytes, int residentCount) {
        pollRequester.run();
        if (!settings.permitsEviction()) {
            return CompletableFuture.completedFuture(
                    new EvictionReport(0, "storage.archives names fewer than two servers", false));
        }
        return new EvictionRound(
                        context,
                        holders,
                        peers::isStorageAvailable,
                        this::rewindCursorsOnce,
                        archives,
                        evictionListener,
                        targetBytes,
                        residentCount)
                .startRound();
    }

    /** A cursor has passed the former heads of branches, and the events that release 0.4.0 kept as a second copy. */
    private boolean rewindCursorsOnce() {
        if (hasRewoundCursors) {
            return false;
        }
        hasRewoundCursors = true;
        context.rooms().getRooms().forEach(room -> room.getEvictedHistory().rewindCursor());
        return true;
    }

    /** While {@code isEnabled}, fetches all evicted history and stores it again, in the background. */
    public void setRestoringHistory(boolean isEnabled) {
        pollRequester.run();
        restorer.setRestoringHistory(isEnabled);
    }

    /** Returns whether the key of a chunk with an erased content is still stored, and an archive may hold that chunk. */
    public boolean hasUnfinishedErasures() {
        return restorer.hasUnfinishedErasures();
    }

    /** Returns, for each archive that has any, the number of chunks that it is known to lack. */
    public Map<String, Integer> getMissingChunkCounts() {
        return auditor.getMissingCounts();
    }

    /** Returns the archives that may lack further chunks, because their comparison has not finished. */
    public List<String> listUnverifiedArchives() {
        return auditor.listUnverifiedNames();
    }

    public Map<String, Long> getHostedBytesByOwner() {
        return new HostedChunks(context.store()).getBytesByOwner();
    }

    public void handleHello(Connection connection) {
        archives.stream()
                .filter(archive ->
                        archive.getServerName().equals(connection.getPeer().getName()))
                .forEach(archive ->
                        auditor.handleHello(archive, connection.getPeer().getRunId()));
    }

    /** Returns the cost. */
    public long handleMessage(Connection connection, Message.Archive message) {
        if (!(message.body() instanceof ArchiveMessage.Result result)) {
            return host.handleRequest(connection, message);
        }
        ArchiveChannel channel = channelsByName.get(connection.getPeer().getName());
        if (channel != null) {
            channel.handleResult(message.requestId(), result);
        }
        return 0;
    }

    private ArchiveChannel getChannel(String serverName) {
        return channelsByName.computeIfAbsent(
                serverName, _ -> new ArchiveChannel(context.scheduler(), peers, serverName));
    }
}
