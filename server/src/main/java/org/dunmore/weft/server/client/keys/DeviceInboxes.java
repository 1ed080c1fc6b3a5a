package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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

/** The to-device messages that local devices have not acknowledged, in order of arrival. They are in the server log. */
final class DeviceInboxes {
    /** About 8,000 room keys. */
    private static final int MAX_BYTES_PER_DEVICE = 16 << 20;

    /** A shorter message counts as this long, which limits the number of rows. */
    private static final int MIN_MESSAGE_BYTES = 1024;

    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final int MAX_CACHED_DEVICES = 16_384;

    private final ServerContext context;
    private final ReplicatedStore store;
    private final Consumer<String> userWaker;

    /** A key has the device, a serial number, the counted size and the source. */
    private final ChunkTable messages;

    private final Map<DeviceAddress, Integer> byteCounts = new LruMap<>(MAX_CACHED_DEVICES);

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
        messages = new ChunkTable(store, Table.DEVICE_INBOXES, Table.DEVICE_INBOX_OVERFLOW);
        messages.addReturnListener(key -> {
            DeviceAddress device = DeviceAddress.read(new ByteReader(key));
            byteCounts.remove(device);
            userWaker.accept(device.userId());
        });
    }

    /** {@code source} is the local user or the other server against whom {@code event} counts in a full inbox. */
    void addMessage(DeviceAddress device, String source, byte[] event) {
        int eventBytes = Math.max(MIN_MESSAGE_BYTES, event.length);
        int byteCount = getByteCount(device) + eventBytes;
        long number = SerialNumbers.createNumber(store, context.time().getWallMillis());
        byte[] key = device.write(new ByteWriter())
                .writeLong(number)
                .writeVarint(eventBytes)
                .writeString(source)
                .toByteArray();
        // Most messages are read within a second, and need not cross to a replica at another site.
        store.runDeferrableWrites(() -> messages.putRow(key, event));
        byteCounts.put(device, byteCount);
        if (byteCount > MAX_BYTES_PER_DEVICE) {
            evictMessages(device);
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
            delivered.forEach(entry -> deleteEntry(device, entry));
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

    void deleteMessages(DeviceAddress device) {
        streamEntries(device).forEach(entry -> deleteEntry(device, entry));
    }

    /** Deletes the oldest eighth of the messages of the source that has the most bytes, so that a flood displaces only itself. */
    private void evictMessages(DeviceAddress device) {
        List<Entry> entries = Collections.max(
                streamEntries(device)
                        .collect(Collectors.groupingBy(Entry::source))
                        .values(),
                Comparator.comparingInt(
                        group -> group.stream().mapToInt(Entry::byteCount).sum()));
        int evictedCount = Math.ceilDiv(entries.size(), 8);
        entries.subList(0, evictedCount).forEach(entry -> deleteEntry(device, entry));
        LoggerFactory.getLogger(DeviceInboxes.class)
                .warn(
                        "deleted {} to-device messages from {}, because a device of {} has over {} unread bytes",
                        evictedCount,
                        entries.getFirst().source,
                        device.userId(),
                        MAX_BYTES_PER_DEVICE);
    }

    private void deleteEntry(DeviceAddress device, Entry entry) {
        store.runDeferrableWrites(() -> messages.deleteRow(entry.key));
        byteCounts.computeIfPresent(device, (_, byteCount) -> byteCount - entry.byteCount);
    }

    private int getByteCount(DeviceAddress device) {
        return byteCounts.computeIfAbsent(
                device, _ -> streamEntries(device).mapToInt(Entry::byteCount).sum());
    }

    private Stream<Entry> streamEntries(DeviceAddress device) {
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
