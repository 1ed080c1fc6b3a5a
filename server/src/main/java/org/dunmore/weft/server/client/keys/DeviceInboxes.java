package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.serverlog.ChunkTable;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.serverlog.SerialNumbers;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.LruMap;
import org.slf4j.LoggerFactory;

/**
 * The to-device messages that local devices have not acknowledged, in order of arrival. They are in the server log. One task can
 * write to many inboxes, so a sweep counts, evicts and deletes their messages in later tasks.
 */
final class DeviceInboxes {
    /** About 8,000 room keys. */
    private static final int MAX_BYTES_PER_DEVICE = 16 << 20;

    /** A shorter message counts as this long, which limits the number of rows. */
    private static final int MIN_MESSAGE_BYTES = 1024;

    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final int MAX_CACHED_DEVICES = 16_384;

    private static final int MAX_IMMEDIATE_DELETIONS = 16;
    private static final int DELETIONS_PER_SLICE = 256;
    private static final long FULL_DISK_RETRY_MILLIS = 10_000;

    /** No user has this address. After it, a key has a deleted device and a serial number above those of its messages. */
    private static final DeviceAddress CUTOFF_ADDRESS = new DeviceAddress("", "");

    private final ServerContext context;
    private final ReplicatedStore store;
    private final Consumer<String> userWaker;

    /** A key has the device, a serial number, the counted size and the source. */
    private final ChunkTable messages;

    private final Map<DeviceAddress, Integer> byteCounts = new LruMap<>(MAX_CACHED_DEVICES);

    /** The last message that each device has acknowledged. A scan from an earlier key would step over a tombstone for each. */
    private final Map<DeviceAddress, byte[]> acknowledgedKeys = new LruMap<>(MAX_CACHED_DEVICES);

    /** The messages below a device's number belong to an ended login, and await their deletion. */
    private final Map<DeviceAddress, Long> cutoffNumbers = new HashMap<>();

    private final SequencedSet<DeviceAddress> unsweptDevices = new LinkedHashSet<>();

    /** The messages that the sweep is deleting from the first of {@link #unsweptDevices}. */
    private Iterator<Entry> obsoleteEntries = Collections.emptyIterator();

    /** The messages added to full inboxes since the last slice. The next one deletes as many more, so that it keeps up. */
    private int excessCount;

    /**
     * Names the messages up to {@code lastNumber}. After a restore these may be others than the device has received, which
     * the {@code digest} of their numbers shows.
     */
    record Position(long lastNumber, long digest) {
        static final Position START = new Position(0, 0);
    }

    record Page(List<byte[]> events, Position endPosition) {}

    private record Entry(byte[] key, long number, int byteCount, String source) {
        static Entry parseKey(byte[] key) {
            ByteReader reader = new ByteReader(key);
            var _ = DeviceAddress.read(reader);
            return new Entry(key, reader.readLong(), reader.readVarint(), reader.readTrustedString());
        }
    }

    DeviceInboxes(ServerContext context, Consumer<String> userWaker) {
        this.context = context;
        this.userWaker = userWaker;
        store = context.gateway().getReplicatedStore();
        messages = new ChunkTable(store, Table.DEVICE_INBOXES, DeviceInboxes::readSource);
        messages.addReturnListener(key -> {
            DeviceAddress device = DeviceAddress.read(new ByteReader(key));
            if (device.equals(CUTOFF_ADDRESS)) {
                loadCutoff(key);
            } else {
                byteCounts.remove(device);
                acknowledgedKeys.remove(device);
                userWaker.accept(device.userId());
            }
        });
        messages.streamKeys(CUTOFF_ADDRESS.write(new ByteWriter()).toByteArray())
                .forEach(this::loadCutoff);
    }

    /** {@code source} is the local user or the other server against whom {@code event} counts in a full inbox. */
    void addMessage(DeviceAddress device, String source, byte[] event) {
        int eventBytes = Math.max(MIN_MESSAGE_BYTES, event.length);
        long number = SerialNumbers.createNumber(store, context.time().getWallMillis());
        byte[] key = device.write(new ByteWriter())
                .writeLong(number)
                .writeVarint(eventBytes)
                .writeString(source)
                .toByteArray();
        // After a restore, a returned message can have a higher number than later ones.
        acknowledgedKeys.computeIfPresent(device, (_, last) -> Arrays.compareUnsigned(last, key) < 0 ? last : null);
        // Most messages are read within a second, and need not cross to a replica at another site.
        store.runDeferrableWrites(() -> messages.putRow(key, event));
        Integer byteCount = byteCounts.computeIfPresent(device, (_, formerCount) -> formerCount + eventBytes);
        if (byteCount == null || byteCount > MAX_BYTES_PER_DEVICE) {
            excessCount += byteCount == null ? 0 : 1;
            scheduleSweep(device);
        }
        userWaker.accept(device.userId());
    }

    /** Deletes the messages that {@code position} acknowledges, and returns the next ones. */
    Page readPage(DeviceAddress device, Position position) {
        if (getByteCount(device) == 0) {
            return new Page(List.of(), Position.START);
        }
        List<Entry> delivered = new ArrayList<>(streamEntries(device)
                .takeWhile(entry -> entry.number <= position.lastNumber)
                .toList());
        if (!computePosition(delivered).equals(position)) {
            delivered.clear();
        } else if (context.commitGate().isStorageAvailable()) {
            for (Entry entry : delivered) {
                deleteEntry(device, entry);
                acknowledgedKeys.put(device, entry.key);
            }
            delivered.clear();
        }
        List<byte[]> events = new ArrayList<>();
        Iterator<Entry> entries = streamEntries(device).skip(delivered.size()).iterator();
        for (int pageBytes = 0;
                pageBytes < MAX_PAGE_BYTES && entries.hasNext();
                pageBytes += delivered.getLast().byteCount) {
            delivered.add(entries.next());
            events.add(requireNonNull(messages.findRow(delivered.getLast().key)));
        }
        return new Page(events, computePosition(delivered));
    }

    /** Hides the messages of {@code device} at once, also from a later login with its ID. */
    void deleteMessages(DeviceAddress device) {
        List<Entry> entries =
                streamStoredEntries(device).limit(MAX_IMMEDIATE_DELETIONS + 1L).toList();
        if (entries.size() <= MAX_IMMEDIATE_DELETIONS) {
            entries.forEach(entry -> deleteEntry(device, entry));
            return;
        }
        byte[] key = startCutoffKey(device)
                .writeLong(SerialNumbers.createNumber(store, context.time().getWallMillis()))
                .toByteArray();
        messages.putRow(key, new byte[1]);
        loadCutoff(key);
    }

    /** Returns an empty string for the key of a cutoff. */
    private static String readSource(byte[] key) {
        return DeviceAddress.read(new ByteReader(key)).equals(CUTOFF_ADDRESS) ? "" : Entry.parseKey(key).source;
    }

    private void loadCutoff(byte[] key) {
        ByteReader reader = new ByteReader(key);
        var _ = DeviceAddress.read(reader);
        DeviceAddress device = DeviceAddress.read(reader);
        cutoffNumbers.merge(device, reader.readLong(), Math::max);
        byteCounts.remove(device);
        scheduleSweep(device);
    }

    private void scheduleSweep(DeviceAddress device) {
        if (unsweptDevices.add(device) && unsweptDevices.size() == 1) {
            context.eventLoop().execute(this::sweepSlice);
        }
    }

    /** Reads at most one inbox. */
    private void sweepSlice() {
        boolean isStorageAvailable = context.commitGate().isStorageAvailable();
        if (isStorageAvailable) {
            DeviceAddress device = unsweptDevices.getFirst();
            if (!obsoleteEntries.hasNext()) {
                obsoleteEntries = selectObsoleteEntries(device);
            }
            boolean isSwept = !obsoleteEntries.hasNext();
            for (int count = DELETIONS_PER_SLICE + excessCount; count > 0 && obsoleteEntries.hasNext(); count--) {
                Entry entry = obsoleteEntries.next();
                if (messages.findRow(entry.key) != null) {
                    deleteEntry(device, entry);
                }
            }
            excessCount = 0;
            if (isSwept) {
                unsweptDevices.removeFirst();
            } else if (!obsoleteEntries.hasNext()) {
                unsweptDevices.addLast(device);
            }
        }
        if (!unsweptDevices.isEmpty()) {
            var _ = context.eventLoop()
                    .schedule(this::sweepSlice, isStorageAvailable ? 1 : FULL_DISK_RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Removes the cutoff of {@code device} once no message is below it. */
    private Iterator<Entry> selectObsoleteEntries(DeviceAddress device) {
        Long cutoffNumber = cutoffNumbers.get(device);
        if (cutoffNumber != null) {
            Iterator<Entry> entries = streamStoredEntries(device)
                    .takeWhile(entry -> entry.number < cutoffNumber)
                    .iterator();
            if (entries.hasNext()) {
                return entries;
            }
            cutoffNumbers.remove(device);
            messages.streamKeys(startCutoffKey(device).toByteArray()).forEach(messages::deleteRow);
        }
        return getByteCount(device) > MAX_BYTES_PER_DEVICE
                ? selectEvictedEntries(device).iterator()
                : Collections.emptyIterator();
    }

    /** Returns the oldest eighth of the messages of the source that has the most bytes, so that a flood displaces only itself. */
    private List<Entry> selectEvictedEntries(DeviceAddress device) {
        List<Entry> entries = Collections.max(
                streamEntries(device)
                        .collect(Collectors.groupingBy(Entry::source))
                        .values(),
                Comparator.comparingInt(
                        group -> group.stream().mapToInt(Entry::byteCount).sum()));
        int evictedCount = Math.ceilDiv(entries.size(), 8);
        LoggerFactory.getLogger(DeviceInboxes.class)
                .warn(
                        "deleting {} to-device messages from {}, because a device of {} has over {} unread bytes",
                        evictedCount,
                        entries.getFirst().source,
                        device.userId(),
                        MAX_BYTES_PER_DEVICE);
        return entries.subList(0, evictedCount);
    }

    private void deleteEntry(DeviceAddress device, Entry entry) {
        store.runDeferrableWrites(() -> messages.deleteRow(entry.key));
        if (!isCutOff(device, entry)) {
            byteCounts.computeIfPresent(device, (_, byteCount) -> byteCount - entry.byteCount);
        }
    }

    private int getByteCount(DeviceAddress device) {
        return byteCounts.computeIfAbsent(
                device, _ -> streamEntries(device).mapToInt(Entry::byteCount).sum());
    }

    private boolean isCutOff(DeviceAddress device, Entry entry) {
        return entry.number < cutoffNumbers.getOrDefault(device, 0L);
    }

    private static ByteWriter startCutoffKey(DeviceAddress device) {
        return device.write(CUTOFF_ADDRESS.write(new ByteWriter()));
    }

    private Stream<Entry> streamEntries(DeviceAddress device) {
        return messages.streamKeys(device.write(new ByteWriter()).toByteArray(), acknowledgedKeys.get(device))
                .map(Entry::parseKey)
                .dropWhile(entry -> isCutOff(device, entry));
    }

    private Stream<Entry> streamStoredEntries(DeviceAddress device) {
        return messages.streamKeys(device.write(new ByteWriter()).toByteArray()).map(Entry::parseKey);
    }

    private static Position computePosition(List<Entry> entries) {
        ByteWriter numbers = new ByteWriter();
        entries.forEach(entry -> numbers.writeLong(entry.number));
        return entries.isEmpty()
                ? Position.START
                : new Position(entries.getLast().number, ByteReader.getLong(Sha256.hash(numbers.toByteArray()), 0));
    }
}
