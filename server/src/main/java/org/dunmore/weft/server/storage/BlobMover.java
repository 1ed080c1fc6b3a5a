package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.dunmore.weft.server.storage.Database.Write;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Replaces the blob files that hold a dead value. RocksDB's own collection could only replace all files up to an age. So
 * this writes a file's current values again, and RocksDB deletes the file once compaction has dropped all references to it.
 */
final class BlobMover {
    /** A blob file in the property {@code rocksdb.sstables}. The Java API has no getter for these counts. */
    private static final Pattern FILE_LINE =
            Pattern.compile("(?m)^blob_file_number: (\\d+) .* total_blob_bytes: (\\d+) .* garbage_blob_bytes: (\\d+)$");

    private final Database database;
    private final RocksDB rocks;
    private final Path directory;
    private final TableCompactor compactor;

    /** The least and the greatest key of each table in the files of the current step. */
    private final Map<Byte, NavigableSet<byte[]>> boundsByPrefix = new TreeMap<>();

    BlobMover(Database database, RocksDB rocks, Path directory, TableCompactor compactor) {
        this.database = database;
        this.rocks = rocks;
        this.directory = directory;
        this.compactor = compactor;
    }

    /** Call it after {@link TableCompactor#compactAllTables}. A step copies at most {@code maxStepBytes}, or one file. */
    void replaceFiles(long maxStepBytes) throws IOException, RocksDBException {
        Map<String, Long> liveBytesByName = measureStaleFiles();
        ArrayDeque<String> names = new ArrayDeque<>(liveBytesByName.keySet().stream()
                .sorted(Comparator.comparing(liveBytesByName::get))
                .toList());
        while (!names.isEmpty()) {
            // The copies and their mirror leave half of the space to compactions and new messages.
            long stepBytes = Math.min(maxStepBytes, database.getPurgeSpareBytes() / 4);
            do {
                stepBytes -= liveBytesByName.getOrDefault(names.element(), 0L);
                copyCurrentValues(directory.resolve(names.remove()));
            } while (!names.isEmpty() && liveBytesByName.getOrDefault(names.element(), 0L) <= stepBytes);
            database.deleteValueFiles(Set.of());
            for (NavigableSet<byte[]> bounds : boundsByPrefix.values()) {
                compactor.compactRange(bounds.first(), bounds.last());
            }
            boundsByPrefix.clear();
        }
        liveBytesByName.keySet().retainAll(database.listLiveFiles().names());
        if (!liveBytesByName.isEmpty()) {
            throw new IOException("the blob files " + liveBytesByName.keySet() + " remain after their replacement");
        }
    }

    /** Returns the live bytes of each blob file that RocksDB does not report as free of dead values. */
    private Map<String, Long> measureStaleFiles() throws RocksDBException {
        Map<String, Long> liveBytesByName = new HashMap<>();
        database.listLiveFiles().names().stream()
                .filter(DataFile.BLOB::matchesName)
                .forEach(name -> liveBytesByName.put(
                        name, directory.resolve(name).toFile().length()));
        FILE_LINE.matcher(rocks.getProperty("rocksdb.sstables")).results().forEach(line -> {
            long deadBytes = Long.parseLong(line.group(3));
            liveBytesByName.computeIfPresent(
                    String.format(Locale.ROOT, "%06d.blob", Long.parseLong(line.group(1))),
                    (_, _) -> deadBytes == 0 ? null : Long.parseLong(line.group(2)) - deadBytes);
        });
        return liveBytesByName;
    }

    private void copyCurrentValues(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            Iterator<RowVersion> records = new BlobReader((offset, maxLength) -> readRange(file, offset, maxLength))
                    .streamRecords()
                    .iterator();
            while (records.hasNext()) {
                database.checkPurgeConditions();
                copyBatch(records);
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (IOException e) {
            // A background compaction may have dropped the file's last value.
            if (Files.exists(path)) {
                throw e;
            }
        }
    }

    private void copyBatch(Iterator<RowVersion> records) {
        List<Write> writes = new ArrayList<>();
        for (int byteCount = 0; byteCount < ValueMover.BATCH_BYTES && records.hasNext(); ) {
            RowVersion record = records.next();
            extendBounds(record.key());
            if (Arrays.equals(record.value(), database.get(record.key()))) {
                writes.add(new Write(record.key(), record.value()));
                byteCount += record.value().length;
            }
        }
        database.rewriteCurrentValues(writes);
    }

    private void extendBounds(byte[] key) {
        NavigableSet<byte[]> bounds =
                boundsByPrefix.computeIfAbsent(key[0], _ -> new TreeSet<>(Arrays::compareUnsigned));
        bounds.add(key);
        bounds.subSet(bounds.first(), false, bounds.last(), false).clear();
    }

    private static byte[] readRange(RandomAccessFile file, long offset, int maxLength) {
        try {
            byte[] bytes = new byte[Math.clamp(file.length() - offset, 0, maxLength)];
            file.seek(offset);
            file.readFully(bytes);
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
