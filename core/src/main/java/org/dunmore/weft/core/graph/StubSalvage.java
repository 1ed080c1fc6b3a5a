package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Erasure;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Gives the stubs of a restored room the contents, or the newer chunk keys, that the replaced store has for their events. Only the
 * current chunks are copied to a repaired archive, so no archive may hold a chunk that the backup alone names.
 */
final class StubSalvage {
    private final KeyValueStore store;
    private final Room room;
    private final RowWriter rowWriter;
    private final LogSalvage source;

    /** For each position of {@code room} that can be a stub, that of its event in {@code source}, or -1. */
    private final int[] sourcePositions;

    // The chunk that spans each row of the current segment.
    private final @Nullable ChunkReference[] ownReferences = new ChunkReference[Segment.ROW_COUNT];
    private final @Nullable ChunkReference[] sourceReferences = new ChunkReference[Segment.ROW_COUNT];

    StubSalvage(KeyValueStore store, Room room, RowWriter rowWriter, LogSalvage source) {
        this.store = store;
        this.room = room;
        this.rowWriter = rowWriter;
        this.source = source;
        int segmentCount = Math.ceilDiv(room.getEvictedHistory().findEndPosition(), Segment.ROW_COUNT);
        sourcePositions = new int[segmentCount * Segment.ROW_COUNT];
    }

    /** Returns the positions that are no cut points any more, because {@code source} lacks signatures of the stubs. */
    BitSet salvageChunks() {
        if (sourcePositions.length == 0) {
            return new BitSet();
        }
        mapPositions();
        BitSet unsignedPositions = new BitSet();
        forEachReplaceableRange((start, end) ->
                IntStream.range(start, end).filter(this::losesSignature).forEach(unsignedPositions::set));
        CutPointPlanner planner = new CutPointPlanner(room);
        planner.planCutPoints(unsignedPositions);
        forEachReplaceableRange((start, end) -> {
            if (IntStream.range(start, end).noneMatch(planner.requiredPositions::get)) {
                replaceRange(start, end);
                store.commitWritesIfLarge();
            }
        });
        return planner.clearedPositions;
    }

    private boolean losesSignature(int position) {
        StoredEvent event = room.getEvent(position);
        StoredEvent row = findSourceRow(position);
        // A stub that takes the key of another chunk has only the signature that the chunk holds.
        return row != null && event.hasSignature() && !row.hasSignature() && (event.isEvicted() || row.isEvicted());
    }

    private void forEachReplaceableRange(BiConsumer<Integer, Integer> visitor) {
        for (int start = 0; start < sourcePositions.length; ) {
            if (start % Segment.ROW_COUNT == 0) {
                loadReferences(start);
            }
            int end = findRangeEnd(start);
            if (hasOutdatedChunk(start, end) && IntStream.range(start, end).allMatch(this::isReplaceable)) {
                visitor.accept(start, end);
            }
            start = end;
        }
    }

    private void mapPositions() {
        Arrays.fill(sourcePositions, -1);
        ReadableRows rows = source.getRows();
        for (int next = rows.findNextPosition(0); next >= 0; next = rows.findNextPosition(next + 1)) {
            int position =
                    next < room.getLength() && room.getEvent(next).getId().equals(source.getId(next))
                            ? next
                            : room.findPosition(source.getId(next));
            if (position >= 0 && position < sourcePositions.length) {
                sourcePositions[position] = next;
            }
        }
    }

    /** Returns the first position after {@code start} that splits no chunk of either store. */
    private int findRangeEnd(int start) {
        int end = start + 1;
        for (int position = start; position < end; position++) {
            ChunkReference own = ownReferences[position % Segment.ROW_COUNT];
            ChunkReference replacing = sourceReferences[position % Segment.ROW_COUNT];
            end = Math.max(end, own == null ? 0 : own.endPosition());
            end = Math.max(end, replacing == null ? 0 : replacing.endPosition());
        }
        return end;
    }

    private boolean hasOutdatedChunk(int start, int end) {
        return IntStream.range(start, end).anyMatch(position -> {
            ChunkReference own = ownReferences[position % Segment.ROW_COUNT];
            ChunkReference replacing = sourceReferences[position % Segment.ROW_COUNT];
            return own != null && (replacing == null || !Arrays.equals(own.key(), replacing.key()));
        });
    }

    private boolean isReplaceable(int position) {
        StoredEvent event = room.getEvent(position);
        StoredEvent row = findSourceRow(position);
        if (row != null && row.isEvicted()) {
            // The key must decrypt no content that the backup has erased.
            return hasNewerKey(position)
                    && event.getErasure() == null
                    && (event.isEvicted() || row.getErasure() == null);
        }
        return !event.isEvicted() || (row != null && source.readBody(row) != null);
    }

    private boolean hasNewerKey(int position) {
        ChunkReference own = ownReferences[position % Segment.ROW_COUNT];
        ChunkReference replacing = sourceReferences[position % Segment.ROW_COUNT];
        ArchiveClock clock = new ArchiveClock(store);
        return replacing != null
                && source.getArchiveClock().getMillis(replacing)
                        >= (own == null ? clock.getMillis() : clock.getMillis(own));
    }

    private void replaceRange(int start, int end) {
        int segmentStart = start & -Segment.ROW_COUNT;
        Map<Integer, PackedBody> longBodies = new HashMap<>();
        room.getLog()
                .rewriteSegment(
                        segmentStart,
                        event -> event.getPosition() >= start && event.getPosition() < end
                                ? encodeReplacement(event, longBodies)
                                : null);
        longBodies.forEach(room.getTexts()::storeLongText);
        for (int position = start; position < end; position++) {
            byte[] key = Table.EVICTED_CHUNKS.createKey(room.getNumber(), position);
            ChunkReference replacing = sourceReferences[position % Segment.ROW_COUNT];
            if (replacing != null && replacing.startPosition() == position) {
                store.put(key, replacing.encodeValue());
            } else if (store.get(key) != null) {
                store.delete(key);
            }
        }
        EvictedHistory history = room.getEvictedHistory();
        history.setCursor(Math.min(history.getCursor(), segmentStart));
    }

    /** Returns null if the row of {@code event} is unchanged. Adds a body that needs its own row to {@code longBodies}. */
    private @Nullable ByteWriter encodeReplacement(StoredEvent event, Map<Integer, PackedBody> longBodies) {
        int position = event.getPosition();
        StoredEvent row = findSourceRow(position);
        if (row == null || (!row.isEvicted() && !event.isEvicted())) {
            return null;
        }
        if (row.isEvicted()) {
            byte[] summary = event.isEvicted() ? readSummary(event) : EvictedHistory.computeSummary(event);
            store.delete(Table.LONG_TEXTS.createKey(room.getNumber(), position));
            ByteWriter stub = rowWriter.encodeStub(event, null, summary);
            return row.hasSignature() ? stub : RowWriter.clearSignedFlag(stub);
        }
        PackedBody body = PackedBody.fromBody(mergeErasures(event, requireNonNull(source.readBody(row))));
        if (body.textLength() > TextStore.MAX_SHORT_TEXT_BYTES) {
            longBodies.put(position, body);
        }
        return rowWriter.encodeWholeRow(event, body, event.hasSignature() ? row.getSignature() : null);
    }

    private static byte[] readSummary(StoredEvent stub) {
        ByteWriter summary = new ByteWriter();
        stub.getLocalPackedBody().writeText(summary);
        return summary.toByteArray();
    }

    /**
     * Returns {@code body}, erased if either store has erased it. It has only the proof of {@code stub}: a later one returns
     * with the salvaged events, which also publishes it.
     */
    private EventBody mergeErasures(StoredEvent stub, EventBody body) {
        if (stub.getErasure() != null) {
            store.delete(Table.ERASED_STUBS.createKey(room.getNumber(), stub.getPosition()));
        } else if (body.erasure() != null) {
            store.put(Table.UNSCRUBBED_ERASURES.createKey(room.getNumber(), stub.getPosition()), new byte[0]);
            store.put(
                    Table.UNNOTIFIED_ERASURES.createKey(room.getNumber(), stub.getPosition()),
                    stub.getLocalBody().content());
        } else {
            return body;
        }
        EventBody erased = body.erasure() != null ? body : body.eraseContent(null);
        Erasure erasure = new Erasure(requireNonNull(erased.erasure()).contentHash(), stub.getErasureProof());
        return new EventBody(body.sender(), body.type(), null, erased.content(), erasure);
    }

    private @Nullable StoredEvent findSourceRow(int position) {
        return sourcePositions[position] < 0 ? null : source.getRows().findRow(sourcePositions[position]);
    }

    /** Sets {@link #ownReferences} and {@link #sourceReferences} for the segment at {@code segmentStart}. */
    private void loadReferences(int segmentStart) {
        Arrays.fill(ownReferences, null);
        Arrays.fill(sourceReferences, null);
        ChunkReference.listReferences(store, room.getNumber(), segmentStart)
                .forEach(reference -> fillRange(ownReferences, reference));
        // A chunk names its events by their offsets, so both logs must have the same order there.
        source.listReferences(segmentStart).stream()
                .filter(reference -> IntStream.range(reference.startPosition(), reference.endPosition())
                        .allMatch(position -> sourcePositions[position] == position))
                .forEach(reference -> fillRange(sourceReferences, reference));
    }

    private static void fillRange(@Nullable ChunkReference[] references, ChunkReference reference) {
        int offset = reference.startPosition() % Segment.ROW_COUNT;
        Arrays.fill(references, offset, offset + reference.endPosition() - reference.startPosition(), reference);
    }
}
