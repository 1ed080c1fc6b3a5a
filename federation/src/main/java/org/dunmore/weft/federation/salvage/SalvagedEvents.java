package org.dunmore.weft.federation.salvage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.ArchiveClock;
import org.dunmore.weft.core.graph.LogSalvage;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.media.CitationSalvage;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.recovery.TransactionBackup;
import org.jspecify.annotations.Nullable;

/**
 * The events that were read from a damaged or replaced store and that the rooms of this one do not hold yet. Each row is a
 * chunk that fits into one pack. {@link SalvageImporter} leaves only abandoned events.
 */
public final class SalvagedEvents {
    private static final Compression COMPRESSION = new Compression(1, 4096);

    /** Events that were appended one at a time share a chunk up to this count, at which no limit of a pack is exceeded. */
    private static final int MAX_MERGED_EVENTS = Pack.MAX_FORK_TIPS;

    private SalvagedEvents() {}

    /**
     * Stores the readable events of {@code source} that {@code target} lacks, and returns their number. Reports each room with
     * unreadable events.
     *
     * @param roomVisitor converts further rows that name positions in a room's log
     */
    public static long salvageEvents(
            KeyValueStore source,
            KeyValueStore target,
            ServerIdentity identity,
            long wallMillis,
            BiConsumer<RoomId, LogSalvage> roomVisitor) {
        RoomRegistry holders = new RoomRegistry(target, identity, () -> wallMillis);
        List<ServerCertificate> certificates = new ArrayList<>(List.of(identity.certificate()));
        source.scanPrefix(
                Table.DESCRIPTORS.createKey(),
                (_, value) -> certificates.add(ServerCertificate.readTrusted(new ByteReader(value))));
        CitationSalvage citations = new CitationSalvage(source);
        source.copyPrefix(Table.SALVAGED_EXPIRIES.createKey(), target);
        long[] eventCount = {0};
        LogSalvage.forEachRoom(source, certificates, log -> {
            RoomId roomId = log.findRoomId();
            RoomId storedId = roomId != null ? roomId : log.createSubstituteRoomId();
            Room holder = holders.findRoom(storedId);
            if (holder != null && log.salvageStubs(holder)) {
                // The chunks of the server log end at cut points. The next start derives this table from them again.
                target.listKeys(Table.ROOM_ARCHIVE.createKey()).forEach(target::delete);
            }
            eventCount[0] += salvageRoom(log, storedId, holder, chunk -> {
                appendChunk(target, storedId, chunk);
                target.commitWritesIfLarge();
            });
            log.salvageRetention(storedId, target);
            citations.salvageCitations(log, holder, target);
            roomVisitor.accept(storedId, log);
            if (roomId == null || log.getUnreadableCount() > 0) {
                new DamageReport(
                                wallMillis,
                                DamageReport.Outcome.DAMAGED,
                                roomId == null ? "a room" : roomId.toString(),
                                "had "
                                        + (roomId == null
                                                ? "an unreadable ID"
                                                : "unreadable events (" + log.getUnreadableCount() + ")")
                                        + "; the server fetches what other members hold")
                        .writeTo(target);
            }
        });
        new ArchiveClock(target).mergeClock(new ArchiveClock(source));
        for (RoomId roomId : listRoomIds(source)) {
            for (byte[] key = findNextKey(source, roomId, null); key != null; key = findNextKey(source, roomId, key)) {
                appendChunk(target, roomId, readChunk(source, key));
                target.commitWritesIfLarge();
            }
        }

        TransactionBackup.salvageTags(source, target);
        return eventCount[0];
    }

    /** Data format 7 kept intact erasure events under a substitute room ID. Moves them to their rooms. */
    static void returnMisplacedEvents(KeyValueStore store) {
        for (RoomId storedId : listRoomIds(store)) {
            for (byte[] key = findNextKey(store, storedId, null);
                    key != null;
                    key = findNextKey(store, storedId, key)) {
                List<SalvagedEvent> events = readChunk(store, key);
                EventId reference = events.getFirst().event().roomReference();
                if (reference.equals(EventId.ZERO) || reference.equals(storedId.createEventId())) {
                    break;
                }
                List<SalvagedEvent> intactEvents =
                        events.stream().filter(event -> !event.lacksSender()).toList();
                if (!intactEvents.isEmpty()) {
                    appendChunk(store, new RoomId(reference), intactEvents);
                    writeChunk(
                            store,
                            key,
                            events.stream().filter(SalvagedEvent::lacksSender).toList());
                }
            }
        }
    }

    static List<RoomId> listRoomIds(KeyValueStore store) {
        List<RoomId> roomIds = new ArrayList<>();
        byte[] endKey = {(byte) (Table.SALVAGED_EVENTS.createKey()[0] + 1)};
        List<byte[]> keys = store.listKeys(Table.SALVAGED_EVENTS.createKey(), endKey, 1);
        while (!keys.isEmpty()) {
            roomIds.add(RoomId.read(new ByteReader(keys.getFirst(), 1, keys.getFirst().length)));
            keys = store.listKeys(createKey(roomIds.getLast(), Integer.MAX_VALUE), endKey, 1);
        }
        return roomIds;
    }

    /** Returns the key of the room's chunk after {@code previousKey}, or of its first. */
    public static byte @Nullable [] findNextKey(KeyValueStore store, RoomId roomId, byte @Nullable [] previousKey) {
        List<byte[]> keys = store.listKeys(
                createKey(roomId, previousKey == null ? 0 : readIndex(previousKey) + 1),
                createKey(roomId, Integer.MAX_VALUE),
                1);
        return keys.isEmpty() ? null : keys.getFirst();
    }

    public static List<SalvagedEvent> readChunk(KeyValueStore store, byte[] key) {
        return Compression.openBlock(new ByteReader(requireNonNull(store.get(key))), Integer.MAX_VALUE)
                .readList(Integer.MAX_VALUE, "event count", SalvagedEvent::read);
    }

    static void deleteEvents(KeyValueStore store, RoomId roomId) {
        store.listKeys(createKey(roomId, 0), createKey(roomId, Integer.MAX_VALUE), Integer.MAX_VALUE)
                .forEach(store::delete);
    }

    /** Deletes the row if {@code events} is empty. */
    static void writeChunk(KeyValueStore store, byte[] key, List<SalvagedEvent> events) {
        if (events.isEmpty()) {
            store.delete(key);
            return;
        }
        ByteWriter encoded = new ByteWriter().writeList(events, SalvagedEvent::write);
        ByteWriter value = new ByteWriter();
        COMPRESSION.writeBlock(encoded.getBuffer(), 0, encoded.size(), value);
        store.put(key, value.toByteArray());
    }

    private static long salvageRoom(
            LogSalvage log, RoomId roomId, @Nullable Room holder, Consumer<List<SalvagedEvent>> chunkSink) {
        long[] eventCount = {0};
        List<SalvagedEvent> merged = new ArrayList<>();
        log.readEvents(roomId, holder, group -> {
            eventCount[0] += group.size();
            if (!merged.isEmpty() && (group.size() > 1 || merged.size() == MAX_MERGED_EVENTS)) {
                chunkSink.accept(merged);
                merged.clear();
            }
            if (group.size() > 1) {
                chunkSink.accept(group);
            } else {
                merged.addAll(group);
            }
        });
        if (!merged.isEmpty()) {
            chunkSink.accept(merged);
        }
        return eventCount[0];
    }

    public static void appendChunk(KeyValueStore store, RoomId roomId, List<SalvagedEvent> events) {
        Integer lastIndex =
                store.findLast(createKey(roomId, 0), createKey(roomId, Integer.MAX_VALUE), (key, _) -> readIndex(key));
        writeChunk(store, createKey(roomId, lastIndex == null ? 0 : lastIndex + 1), events);
    }

    private static int readIndex(byte[] key) {
        return ByteReader.getInt(key, key.length - Integer.BYTES);
    }

    private static byte[] createKey(RoomId roomId, int index) {
        ByteWriter key = Table.SALVAGED_EVENTS.startKey();
        roomId.write(key);
        return key.writeInt(index).toByteArray();
    }
}
