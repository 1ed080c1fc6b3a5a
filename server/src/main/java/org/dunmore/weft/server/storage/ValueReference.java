package org.dunmore.weft.server.storage;

import java.util.List;
import java.util.zip.CRC32C;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The location and the CRC-32C of a value in the {@link ValueLog}. */
record ValueReference(int fileNumber, int offset, int length, int checksum) {
    /** The tables that may hold references. Their ordinary values start with a positive length or count. */
    static final List<Table> TABLES = List.of(Table.SEGMENTS, Table.TEXT_BLOCKS, Table.PACKS);

    private static final int MARKER = 0;
    private static final int ENCODED_BYTES = 1 + 4 * Integer.BYTES;

    static ValueReference fromValue(int fileNumber, int offset, byte[] value) {
        return new ValueReference(fileNumber, offset, value.length, computeChecksum(value));
    }

    /** Returns null if {@code stored}, which RocksDB has for {@code key}, is absent or is the value itself. */
    static @Nullable ValueReference decode(byte[] key, byte @Nullable [] stored) {
        if (stored == null || stored.length != ENCODED_BYTES || stored[0] != MARKER || !isPermittedFor(key)) {
            return null;
        }
        ByteReader reader = new ByteReader(stored, 1, stored.length);
        return new ValueReference(reader.readInt(), reader.readInt(), reader.readInt(), reader.readInt());
    }

    static boolean isPermittedFor(byte[] key) {
        for (Table table : TABLES) {
            if (table.containsKey(key)) {
                return true;
            }
        }
        return false;
    }

    static int computeChecksum(byte[] value) {
        CRC32C checksum = new CRC32C();
        checksum.update(value, 0, value.length);
        return (int) checksum.getValue();
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter(ENCODED_BYTES).writeByte(MARKER);
        return writer.writeInt(fileNumber)
                .writeInt(offset)
                .writeInt(length)
                .writeInt(checksum)
                .getBuffer();
    }
}
