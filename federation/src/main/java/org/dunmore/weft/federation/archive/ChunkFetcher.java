package org.dunmore.weft.federation.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.FetchedChunks;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Fetches the chunks that reads have missed: from an archive, or else their contents from the room's members. */
final class ChunkFetcher implements FetchedChunks.Fetcher {
    private static final int MAX_FETCH_COUNT = 512;
    private static final int MAX_READ_AHEAD_COUNT = 16;
    private static final int MAX_ASKED_MEMBERS = 32;

    /** Each of these has cost a timeout, whereas a member that lacks a content answers at once. */
    private static final int MAX_SILENT_MEMBERS = 3;

    private static final long FAILURE_DELAY_MILLIS = 2000;

    private final NodeContext context;
    private final List<ArchiveChannel> archives;
    private final Function<String, ArchiveChannel> channels;
    private final ArchiveAuditor auditor;
    private final Runnable pollRequester;
    private final FetchedChunks cache;
    private final Map<FetchKey, CompletableFuture<Boolean>> fetchesByKey = new HashMap<>();

    /** A fetch with {@code needsSignatures} asks no member, so its failure must not fail a reader of contents. */
    private record FetchKey(ByteBuffer chunkKey, boolean needsSignatures) {}

    ChunkFetcher(
            NodeContext context,
            List<ArchiveChannel> archives,
            Function<String, ArchiveChannel> channels,
            ArchiveAuditor auditor,
            Runnable pollRequester) {
        this.context = context;
        this.archives = archives;
        this.channels = channels;
        this.auditor = auditor;
        this.pollRequester = pollRequester;
        cache = context.rooms().getFetchedChunks();
    }

    @Override
    public CompletableFuture<Boolean> fetchChunk(ChunkReference reference) {
        pollRequester.run();
        return startFetch(reference, true, false);
    }

    @Override
    public CompletableFuture<Boolean> fetchSignedChunk(ChunkReference reference) {
        pollRequester.run();
        return startFetch(reference, true, true);
    }

    private CompletableFuture<Boolean> startFetch(ChunkReference reference, boolean isUrgent, boolean needsSignatures) {
        FetchKey key = new FetchKey(ByteBuffer.wrap(reference.key()), needsSignatures);
        CompletableFuture<Boolean> running = fetchesByKey.get(key);
        if (running != null) {
            return running;
        }
        Scheduler scheduler = context.scheduler();
        CompletableFuture<Boolean> fetch = new CompletableFuture<>();
        Consumer<@Nullable HistoryChunk> finisher = chunk ->
                scheduler.scheduleAction(scheduler.getNow() + (chunk == null ? FAILURE_DELAY_MILLIS : 0), () -> {
                    if (chunk != null && reference.isStored(context.store())) {
                        cache.addChunk(reference, chunk);
                    }
                    fetchesByKey.remove(key, fetch);
                    fetch.complete(chunk != null);
                });
        if (fetchesByKey.size() >= MAX_FETCH_COUNT) {
            finisher.accept(null);
            return fetch;
        }
        fetchesByKey.put(key, fetch);
        // A cached chunk that has missed came from a member, so only an archive can add to it.
        boolean asksMembers = !needsSignatures && cache.findChunk(reference) == null;
        // The read that has missed may be inside a scan of the store.
        scheduler.scheduleAction(scheduler.getNow(), () -> {
            new Fetch(reference, listSources(reference, asksMembers).iterator(), isUrgent, finisher).askNextSource();
            if (isUrgent) {
                readAhead(reference, true, needsSignatures);
                readAhead(reference, false, needsSignatures);
            }
        });
        return fetch;
    }

    /** Fetches twice as many chunks in one direction as are cached in the other, so a scan needs few round trips. */
    private void readAhead(ChunkReference reference, boolean isForward, boolean needsSignatures) {
        long cachedCount = listNeighbors(reference, !isForward).stream()
                .takeWhile(neighbor -> cache.findChunk(neighbor) != null)
                .count();
        listNeighbors(reference, isForward).stream()
                .limit(2 * cachedCount)
                .filter(neighbor -> cache.findChunk(neighbor) == null)
                .forEach(neighbor -> {
                    var _ = startFetch(neighbor, false, needsSignatures);
                });
    }

    private List<ChunkReference> listNeighbors(ChunkReference reference, boolean isForward) {
        List<ChunkReference> neighbors = new ArrayList<>();
        KeyValueStore.Visitor visitor = (key, value) ->
                neighbors.add(ChunkReference.decodeRow(key, value)) && neighbors.size() < MAX_READ_AHEAD_COUNT;
        int roomNumber = reference.roomNumber();
        if (isForward) {
            context.store()
                    .scan(
                            Table.EVICTED_CHUNKS.createKey(roomNumber, reference.endPosition()),
                            Table.EVICTED_CHUNKS.createKey(roomNumber + 1),
                            visitor);
        } else {
            context.store().scanBackward(Table.EVICTED_CHUNKS.createKey(roomNumber), reference.createRowKey(), visitor);
        }
        return neighbors;
    }

    private record Source(ArchiveChannel channel, boolean isArchive) {}

    /** Lists the archives and then some members, connected ones first. Those that failed last come last. */
    private List<Source> listSources(ChunkReference reference, boolean includesMembers) {
        Room room = context.rooms().findRoom(reference.roomNumber());
        Comparator<ArchiveChannel> order = Comparator.comparing((ArchiveChannel channel) -> !channel.isConnected())
                .thenComparingLong(ArchiveChannel::getFailureMillis);
        List<Source> sources = new ArrayList<>();
        archives.stream().sorted(order).forEach(archive -> sources.add(new Source(archive, true)));
        if (room != null && includesMembers) {
            room.getServers().getJoinedServers().stream()
                    .filter(name -> !name.equals(context.getServerName()))
                    .map(channels)
                    .sorted(ArchiveChannel.MEMBER_ORDER)
                    .limit(MAX_ASKED_MEMBERS)
                    .forEach(member -> sources.add(new Source(member, false)));
        }
        // Otherwise each chunk would wait for the timeout of a lost archive.
        sources.sort(Comparator.comparing(source -> source.channel.hasRecentlyFailed()));
        return sources;
    }

    /** The fetch of one chunk. Different members may have kept different parts of it. */
    private final class Fetch {
        private final ChunkReference reference;
        private final Iterator<Source> sources;
        private final boolean isUrgent;
        private final Consumer<@Nullable HistoryChunk> finisher;
        private final SortedMap<Integer, HistoryChunk.Entry> entries = new TreeMap<>();
        private int silentMemberCount;

        Fetch(
                ChunkReference reference,
                Iterator<Source> sources,
                boolean isUrgent,
                Consumer<@Nullable HistoryChunk> finisher) {
            this.reference = reference;
            this.sources = sources;
            this.isUrgent = isUrgent;
            this.finisher = finisher;
        }

        void askNextSource() {
            Room room = context.rooms().findRoom(reference.roomNumber());
            while (room != null && sources.hasNext()) {
                Source source = sources.next();
                if (source.isArchive) {
                    askArchive(source.channel);
                    return;
                }
                if (silentMemberCount < MAX_SILENT_MEMBERS) {
                    askMember(source.channel, room);
                    return;
                }
            }
            finisher.accept(null);
        }

        private void askArchive(ArchiveChannel archive) {
            var _ = auditor.fetchChunk(archive, reference, isUrgent).thenAccept(result -> {
                HistoryChunk chunk = HistoryChunk.openChunk(reference, result.payload());
                if (chunk != null) {
                    finisher.accept(chunk);
                } else {
                    archive.recordFailure();
                    askNextSource();
                }
            });
        }

        private void askMember(ArchiveChannel member, Room room) {
            List<Integer> positions = IntStream.range(reference.startPosition(), reference.endPosition())
                    .filter(position -> room.getEvent(position).isEvicted() && !entries.containsKey(position))
                    .boxed()
                    .toList();
            var _ = member.fetchContents(room, positions, isUrgent).thenAccept(contents -> {
                contents.contentsByPosition()
                        .forEach((position, content) ->
                                entries.put(position, new HistoryChunk.Entry(content, new byte[0])));
                silentMemberCount += contents.answerCount() == 0 ? 1 : 0;
                if (!room.isDeleted()
                        && contents.answerCount() > 0
                        && positions.stream()
                                .allMatch(position -> entries.containsKey(position)
                                        || room.getEvent(position).getErasure() != null)) {
                    finisher.accept(new HistoryChunk(entries));
                } else {
                    askNextSource();
                }
            });
        }
    }
}
