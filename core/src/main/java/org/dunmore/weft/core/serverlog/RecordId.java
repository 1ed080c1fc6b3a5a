package org.dunmore.weft.core.serverlog;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;

/**
 * The name of a row on a replica: a keyed hash of the row's key. IDs give the order of transfer, in which room chunks follow
 * the rows, and the chunks of uploads come last.
 */
public record RecordId(long high, long low) implements Comparable<RecordId> {
    public static final int BYTES = 16;

    /** The least ID. Its record is the {@link LogHeader}. */
    public static final RecordId HEADER = new RecordId(0, 0);

    public static final RecordId FIRST_CHUNK = new RecordId(1L << 56, 0);

    public static final RecordId FIRST_UPLOAD_CHUNK = new RecordId(3L << 55, 0);

    /** Exceeds the ID of every record. */
    public static final RecordId END = new RecordId(2L << 56, 0);

    /** Throws {@link MalformedDataException} for an ID above {@link #END}. */
    public static RecordId read(ByteReader reader) {
        RecordId id = new RecordId(reader.readLong(), reader.readLong());
        if (END.isBefore(id)) {
            throw new MalformedDataException("record ID " + id + " is out of range");
        }
        return id;
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeLong(high).writeLong(low);
    }

    public boolean isChunk() {
        return !isBefore(FIRST_CHUNK);
    }

    public boolean isUploadChunk() {
        return !isBefore(FIRST_UPLOAD_CHUNK);
    }

    public boolean isBefore(RecordId other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(RecordId other) {
        return high != other.high ? Long.compareUnsigned(high, other.high) : Long.compareUnsigned(low, other.low);
    }
}
