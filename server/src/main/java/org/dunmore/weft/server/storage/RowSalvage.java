package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Copies the newest intact version of each row from the files of a damaged database, or from their mirror, without
 * opening it. It needs no manifest, and changes no file.
 */
final class RowSalvage {
    /** Under this prefix, which no {@link Table} has, the target keeps the sequence number of each key. */
    private static final int SEQUENCE_PREFIX = 0xFE;

    private static final int BLOB_FILE_HEADER_BYTES = 30;
    private static final int BLOB_HEADER_BYTES = 32;
    private static final int BLOB_CHECKED_HEADER_BYTES = 24;

    /** Any version of these rows is safe, because events are checked against their IDs. */
    private static final List<Table> EVENT_TABLES = List.of(Table.SEGMENTS, Table.LONG_TEXTS, Table.TEXT_BLOCKS);

    private final Mirror files;
    private final OverlayStore target;

    private RowSalvage(Mirror files, OverlayStore target) {
        this.files = files;
        this.target = target;
    }

    /** Creates a database in {@code targetDirectory}. */
    static void copyRows(Path directory, Path targetDirectory) throws IOException {
        try (Database target = Database.openForBuilding(targetDirectory)) {
            RowSalvage salvage = new RowSalvage(new Mirror(directory, _ -> {}), new OverlayStore(target));
            Set<String> names = new TreeSet<>(DataFile.NAME_ORDER);
            names.addAll(DataFile.listAllNames(directory));
            names.addAll(salvage.files.listUsableNames());
            for (String name : names) {
                salvage.copyFile(name);
            }
            salvage.target.commitWrites();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private void copyFile(String name) {
        switch (requireNonNull(DataFile.findKind(name))) {
            case TABLE -> TableFileReader.readRows(readRange(name, 0, Integer.MAX_VALUE), this::copyIfNewest);
            case LOG -> LogFileReader.readRows(readRange(name, 0, Integer.MAX_VALUE), this::copyIfNewest);
            case BLOB -> copyEventBlobs(name);
            case VALUES, MANIFEST -> {}
        }
    }

    /** A row whose newest value is unreadable is absent, so that no older one takes its place. */
    private void copyIfNewest(RowVersion row) {
        byte[] sequenceKey = new ByteWriter()
                .writeByte(SEQUENCE_PREFIX)
                .writeBytes(row.key())
                .toByteArray();
        byte[] known = target.get(sequenceKey);
        if (row.key().length == 0
                || Table.VALUE_FILES.containsKey(row.key())
                || (known != null && ByteReader.getLong(known, 0) > row.sequenceNumber())) {
            return;
        }
        target.put(sequenceKey, new ByteWriter().writeLong(row.sequenceNumber()).toByteArray());
        byte[] value = readValue(row);
        if (value == null) {
            target.delete(row.key());
        } else {
            target.put(row.key(), value);
        }
        target.commitWritesIfLarge();
    }

    private byte @Nullable [] readValue(RowVersion row) {
        if (row.type() == RowVersion.BLOB_INDEX) {
            ByteReader index = new ByteReader(row.value(), 1, row.value().length);
            String name = String.format(Locale.ROOT, "%06d.blob", index.readVarlong());
            RowVersion blob = readBlob(name, index.readVarlong() - row.key().length - BLOB_HEADER_BYTES);
            return blob != null && blob.type() == RowVersion.VALUE && Arrays.equals(blob.key(), row.key())
                    ? blob.value()
                    : null;
        }
        ValueReference reference = ValueReference.decode(row.key(), row.value());
        if (reference == null) {
            return row.type() == RowVersion.VALUE ? row.value() : null;
        }
        byte[] value = readRange(ValueLog.getFileName(reference.fileNumber()), reference.offset(), reference.length());
        return value.length == reference.length() && ValueReference.computeChecksum(value) == reference.checksum()
                ? value
                : null;
    }

    /** A blob file repeats the keys, so its events survive the table that refers to them. */
    private void copyEventBlobs(String name) {
        long offset = BLOB_FILE_HEADER_BYTES;
        for (RowVersion blob = readBlob(name, offset); blob != null; blob = readBlob(name, offset)) {
            byte[] key = blob.key();
            if (blob.type() == RowVersion.VALUE && EVENT_TABLES.stream().anyMatch(table -> table.containsKey(key))) {
                copyIfNewest(blob);
            }
            offset += BLOB_HEADER_BYTES + key.length + blob.value().length;
        }
    }

    /** Returns a version that is older than any in a table: a deletion if its content is damaged, or null if its header is. */
    private @Nullable RowVersion readBlob(String name, long offset) {
        ByteBuffer header =
                ByteBuffer.wrap(readRange(name, offset, BLOB_HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        if (header.limit() < BLOB_HEADER_BYTES
                || header.getInt(BLOB_CHECKED_HEADER_BYTES)
                        != LogFileCheck.computeChecksum(header.array(), 0, BLOB_CHECKED_HEADER_BYTES)) {
            return null;
        }
        int keyLength = header.getInt(0);
        int length = keyLength + header.getInt(Long.BYTES);
        byte[] content = Arrays.copyOf(readRange(name, offset + BLOB_HEADER_BYTES, length), length);
        boolean isIntact =
                header.getInt(BLOB_HEADER_BYTES - Integer.BYTES) == LogFileCheck.computeChecksum(content, 0, length);
        return new RowVersion(
                Arrays.copyOf(content, keyLength),
                -1,
                isIntact ? RowVersion.VALUE : RowVersion.DELETION,
                Arrays.copyOfRange(content, keyLength, length));
    }

    private byte[] readRange(String name, long offset, int maxLength) {
        try {
            return files.readRange(name, offset, maxLength);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
