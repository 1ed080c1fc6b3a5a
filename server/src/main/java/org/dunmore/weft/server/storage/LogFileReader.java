package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;

/** Reads every intact batch of a write-ahead log, also those behind damage, which RocksDB would drop. */
final class LogFileReader {
    private static final int FULL = 1;
    private static final int FIRST = 2;
    private static final int MIDDLE = 3;
    private static final int LAST = 4;
    private static final int BATCH_HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private LogFileReader() {}

    /** Returns that of the last intact write, or 0. */
    static long readLastSequenceNumber(List<Path> logs) throws IOException {
        long[] sequenceNumber = {0};
        for (Path log : logs) {
            readRows(Files.readAllBytes(log), row -> sequenceNumber[0] = row.sequenceNumber());
        }
        return sequenceNumber[0];
    }

    static void readRows(byte[] file, Consumer<RowVersion> visitor) {
        readRecords(file, batch -> parseBatch(batch).forEach(visitor));
    }

    /** Visits the batches of a write-ahead log, or the edits of a manifest. */
    static void readRecords(byte[] file, Consumer<byte[]> visitor) {
        ByteWriter batch = new ByteWriter();
        boolean hasStart = false;
        for (LogFileCheck.Fragment fragment : LogFileCheck.listValidFragments(file)) {
            if (fragment.type() == FULL || fragment.type() == FIRST) {
                batch.clear();
                hasStart = true;
            } else {
                hasStart &= !fragment.followsDamage() && (fragment.type() == MIDDLE || fragment.type() == LAST);
            }
            batch.writeBytes(file, fragment.offset(), fragment.length());
            if (hasStart && (fragment.type() == FULL || fragment.type() == LAST)) {
                visitor.accept(batch.toByteArray());
                hasStart = false;
            }
        }
    }

    private static List<RowVersion> parseBatch(byte[] batch) {
        List<RowVersion> rows = new ArrayList<>();
        try {
            long sequenceNumber =
                    ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN).getLong(0);
            ByteReader reader = new ByteReader(batch, BATCH_HEADER_BYTES, batch.length);
            while (reader.getRemaining() > 0) {
                int type = reader.readVarint(RowVersion.VALUE, "write type");
                byte[] key = reader.readBytes(reader.readVarint());
                rows.add(new RowVersion(
                        key,
                        sequenceNumber++,
                        type,
                        reader.readBytes(type == RowVersion.VALUE ? reader.readVarint() : 0)));
            }
            return rows;
        } catch (MalformedDataException | IndexOutOfBoundsException _) {
            return List.of();
        }
    }
}
