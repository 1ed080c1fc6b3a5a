package org.dunmore.weft.server.storage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;

/** Reads the list of tables from a MANIFEST file. RocksDB returns that list only if it can open the tables. */
final class ManifestReader {
    // The tags of RocksDB's VersionEdit.
    private static final int COMPARATOR = 1;
    private static final int LOG_NUMBER = 2;
    private static final int NEXT_FILE_NUMBER = 3;
    private static final int LAST_SEQUENCE = 4;
    private static final int DELETED_FILE = 6;
    private static final int PREVIOUS_LOG_NUMBER = 9;
    private static final int MIN_LOG_NUMBER = 10;
    private static final int NEW_FILE = 103;
    private static final int MAX_COLUMN_FAMILY = 203;
    private static final int BLOB_FILE_ADDITION = 400;
    private static final int BLOB_FILE_GARBAGE = 401;
    private static final int IGNORABLE_TAG_MASK = 1 << 13;

    private static final int TABLE_END_TAG = 1;
    private static final int BLOB_END_TAG = 0;

    private final Map<String, WriteRange> rangesByName = new HashMap<>();
    private long flushedSequenceNumber;

    private ManifestReader() {}

    /** A damaged manifest lists no table, and has no flushed write. */
    static ManifestReader parseFile(byte[] file) {
        ManifestReader manifest = new ManifestReader();
        try {
            if (!LogFileCheck.isDamaged(file)) {
                LogFileReader.readRecords(file, edit -> manifest.applyEdit(new ByteReader(edit)));
            }
            return manifest;
        } catch (MalformedDataException _) {
            return new ManifestReader();
        }
    }

    /** Returns the writes that each live table can hold, by file name. */
    Map<String, WriteRange> getTableRanges() {
        return rangesByName;
    }

    /** Returns the sequence number after which only the write-ahead log has the writes. */
    long getFlushedSequenceNumber() {
        return flushedSequenceNumber;
    }

    private void applyEdit(ByteReader edit) {
        while (edit.getRemaining() > 0) {
            int tag = edit.readVarint();
            switch (tag) {
                case LOG_NUMBER, NEXT_FILE_NUMBER, PREVIOUS_LOG_NUMBER, MIN_LOG_NUMBER, MAX_COLUMN_FAMILY ->
                    skipNumbers(edit, 1);
                case LAST_SEQUENCE -> flushedSequenceNumber = Math.max(flushedSequenceNumber, edit.readVarlong());
                case DELETED_FILE -> rangesByName.remove(readTableName(edit));
                case NEW_FILE -> addTable(edit);
                case BLOB_FILE_ADDITION, BLOB_FILE_GARBAGE -> {
                    skipNumbers(edit, 3);
                    if (tag == BLOB_FILE_ADDITION) {
                        readField(edit);
                        readField(edit);
                    }
                    skipOptionalFields(edit, BLOB_END_TAG);
                }
                default -> {
                    if (tag != COMPARATOR && (tag & IGNORABLE_TAG_MASK) == 0) {
                        throw new MalformedDataException("manifest tag is " + tag);
                    }
                    readField(edit);
                }
            }
        }
    }

    /** The fields are the level, the number, the size, the range of keys and the range of sequence numbers. */
    private void addTable(ByteReader edit) {
        String name = readTableName(edit);
        skipNumbers(edit, 1);
        byte[] minKey = readKey(edit);
        byte[] maxKey = readKey(edit);
        skipNumbers(edit, 1);
        rangesByName.put(name, new WriteRange(minKey, WriteRange.getSuccessor(maxKey), edit.readVarlong()));
        skipOptionalFields(edit, TABLE_END_TAG);
    }

    private static String readTableName(ByteReader edit) {
        skipNumbers(edit, 1);
        return String.format(Locale.ROOT, "%06d.sst", edit.readVarlong());
    }

    private static byte[] readKey(ByteReader edit) {
        byte[] taggedKey = readField(edit);
        return Arrays.copyOf(taggedKey, taggedKey.length - Long.BYTES);
    }

    private static byte[] readField(ByteReader edit) {
        return edit.readBytes(edit.readVarint());
    }

    private static void skipNumbers(ByteReader edit, int count) {
        for (int index = 0; index < count; index++) {
            edit.readVarlong();
        }
    }

    private static void skipOptionalFields(ByteReader edit, int endTag) {
        while (edit.readVarint() != endTag) {
            readField(edit);
        }
    }
}
