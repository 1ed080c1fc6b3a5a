package org.dunmore.weft.server.client.userdata;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.dunmore.weft.server.ServerContext;

/** Converts the receipts that other servers deliver to positions in this server's log, once it holds their events. */
final class ReceiptImporter {
    private static final long RECHECK_DELAY_MILLIS = 1000;

    /** A conversion can read a whole side of a split. A pause of this multiple of its duration follows it. */
    private static final int PAUSE_FACTOR = 20;

    private final ServerContext context;
    private final Receipts receipts;
    private final ReadGaps gaps;

    /** The subjects to convert, by room number. Rooms take turns. */
    private final SequencedMap<Integer, SequencedSet<String>> queuedSubjects = new LinkedHashMap<>();

    /** The subjects that wait for further events, by room number. */
    private final Map<Integer, Set<String>> waitingSubjects = new HashMap<>();

    private boolean isScheduled;

    ReceiptImporter(ServerContext context, Receipts receipts, ReadGaps gaps) {
        this.context = context;
        this.receipts = receipts;
        this.gaps = gaps;
    }

    void startImports() {
        context.gateway().getReceipts().setListener((room, subject) -> {
            // A seen record is read in its signed form.
            if (!ReadReceipt.isSeenSubject(subject)) {
                context.store().put(createKey(Table.UNAPPLIED_RECEIPTS, room, subject), new byte[0]);
                queueSubject(room.getNumber(), subject, 0);
            }
        });
        context.feed().addBatchListener(room -> {
            Set<String> subjects = waitingSubjects.remove(room.getNumber());
            if (subjects != null) {
                subjects.forEach(subject -> queueSubject(room.getNumber(), subject, RECHECK_DELAY_MILLIS));
            }
        });
        context.rooms().addDeletionListener(room -> waitingSubjects.remove(room.getNumber()));
        for (byte[] key : context.store().listKeys(Table.UNAPPLIED_RECEIPTS.createKey())) {
            queueSubject(Table.getKeyPart(key, 0), readSubject(key), RECHECK_DELAY_MILLIS);
        }
    }

    /** Returns the counts that the other servers of a large room have reported, by server name. */
    Map<String, List<ReadPrefix>> loadCounts(Room room) {
        Map<String, List<ReadPrefix>> prefixesByServer = new HashMap<>();
        context.store().scanPrefix(Table.READER_COUNTS.createKey(room.getNumber()), (key, value) -> {
            prefixesByServer.put(
                    readSubject(key),
                    new ByteReader(value)
                            .readList(
                                    ReadReceipt.MAX_RANGES,
                                    "range count",
                                    in -> new ReadPrefix(in.readVarint(), in.readBoolean(), in.readVarint())));
            return true;
        });
        return prefixesByServer;
    }

    private void queueSubject(int roomNumber, String subject, long delayMillis) {
        queuedSubjects.computeIfAbsent(roomNumber, _ -> new LinkedHashSet<>()).add(subject);
        scheduleImport(TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }

    private void scheduleImport(long delayNanos) {
        if (!isScheduled) {
            isScheduled = true;
            var _ = context.eventLoop().schedule(this::importNextReceipt, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void importNextReceipt() {
        isScheduled = false;
        if (!context.commitGate().isStorageAvailable()) {
            scheduleImport(TimeUnit.MILLISECONDS.toNanos(RECHECK_DELAY_MILLIS));
            return;
        }
        Map.Entry<Integer, SequencedSet<String>> entry = queuedSubjects.pollFirstEntry();
        if (entry == null) {
            return;
        }
        long startNanos = System.nanoTime();
        Room room = context.rooms().findRoom(entry.getKey());
        if (room != null) {
            importReceipt(room, entry.getValue().removeFirst());
            if (!entry.getValue().isEmpty()) {
                queuedSubjects.putLast(entry.getKey(), entry.getValue());
            }
        }
        scheduleImport(PAUSE_FACTOR * (System.nanoTime() - startNanos));
    }

    private void importReceipt(Room room, String subject) {
        ReadReceipt receipt = context.gateway().getReceipts().findReceipt(room, subject);
        if (receipt != null) {
            if (receipt.ranges().stream()
                    .flatMap(range -> range.heads().stream())
                    .anyMatch(head -> room.findPosition(head) < 0)) {
                waitingSubjects
                        .computeIfAbsent(room.getNumber(), _ -> new HashSet<>())
                        .add(subject);
                return;
            }
            storePrefixes(room, receipt);
        }
        context.store().delete(createKey(Table.UNAPPLIED_RECEIPTS, room, subject));
    }

    private void storePrefixes(Room room, ReadReceipt receipt) {
        if (receipt.namesUser()) {
            storeGaps(room, receipt);
            long timestamp = Math.min(receipt.version(), context.time().getWallMillis());
            receipt.ranges().stream()
                    .limit(1)
                    .forEach(range -> receipts.storePublicRange(room, receipt.subject(), range, timestamp));
        } else {
            List<ReadPrefix> prefixes = receipt.ranges().stream()
                    .map(range -> ReadPrefix.fromRange(room, range))
                    .toList();
            ByteWriter value = new ByteWriter()
                    .writeList(
                            prefixes,
                            (prefix, out) -> out.writeVarint(prefix.readerCount())
                                    .writeBoolean(prefix.coversThreads())
                                    .writeVarint(prefix.position()));
            context.store().put(createKey(Table.READER_COUNTS, room, receipt.subject()), value.toByteArray());
        }
    }

    /** Call it before the receipt's prefix is stored. docs/spec/receipts.md defines the order of the ranges. */
    private void storeGaps(Room room, ReadReceipt receipt) {
        List<ReadRange> ranges = receipt.ranges();
        if (ranges.size() > 3) {
            // If the receipts with the earlier gaps were missed, nothing up to their end is known to be read.
            gaps.addGap(room, receipt.subject(), receipts.findPublicPosition(room, receipt.subject()), ranges.get(3));
        }
        if (ranges.size() > 2) {
            gaps.addGap(
                    room,
                    receipt.subject(),
                    ReadPrefix.fromRange(room, ranges.get(2)).position(),
                    ranges.get(1));
        }
    }

    static byte[] createKey(Table table, Room room, String subject) {
        return table.startKey().writeInt(room.getNumber()).writeString(subject).toByteArray();
    }

    static String readSubject(byte[] key) {
        return new ByteReader(key, 1 + Integer.BYTES, key.length).readTrustedString();
    }
}
