package org.dunmore.weft.server.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the records of one of RocksDB's blob files. A record with a wrong checksum has the type of a deletion. */
record BlobReader(RangeSource source) {
    static final int RECORD_HEADER_BYTES = 32;
    private static final int FILE_HEADER_BYTES = 30;
    private static final int CHECKED_HEADER_BYTES = 24;

    interface RangeSource {
        /** Returns fewer than {@code maxLength} bytes only at the end of the file. */
        byte[] readRange(long offset, int maxLength);
    }

    /** Returns the records up to the footer or the first damaged header. */
    Stream<RowVersion> streamRecords() {
        long[] offset = {FILE_HEADER_BYTES};
        return Stream.iterate(readRecord(offset[0]), record -> record != null, record -> {
            offset[0] += RECORD_HEADER_BYTES + record.key().length + record.value().length;
            return readRecord(offset[0]);
        });
    }

    /** Returns null if no intact header starts at {@code offset}. */
    @Nullable
    RowVersion readRecord(long offset) {
        ByteBuffer header =
                ByteBuffer.wrap(source.readRange(offset, RECORD_HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        if (header.limit() < RECORD_HEADER_BYTES
                || header.getInt(CHECKED_HEADER_BYTES)
                        != LogFileCheck.computeChecksum(header.array(), 0, CHECKED_HEADER_BYTES)) {
            return null;
        }
        int keyLength = header.getInt(0);
        int length = keyLength + header.getInt(Long.BYTES);
        byte[] content = Arrays.copyOf(source.readRange(offset + RECORD_HEADER_BYTES, length), length);
        boolean isIntact =
                header.getInt(RECORD_HEADER_BYTES - Integer.BYTES) == LogFileCheck.computeChecksum(content, 0, length);
        return new RowVersion(
                Arrays.copyOf(content, keyLength),
                -1,
                isIntact ? RowVersion.VALUE : RowVersion.DELETION,
                Arrays.copyOfRange(content, keyLength, length));
    }
}
