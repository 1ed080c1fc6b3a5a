package org.dunmore.weft.server.storage;

/** One write as RocksDB stores it. Of the writes to one key, that with the highest {@code sequenceNumber} is current. */
record RowVersion(byte[] key, long sequenceNumber, int type, byte[] value) {
    static final int DELETION = 0;
    static final int VALUE = 1;

    /** The value is the location of the real one in a blob file. */
    static final int BLOB_INDEX = 0x11;
}
