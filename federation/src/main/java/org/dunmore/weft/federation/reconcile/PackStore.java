package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/**
 * The encoded packs of one room, by start position, so that serving a gap is a copy (journal/stored-packs.md).
 *
 * <p>A large pack from a peer is stored as it came. The rest of the log is encoded and stored as it grows. Stored packs
 * never overlap, but have short ranges between them. All other packs are only in a cache that the rooms share.
 */
final class PackStore {
    private static final int BUILT_EVENT_COUNT = PackSizes.MAX_TARGET_COUNT;

    // Smaller packs compress less and carry more signatures for each event, so their events are encoded again.
    private static final int MIN_RECEIVED_EVENT_COUNT = BUILT_EVENT_COUNT / 2;
    private static final int MIN_RECEIVED_BYTES = 128 << 10;

    /** A longer history without packs, as after an upgrade, is encoded on demand, so that a start stays cheap. */
    private static final int MAX_LOADED_BACKLOG = 2 * BUILT_EVENT_COUNT;

    private static final int MAX_RELAYED_PACK_STARTS = 256;

    /** The delay before a build, which lets waiting requests and live events go first. */
    private static final long BUILD_DELAY_MILLIS = 10;

    /** The delay before each pack that an erasure dropped is built again, so that a series of erasures builds it once. */
    private static final long REBUILD_DELAY_MILLIS = 2000;

    private final KeyValueStore store;
    private final Scheduler scheduler;
    private final Room room;
    private final SizedCache<EncodedPack> cache;
    private final IntSupplier buildLimit;
    private final Alarm buildAlarm;
    private final Alarm rebuildAlarm;
    private final ArrayDeque<LogRange> droppedRanges = new ArrayDeque<>();
    private final TreeSet<Integer> relayedPackStarts = new TreeSet<>();

    /** The starts of the cached packs with few events, which end at {@code smallPackEndPosition}. */
    private final IntArraySet smallPackStarts = new IntArraySet();

    private int smallPackEndPosition;
    private PackBuilder.@Nullable Result unencodedPack;
    private int storedEndPosition;

    /** {@code buildLimit} returns the position up to which packs may be built, which follows a cut point. */
    PackStore(NodeContext context, Room room, SizedCache<EncodedPack> cache, IntSupplier buildLimit) {
        this.room = room;
        this.cache = cache;
        this.buildLimit = buildLimit;
        store = context.store();
        scheduler = context.scheduler();
        buildAlarm = new Alarm(context.scheduler(), this::startBuild);
        rebuildAlarm = new Alarm(context.scheduler(), this::rebuildDroppedPack);
        LogRange lastRange = store.findLast(
                createRangeKey(0),
                createRangeKey(room.getLength()),
                (_, value) -> LogRange.read(new ByteReader(value)));
        storedEndPosition = lastRange == null ? 0 : lastRange.getEndPosition();
        if (room.getLength() - storedEndPosition > MAX_LOADED_BACKLOG) {
            storedEndPosition = room.getLength();
        }
        room.setPackInvalidator(this::dropPacksOf);
    }

    /** Returns the stored pack that starts at {@code startPosition}. Its bytes are loaded on demand. */
    @Nullable
    EncodedPack findStoredPack(int startPosition) {
        byte[] value = startPosition < storedEndPosition ? store.get(createRangeKey(startPosition)) : null;
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        LogRange range = LogRange.read(reader);
        boolean divisible = reader.readBoolean();
        int byteCount = reader.readVarint();
        return new EncodedPack(range, divisible, byteCount, () -> loadPack(startPosition, byteCount));
    }

    @Nullable
    EncodedPack findCachedPack(int startPosition) {
        return cache.get(room.getNumber(), startPosition);
    }

    /**
     * Returns where the next stored pack or large cached pack from a peer starts, after {@code position} and at most
     * {@code limit}. A pack that is built must end there, so that the next one is sent without encoding.
     */
    int findNextPackStart(int position, int limit) {
        Integer relayedStart = relayedPackStarts.higher(position);
        int[] start = {
            relayedStart == null || findCachedPack(relayedStart) == null ? limit : Math.min(relayedStart, limit)
        };
        if (position < storedEndPosition) {
            store.scan(createRangeKey(position + 1), createRangeKey(start[0]), (_, value) -> {
                start[0] = LogRange.read(new ByteReader(value)).getStartPosition();
                return false;
            });
        }
        return start[0];
    }

    /** Keeps the pack from a peer that was just appended. The room has stored its last {@code storedSuffixLength} bytes. */
    void addReceivedPack(byte[] bytes, LogRange range, int storedSuffixLength) {
        EncodedPack pack = new EncodedPack(range, false, bytes);
        if (range.getEventCount() >= MIN_RECEIVED_EVENT_COUNT || bytes.length >= MIN_RECEIVED_BYTES) {
            storePack(pack, Arrays.copyOf(bytes, bytes.length - storedSuffixLength));
            return;
        }
        if (range.getEventCount() >= PackSizes.MIN_TARGET_COUNT) {
            relayedPackStarts.add(range.getStartPosition());
            if (relayedPackStarts.size() > MAX_RELAYED_PACK_STARTS) {
                relayedPackStarts.pollFirst();
            }
        }
        cachePack(pack);
    }

    /** A stream reuses a small pack only if it ends the log, so a later one evicts it before the collector promotes it. */
    void cachePack(EncodedPack pack) {
        LogRange range = pack.range();
        if (range.getEventCount() < PackSizes.MIN_TARGET_COUNT) {
            if (range.getEndPosition() < smallPackEndPosition) {
                return;
            }
            if (range.getEndPosition() > smallPackEndPosition) {
                smallPackStarts.forEach((int start) -> cache.remove(room.getNumber(), start));
                smallPackStarts.clear();
                smallPackEndPosition = range.getEndPosition();
            }
            smallPackStarts.add(range.getStartPosition());
        }
        cache.put(room.getNumber(), pack.range().getStartPosition(), pack);
    }

    /** Schedules the next build if enough events follow the last stored pack. */
    void scheduleBuild() {
        if (unencodedPack == null && hasUnstoredEvents()) {
            buildAlarm.wakeAfter(BUILD_DELAY_MILLIS);
        }
    }

    private boolean hasUnstoredEvents() {
        return !room.isDeleted() && buildLimit.getAsInt() - storedEndPosition >= BUILT_EVENT_COUNT;
    }

    /** A worker encodes the pack, because that would hold up the protocol for 10 to 20 ms. */
    @SuppressWarnings("ReferenceEquality")
    private void startBuild() {
        storedEndPosition = Math.max(storedEndPosition, room.getEvictedHistory().findResidentStart());
        if (unencodedPack != null || !hasUnstoredEvents()) {
            return;
        }
        PackBuilder.Result result = PackBuilder.buildPack(
                room,
                storedEndPosition,
                buildLimit.getAsInt(),
                BUILT_EVENT_COUNT,
                BUILT_EVENT_COUNT * PackSizes.MAX_MEAN_CONTENT_BYTES,
                _ -> false);
        unencodedPack = result;
        AtomicReference<byte[]> bytes = new AtomicReference<>();
        scheduler.emitEffect(new Effect.Compute(() -> bytes.set(encodePack(result)), () -> {
            if (unencodedPack == result && !room.isDeleted()) {
                unencodedPack = null;
                storeBuiltPack(result, requireNonNull(bytes.get()));
            }
            scheduleBuild();
        }));
    }

    private static byte[] encodePack(PackBuilder.Result result) {
        return PackCodec.encode(requireNonNull(result.pack()));
    }

    private void storeBuiltPack(PackBuilder.Result result, byte[] bytes) {
        LogRange range = LogRange.scanRows(room, result.events().getFirst().getPosition(), result.endPosition());
        storePack(new EncodedPack(range, true, bytes), bytes);
    }

    /** Drops every pack that has the former content of the event at {@code position}. */
    private void dropPacksOf(int position) {
        if (unencodedPack != null
                && position >= unencodedPack.events().getFirst().getPosition()
                && position < unencodedPack.endPosition()) {
            unencodedPack = null;
        }
        cache.removeIf(room.getNumber(), pack -> pack.range().containsPosition(position));
        LogRange stored = store.findLast(
                createRangeKey(0), createRangeKey(position + 1), (_, value) -> LogRange.read(new ByteReader(value)));
        if (stored != null && stored.containsPosition(position)) {
            store.delete(createRangeKey(stored.getStartPosition()));
            store.delete(Table.PACKS.createKey(room.getNumber(), stored.getStartPosition()));
            droppedRanges.add(stored);
            rebuildAlarm.wakeAfter(REBUILD_DELAY_MILLIS);
        }
    }

    /** A range that a restart leaves without a stored pack is encoded on demand. */
    private void rebuildDroppedPack() {
        if (room.isDeleted()) {
            return;
        }
        if (droppedRanges.element().getStartPosition()
                < room.getEvictedHistory().findEndPosition()) {
            droppedRanges.remove();
        } else if (droppedRanges.element().getEndPosition() <= buildLimit.getAsInt()) {
            LogRange range = droppedRanges.remove();
            PackBuilder.Result result = PackBuilder.buildPack(
                    room, range.getStartPosition(), range.getEndPosition(), range.getEventCount(), _ -> false);
            storeBuiltPack(result, encodePack(result));
        }
        if (!droppedRanges.isEmpty()) {
            rebuildAlarm.wakeAfter(REBUILD_DELAY_MILLIS);
        }
    }

    private byte[] loadPack(int startPosition, int byteCount) {
        byte[] prefix = requireNonNull(store.get(Table.PACKS.createKey(room.getNumber(), startPosition)));
        return prefix.length == byteCount
                ? prefix
                : new ByteWriter(byteCount)
                        .writeBytes(prefix)
                        .writeBytes(room.getTextBlock(startPosition))
                        .getBuffer();
    }

    private void storePack(EncodedPack pack, byte[] prefix) {
        LogRange range = pack.range();
        ByteWriter encodedRange = new ByteWriter();
        range.write(encodedRange);
        encodedRange.writeBoolean(pack.divisible()).writeVarint(pack.byteCount());
        store.put(createRangeKey(range.getStartPosition()), encodedRange.toByteArray());
        store.put(Table.PACKS.createKey(room.getNumber(), range.getStartPosition()), prefix);
        storedEndPosition = Math.max(storedEndPosition, range.getEndPosition());
    }

    private byte[] createRangeKey(int startPosition) {
        return Table.PACK_RANGES.createKey(room.getNumber(), startPosition);
    }
}
