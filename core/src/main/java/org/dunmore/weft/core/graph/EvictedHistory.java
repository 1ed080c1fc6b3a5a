package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Erasure;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.event.Remnants;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces the old rows of one room with <em>stubs</em>, and back (docs/reference/disk-space.md). A stub lacks only the content and
 * the signature, so no import, verdict, ancestry or order ever waits for an archive.
 */
public final class EvictedHistory {
    public static final int SEGMENT_LENGTH = Segment.ROW_COUNT;

    /** The members of a content that indexes and rules read in the background. A stub keeps them as its <em>summary</em>. */
    private static final List<String> SUMMARY_PROPERTIES =
            List.of("msgtype", "m.relates_to", "m.mentions", "org.dunmore.weft.keeps_unread");

    private final KeyValueStore store;
    private final Room room;
    private final RoomCaches caches;

    /** The chunks that archives must confirm before the {@code positions} of one segment are evicted. */
    public record Plan(int startPosition, List<HistoryChunk.Sealed> chunks, Set<Integer> positions) {
        public long countBytes() {
            return chunks.stream().mapToLong(chunk -> chunk.ciphertext().length).sum();
        }
    }

    EvictedHistory(KeyValueStore store, Room room, RoomCaches caches) {
        this.store = store;
        this.room = room;
        this.caches = caches;
    }

    /** Throws {@link EvictedContentException} while the log lacks events that a replaced store had evicted. */
    public void requireCompleteLog() {
        caches.fetchedChunks().requireNoPendingImport(room);
    }

    /** Returns a position from which on no row is a stub. */
    public int findEndPosition() {
        ChunkReference last = store.findLast(
                Table.EVICTED_CHUNKS.createKey(room.getNumber()),
                Table.EVICTED_CHUNKS.createKey(room.getNumber() + 1),
                ChunkReference::decodeRow);
        return last == null ? 0 : last.endPosition();
    }

    /** Returns the first position from {@link #findEndPosition} on at which a pack can start. */
    public int findResidentStart() {
        int position = findEndPosition();
        while (position > 0 && !room.getEvent(position - 1).isCutPoint()) {
            position++;
        }
        return position;
    }

    /** Returns the start of the segment that is evicted next. */
    public int getCursor() {
        byte[] value = store.get(Table.EVICTION_CURSORS.createKey(room.getNumber()));
        return value == null ? 0 : ByteReader.getInt(value, 0);
    }

    /** Makes the next eviction examine all segments again, for the events that an earlier one has kept. */
    public void rewindCursor() {
        if (getCursor() > 0) {
            setCursor(0);
        }
    }

    /** Plans the eviction of the full segment at {@code startPosition}. */
    public Plan planEviction(int startPosition) {
        Plan plan = new Plan(startPosition, new ArrayList<>(), new HashSet<>());
        SortedMap<Integer, HistoryChunk.Entry> entries = new TreeMap<>();
        int byteCount = 0;
        for (int position = startPosition; position < startPosition + SEGMENT_LENGTH; ) {
            StoredEvent event = room.getEvent(position++);
            // No chunk's range contains an event that a later pass may evict.
            boolean endsChunk = event.isEvicted();
            if (event.isEvicted()) {
                position = requireNonNull(ChunkReference.findReference(store, room.getNumber(), event.getPosition()))
                        .endPosition();
            } else if (isEvictable(event) && isHead(event)) {
                endsChunk = true;
            } else if (isEvictable(event)) {
                HistoryChunk.Entry entry = new HistoryChunk.Entry(
                        event.getBody().content(), requireNonNullElse(event.getSignature(), new byte[0]));
                entries.put(event.getPosition(), entry);
                byteCount += entry.content().length + entry.signature().length;
            }
            if (!entries.isEmpty()
                    && (endsChunk
                            || byteCount >= HistoryChunk.TARGET_BYTES
                            || position == startPosition + SEGMENT_LENGTH)) {
                plan.chunks.add(new HistoryChunk(entries)
                        .sealChunk(
                                room.getNumber(),
                                room.getEvent(entries.firstKey()).getId()));
                plan.positions.addAll(entries.keySet());
                entries = new TreeMap<>();
                byteCount = 0;
            }
        }
        return plan;
    }

    /**
     * The rules, the rights to files and the proofs of a server's rooms read the other events at any time. A long summary would
     * enlarge the segment, which is loaded as a whole.
     */
    private boolean isEvictable(StoredEvent event) {
        return !event.isMerge()
                && !Remnants.hasRemnant(event.getType(), event.isState())
                && event.getErasure() == null
                && !event.getPackedBody().mayHaveMediaUri()
                && computeSummary(event).length <= TextStore.MAX_SHORT_TEXT_BYTES;
    }

    private boolean isHead(StoredEvent event) {
        return room.getChains().getBranch(event.getBranchIndex()).getHeadPosition() == event.getPosition();
    }

    /** Applies {@code plan} and advances the cursor. Returns false, without a change, if an erasure has outdated the plan. */
    public boolean evictSegment(Plan plan) {
        if (room.isDeleted()
                || plan.startPosition != getCursor()
                || plan.positions.stream()
                        .anyMatch(position -> room.getEvent(position).getErasure() != null)) {
            return false;
        }
        room.getLog().rewriteSegment(plan.startPosition, event -> {
            if (plan.positions.contains(event.getPosition())) {
                byte[] summary = computeSummary(event);
                if (event.getTextLength() > TextStore.MAX_SHORT_TEXT_BYTES) {
                    store.delete(Table.LONG_TEXTS.createKey(room.getNumber(), event.getPosition()));
                }
                return caches.rowWriter().encodeStub(event, null, summary);
            }
            return encodeWithoutBlock(event);
        });
        plan.chunks.forEach(chunk ->
                store.put(chunk.reference().createRowKey(), chunk.reference().encodeValue()));
        new ArchiveClock(store).advanceClock(0);
        deleteCopies(plan.startPosition);
        setCursor(plan.startPosition + SEGMENT_LENGTH);
        return true;
    }

    /** Returns null unless the text of {@code event} is in a block. */
    private @Nullable ByteWriter encodeWithoutBlock(StoredEvent event) {
        return event.hasTextInBlock()
                ? caches.rowWriter().encodeWholeRow(event, event.getPackedBody(), event.getSignature())
                : null;
    }

    static byte[] computeSummary(StoredEvent event) {
        if (event.isFlatText()) {
            return new byte[0];
        }
        ObjectNode content = Json.parseObject(event.getBody().content());
        return Json.MAPPER.writeValueAsBytes(content == null ? Map.of() : content.retain(SUMMARY_PROPERTIES));
    }

    /** Deletes the stored packs that start in the segment, and the text blocks of the packs that end in it. */
    private void deleteCopies(int startPosition) {
        int endPosition = startPosition + SEGMENT_LENGTH;
        deleteRows(Table.PACK_RANGES, startPosition, endPosition);
        deleteRows(Table.PACKS, startPosition, endPosition);
        while (endPosition > startPosition && !room.getEvent(endPosition - 1).isCutPoint()) {
            endPosition--;
        }
        if (endPosition > startPosition) {
            deleteRows(Table.TEXT_BLOCKS, Math.max(0, startPosition - Pack.MAX_EVENTS), endPosition);
        }
    }

    private void deleteRows(Table table, int startPosition, int endPosition) {
        store.listKeys(
                        table.createKey(room.getNumber(), startPosition),
                        table.createKey(room.getNumber(), endPosition),
                        Integer.MAX_VALUE)
                .forEach(store::delete);
    }

    /**
     * Erases a stub at once, and queues it for {@link #restoreChunk}. Until then its content's hash is unknown, and the
     * chunk's key is stored.
     */
    void eraseStub(StoredEvent stub, @Nullable ErasureProof proof) {
        int position = stub.getPosition();
        room.getLog()
                .rewriteSegment(
                        position & -SEGMENT_LENGTH,
                        event -> event.getPosition() == position
                                ? caches.rowWriter()
                                        .encodeStub(event, new Erasure(new byte[Sha256.BYTES], proof), new byte[0])
                                : null);
        store.put(Table.ERASED_STUBS.createKey(room.getNumber(), position), new byte[0]);
    }

    /**
     * Stores the events of the chunk at {@code position} again, and deletes its key. Throws {@link EvictedContentException}
     * unless it is cached.
     */
    public void restoreChunk(int position) {
        ChunkReference reference = ChunkReference.findReference(store, room.getNumber(), position);
        if (reference == null) {
            return;
        }
        // Members supply no signatures, so a miss must request those before any content.
        for (int stubPosition = reference.startPosition(); stubPosition < reference.endPosition(); stubPosition++) {
            var _ = room.getEvent(stubPosition).getSignature();
        }
        int startPosition = position & -SEGMENT_LENGTH;
        Map<Integer, PackedBody> longBodies = new HashMap<>();
        room.getLog().rewriteSegment(startPosition, event -> {
            if (!event.isEvicted()
                    || event.getPosition() < reference.startPosition()
                    || event.getPosition() >= reference.endPosition()) {
                return null;
            }
            PackedBody body = event.getPackedBody();
            if (body.textLength() > TextStore.MAX_SHORT_TEXT_BYTES) {
                longBodies.put(event.getPosition(), body);
            }
            return caches.rowWriter().encodeWholeRow(event, body, event.getSignature());
        });
        longBodies.forEach(room.getTexts()::storeLongText);
        store.delete(reference.createRowKey());
        caches.fetchedChunks().removeChunk(reference);
        setCursor(Math.min(getCursor(), startPosition));
    }

    /** See {@link LogSalvage#salvageStubs}. */
    boolean salvageStubs(LogSalvage source) {
        BitSet clearedPositions = new StubSalvage(store, room, caches.rowWriter(), source).salvageChunks();
        if (clearedPositions.isEmpty()) {
            return false;
        }
        inlineTextBlocks(clearedPositions);
        room.getLog().clearCutPoints(clearedPositions);
        // A stored pack must start and end at cut points.
        deleteRows(Table.PACK_RANGES, 0, clearedPositions.length() + 1);
        deleteRows(Table.PACKS, 0, clearedPositions.length() + 1);
        return true;
    }

    /** Only a cut point marks the end of a block, so each block that ends at one of {@code positions} moves into its rows. */
    private void inlineTextBlocks(BitSet positions) {
        for (int start = room.getTexts().findBlockAfter(-1);
                start < positions.length();
                start = room.getTexts().findBlockAfter(start)) {
            int lastPosition = start;
            while (!room.getEvent(lastPosition).isCutPoint()) {
                lastPosition++;
            }
            if (positions.get(lastPosition)) {
                for (int segment = start & -SEGMENT_LENGTH; segment <= lastPosition; segment += SEGMENT_LENGTH) {
                    room.getLog().rewriteSegment(segment, this::encodeWithoutBlock);
                }
                store.delete(Table.TEXT_BLOCKS.createKey(room.getNumber(), start));
                store.commitWritesIfLarge();
            }
        }
    }

    /** Calls the erasure listeners for the stub at {@code position}, which a restore has erased while no listener existed. */
    public void notifyErasure(int position, byte[] formerSummary) {
        StoredEvent event = room.getEvent(position);
        room.notifyErased(position, new EventBody(event.getSender(), event.getType(), null, formerSummary));
    }

    void setCursor(int position) {
        store.put(
                Table.EVICTION_CURSORS.createKey(room.getNumber()),
                new ByteWriter().writeInt(position).toByteArray());
    }
}
