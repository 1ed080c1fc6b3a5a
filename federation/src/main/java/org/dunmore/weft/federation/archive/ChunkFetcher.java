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
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.FetchedChunks;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.ArchiveMessage;
import org.dunmore.weft.federation.wire.ArchiveMessage.Outcome;
import org.dunmore.weft.federation.wire.ArchiveMessage.Result;
import org.jspecify.annotations.Nullable;

/** Fetches the chunks that reads have missed: from an archive, or else their contents from the room's members. */
final class ChunkFetcher implements FetchedChunks.Fetcher {
    private static final int MAX_FETCH_COUNT = 512;
    private static final int MAX_READ_AHEAD_COUNT = 16;
    private static final int MAX_ASKED_MEMBERS = 3;
    private static final long FAILURE_DELAY_MILLIS = 2000;

    private final NodeContext context;
    private final PeerManager peers;
    private final List<ArchiveChannel> archives;
    private final Function<String, ArchiveChannel> channels;
    private final ArchiveAuditor auditor;
    private final Runnable pollRequester;
    private final FetchedChunks cache;
    private final Map<ByteBuffer, CompletableFuture<Boolean>> fetchesByKey = new HashMap<>();

    ChunkFetcher(
            NodeContext context,
            PeerManager peers,
            List<ArchiveChannel> archives,
            Function<String, ArchiveChannel> channels,
            ArchiveAuditor auditor,
            Runnable pollRequester) {
        this.context = context;
        this.peers = peers;
        this.archives = archives;
        this.channels = channels;
        this.auditor = auditor;
        this.pollRequester = pollRequester;
        cache = context.rooms().getFetchedChunks();
    }

    @Override
    public CompletableFuture<Boolean> fetchChunk(ChunkReference reference) {
        pollRequester.run();
        return startFetch(reference, true);
    }

    private CompletableFuture<Boolean> startFetch(ChunkReference reference, boolean isUrgent) {
        ByteBuffer key = ByteBuffer.wrap(reference.key());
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
        boolean asksMembers = cache.findChunk(reference) == null;
        // The read that has missed may be inside a scan of the store.
        scheduler.scheduleAction(scheduler.getNow(), () -> {
            askNextSource(reference, listSources(reference, asksMembers).iterator(), isUrgent, finisher);
            if (isUrgent) {
                readAhead(reference, true);
                readAhead(reference, false);
            }
        });
        return fetch;
    }

    /** Fetches twice as many chunks in one direction as are cached in the other, so a scan needs few round trips. */
    private void readAhead(ChunkReference reference, boolean isForward) {
        long cachedCount = listNeighbors(reference, !isForward).stream()
                .takeWhile(neighbor -> cache.findChunk(neighbor) != null)
                .count();
        listNeighbors(reference, isForward).stream()
                .limit(2 * cachedCount)
                .filter(neighbor -> cache.findChunk(neighbor) == null)
                .forEach(neighbor -> {
                    var _ = startFetch(neighbor, false);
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
        Comparator<ArchiveChannel> order = Comparator.comparing((ArchiveChannel channel) -> !isConnected(channel))
                .thenComparingLong(ArchiveChannel::getFailureMillis);
        List<Source> sources = new ArrayList<>();
        archives.stream().sorted(order).forEach(archive -> sources.add(new Source(archive, true)));
        if (room != null && includesMembers) {
            room.getServers().getJoinedServers().stream()
                    .filter(name -> !name.equals(context.getServerName()))
                    .map(channels)
                    .sorted(order)
                    .limit(MAX_ASKED_MEMBERS)
                    .forEach(member -> sources.add(new Source(member, false)));
        }
        // Otherwise each chunk would wait for the timeout of a lost archive.
        sources.sort(Comparator.comparing(source -> source.channel.hasRecentlyFailed()));
        return sources;
    }

    private boolean isConnected(ArchiveChannel channel) {
        Peer peer = peers.getDirectory().findPeer(channel.getServerName());
        return peer != null && peer.isConnected();
    }

    private void askNextSource(
            ChunkReference reference,
            Iterator<Source> sources,
            boolean isUrgent,
            Consumer<@Nullable HistoryChunk> finisher) {
        Room room = context.rooms().findRoom(reference.roomNumber());
        if (room == null || !sources.hasNext()) {
            finisher.accept(null);
            return;
        }
        Source source = sources.next();
        Consumer<@Nullable HistoryChunk> consumer = chunk -> {
            if (chunk != null) {
                finisher.accept(chunk);
            } else {
                source.channel.recordFailure();
                askNextSource(reference, sources, isUrgent, finisher);
            }
        };
        if (source.isArchive) {
            var _ = auditor.fetchChunk(source.channel, reference, isUrgent)
                    .thenAccept(result -> consumer.accept(HistoryChunk.openChunk(reference, result.payload())));
            return;
        }
        List<Integer> positions = IntStream.range(reference.startPosition(), reference.endPosition())
                .filter(position -> room.getEvent(position).isEvicted())
                .boxed()
                .toList();
        var _ = source.channel
                .sendRequest(
                        new ArchiveMessage.FetchContents(
                                room.getId(),
                                positions.stream()
                                        .map(position -> room.getEvent(position).getId())
                                        .toList()),
                        isUrgent)
                .thenAccept(result -> consumer.accept(verifyContents(room, positions, result)));
    }

    /** Returns null unless {@code result} has the content of each event at {@code positions} that is not erased. */
    private static @Nullable HistoryChunk verifyContents(Room room, List<Integer> positions, Result result) {
        if (room.isDeleted() || result.outcome() != Outcome.OK) {
            return null;
        }
        SortedMap<Integer, HistoryChunk.Entry> entries = new TreeMap<>();
        ByteReader reader = new ByteReader(result.payload());
        try {
            for (int position : positions) {
                StoredEvent event = room.getEvent(position);
                byte[] content = reader.readSizedBytes(EventBody.MAX_CONTENT_BYTES, "content length");
                if (room.isContentOf(event, content)) {
                    entries.put(position, new HistoryChunk.Entry(content, new byte[0]));
                } else if (event.getErasure() == null) {
                    return null;
                }
            }
        } catch (MalformedDataException _) {
            return null;
        }
        return new HistoryChunk(entries);
    }
}
