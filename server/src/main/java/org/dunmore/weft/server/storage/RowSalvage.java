package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.serverlog.LogRepair;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Copies the newest intact version of each row from the files of a damaged database, or from their mirror, without
 * opening it, and determines which keys the unreadable writes can have had. It changes no file.
 */
final class RowSalvage {
    /** Under this prefix, which no {@link Table} has, the target keeps the {@link Provenance} of each key. */
    private static final int PROVENANCE_PREFIX = 0xFE;

    /** Any version of these rows is safe, because events are checked against their IDs. */
    private static final List<Table> EVENT_TABLES = List.of(Table.SEGMENTS, Table.LONG_TEXTS, Table.TEXT_BLOCKS);

    private final Mirror files;
    private final OverlayStore target;
    private final List<WriteRange> lostRanges = new ArrayList<>();
    private long lastSequenceNumber;

    /** {@code reliable} is false if the value is unreadable, or is from a file that the manifest does not list. */
    private record Provenance(long sequenceNumber, boolean reliable) {
        static Provenance readFrom(KeyValueStore store, byte[] key) {
            byte[] value = store.get(createProvenanceKey(key));
            return value == null
                    ? new Provenance(-1, true)
                    : new Provenance(ByteReader.getLong(value, 0), value[Long.BYTES] != 0);
        }

        void writeTo(KeyValueStore store, byte[] key) {
            store.put(
                    createProvenanceKey(key),
                    new ByteWriter()
                            .writeLong(sequenceNumber)
                            .writeBoolean(reliable)
                            .toByteArray());
        }
    }

    private RowSalvage(Mirror files, OverlayStore target) {
        this.files = files;
        this.target = target;
    }

    /** Creates a database in {@code targetDirectory}, applies {@link LogRepair} to it, and returns ranges that cover all unreadable writes. */
    static List<WriteRange> copyRows(Path directory, Path targetDirectory, ServerIdentity identity) throws IOException {
        try (Database target = Database.openForBuilding(targetDirectory)) {
            SyncRing.restoreLogs(directory);
            RowSalvage salvage = new RowSalvage(new Mirror(directory, _ -> {}), new OverlayStore(target));
            NavigableSet<String> names = new TreeSet<>(DataFile.NAME_ORDER);
            names.addAll(DataFile.listAllNames(directory));
            names.addAll(salvage.files.listUsableNames());
            salvage.copyFiles(names, LogFileCheck.findCurrentName(directory), CommitMarker.readContent(directory));
            salvage.repairReplicatedRows(identity);
            salvage.target.commitWrites();
            return salvage.lostRanges;
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Returns whether the row {@code key} of the {@code salvaged} store, or its absence, may be outdated. */
    static boolean isUncertain(KeyValueStore salvaged, List<WriteRange> lostRanges, byte[] key) {
        Provenance provenance = Provenance.readFrom(salvaged, key);
        return !provenance.reliable
                || lostRanges.stream().anyMatch(range -> range.mayReplaceRow(key, provenance.sequenceNumber));
    }

    private void repairReplicatedRows(ServerIdentity identity) {
        LogRepair repair = new LogRepair(
                target,
                identity.signingKey(),
                key -> isUncertain(target, lostRanges, key),
                new SecureRandom().nextLong());
        repair.repairRows(Stream.of(Table.values())
                .filter(table -> table.getKind() == Table.Kind.REPLICATED)
                .flatMap(this::streamWrittenKeys)
                .toList());
        repair.repairQueues(table -> lostRanges.stream().anyMatch(range -> range.overlapsTable(table))
                || streamWrittenKeys(table).anyMatch(key -> isUncertain(target, lostRanges, key)));
    }

    /** Returns the keys of {@code table} that have a readable write, which may be a deletion. */
    private Stream<byte[]> streamWrittenKeys(Table table) {
        return target.listKeys(createProvenanceKey(table.createKey())).stream()
                .map(key -> Arrays.copyOfRange(key, 1, key.length));
    }

    private static byte[] createProvenanceKey(byte[] key) {
        return new ByteWriter().writeByte(PROVENANCE_PREFIX).writeBytes(key).toByteArray();
    }

    private void copyFiles(
            NavigableSet<String> names, @Nullable String currentName, CommitMarker.@Nullable Content confirmed) {
        ManifestReader manifest =
                ManifestReader.parseFile(Stream.concat(Stream.ofNullable(currentName), names.descendingSet().stream())
                        .filter(DataFile.MANIFEST::matchesName)
                        .findFirst()
                        .map(this::readFile)
                        .orElse(new byte[0]));
        manifest.getTableRanges()
                .forEach((name, range) -> lostRanges.addAll(
                        TableFileReader.readRows(readFile(name), range, row -> copyIfNewest(row, true))));
        lastSequenceNumber = manifest.getFlushedSequenceNumber();
        names.stream()
                .filter(DataFile.LOG::matchesName)
                .forEach(name -> LogFileReader.readRows(readFile(name), this::copyLoggedRow));
        // As at a start, a copy of the log substitutes for a lost commit marker.
        if (confirmed == null
                ? files.listUsableNames().stream().noneMatch(DataFile.LOG::matchesName)
                : confirmed.sequenceNumber() > lastSequenceNumber) {
            lostRanges.add(WriteRange.coverAllKeys(Long.MAX_VALUE));
        }
        names.stream()
                .filter(name -> !manifest.getTableRanges().containsKey(name))
                .forEach(this::copyUnlistedFile);
    }

    /** Sequence numbers are consecutive, so a gap shows lost writes, whether a log or an unlisted table held them. */
    private void copyLoggedRow(RowVersion row) {
        if (row.sequenceNumber() > lastSequenceNumber + 1) {
            lostRanges.add(WriteRange.coverAllKeys(row.sequenceNumber() - 1));
        }
        if (row.sequenceNumber() > lastSequenceNumber) {
            lastSequenceNumber = row.sequenceNumber();
            copyIfNewest(row, true);
        }
    }

    private void copyUnlistedFile(String name) {
        switch (requireNonNull(DataFile.findKind(name))) {
            case TABLE ->
                TableFileReader.readRows(
                        readFile(name), WriteRange.coverAllKeys(Long.MAX_VALUE), this::copyIfUncertain);
            case LOG -> LogFileReader.readRows(readFile(name), this::copyIfUncertain);
            case BLOB -> copyEventBlobs(name);
            case VALUES, MANIFEST -> {}
        }
    }

    /** An obsolete file can hold a row whose deletion a compaction has dropped, so it only substitutes for lost writes. */
    private void copyIfUncertain(RowVersion row) {
        if (isUncertain(target, lostRanges, row.key())) {
            copyIfNewest(row, false);
        }
    }

    /** A row whose newest value is unreadable is absent, so that no older one replaces it. */
    private void copyIfNewest(RowVersion row, boolean isLive) {
        if (row.key().length == 0
                || Table.VALUE_FILES.containsKey(row.key())
                || Provenance.readFrom(target, row.key()).sequenceNumber > row.sequenceNumber()) {
            return;
        }
        byte[] value = readValue(row);
        new Provenance(row.sequenceNumber(), isLive && (value != null || row.type() == RowVersion.DELETION))
                .writeTo(target, row.key());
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
            RowVersion blob = openBlobFile(name)
                    .readRecord(index.readVarlong() - row.key().length - BlobReader.RECORD_HEADER_BYTES);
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
        openBlobFile(name)
                .streamRecords()
                .filter(blob -> blob.type() == RowVersion.VALUE
                        && EVENT_TABLES.stream().anyMatch(table -> table.containsKey(blob.key())))
                .forEach(this::copyIfUncertain);
    }

    private BlobReader openBlobFile(String name) {
        return new BlobReader((offset, maxLength) -> readRange(name, offset, maxLength));
    }

    private byte[] readFile(String name) {
        return readRange(name, 0, Integer.MAX_VALUE);
    }

    private byte[] readRange(String name, long offset, int maxLength) {
        try {
            return files.readRange(name, offset, maxLength);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
