package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractWalFilter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WalProcessingOption;
import org.rocksdb.WriteBatch;

/**
 * Finds a MANIFEST file that has lost its last records. RocksDB would take the tables that they name for the output of an
 * interrupted flush or compaction, and delete them.
 *
 * <p>A real interruption leaves the inputs: the tables that the manifest lists, and a write-ahead log that continues its
 * sequence numbers.
 */
final class ManifestCheck {
    private ManifestCheck() {}

    /** Throws {@link DamagedFileException} if a listed table is missing or an unlisted one may be the only copy. Changes no file. */
    static void requireCompleteManifest(Path directory, CommitMarker.@Nullable Content confirmed) throws IOException {
        Path manifest = LogFileCheck.findManifest(directory);
        boolean writesMissing;
        try (FirstRecordReader log = new FirstRecordReader();
                EngineOptions options = new EngineOptions(false);
                RocksDB rocks = openWithoutReplay(directory, options, log)) {
            List<Path> listedTables = rocks.getLiveFilesMetaData().stream()
                    .map(table -> directory.resolve(Path.of(table.fileName()).getFileName()))
                    .toList();
            for (Path table : listedTables) {
                if (!Files.exists(table)) {
                    throw new DamagedFileException(table + " is missing, or " + manifest + " is incomplete");
                }
            }
            long lastListedNumber = rocks.getLatestSequenceNumber();
            if (log.firstSequenceNumber != null) {
                writesMissing = log.firstSequenceNumber > lastListedNumber + 1;
            } else if (confirmed != null) {
                writesMissing = confirmed.sequenceNumber() > lastListedNumber;
            } else {
                // Only a backup, which has no unlisted table, and a directory of the oldest format have no marker.
                byte[] version = rocks.get(Table.FORMAT_VERSION.createKey());
                writesMissing = version == null
                        || ByteReader.getInt(version, 0) != Database.MIN_FORMAT_VERSION
                        || LogFileCheck.hasIncompleteRecord(manifest);
            }
            for (Path file : DataFile.TABLE.listFiles(directory)) {
                if (writesMissing && !listedTables.contains(file)) {
                    throw new DamagedFileException(manifest + " is damaged: it does not list " + file.getFileName()
                            + ", which may hold the only copy of confirmed writes");
                }
            }
        } catch (RocksDBException e) {
            throw new StorageException("cannot open data_directory " + directory, e);
        }
        List<Path> logs = DataFile.LOG.listFiles(directory);
        if (writesMissing || logs.size() > 1 || LogFileCheck.isMissingOrDamaged(logs)) {
            requireReplayableLog(directory, logs, confirmed);
        }
    }

    /** Throws {@link DamagedFileException} if RocksDB would drop intact, confirmed writes behind a gap in the write-ahead log. */
    private static void requireReplayableLog(Path directory, List<Path> logs, CommitMarker.@Nullable Content confirmed)
            throws IOException {
        long lastIntactNumber = LogFileReader.readLastSequenceNumber(logs);
        try (EngineOptions options = new EngineOptions(!logs.isEmpty());
                RocksDB rocks = RocksDB.openReadOnly(options.getOptions(), directory.toString())) {
            if (rocks.getLatestSequenceNumber()
                    < Math.min(lastIntactNumber, confirmed == null ? Long.MAX_VALUE : confirmed.sequenceNumber())) {
                throw new DamagedFileException("the write-ahead log has a gap before intact writes");
            }
        } catch (RocksDBException e) {
            throw new StorageException("cannot open data_directory " + directory, e);
        }
    }

    private static RocksDB openWithoutReplay(Path directory, EngineOptions options, FirstRecordReader log)
            throws RocksDBException {
        // RocksDB would warn of the records that it skips.
        options.suppressWarnings();
        return RocksDB.openReadOnly(options.getOptions().setWalFilter(log), directory.toString());
    }

    /** Reads the sequence number at which the write-ahead log begins, and keeps RocksDB from replaying it. */
    private static final class FirstRecordReader extends AbstractWalFilter {
        /** Null if the log has no record. */
        private @Nullable Long firstSequenceNumber;

        @Override
        public void columnFamilyLogNumberMap(Map<Integer, Long> logNumbersByFamily, Map<String, Integer> idsByName) {}

        @Override
        public LogRecordFoundResult logRecordFound(
                long logNumber, String logFileName, WriteBatch batch, WriteBatch newBatch) {
            try {
                // A serialized batch begins with the sequence number of its first write.
                firstSequenceNumber = ByteBuffer.wrap(batch.data())
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getLong();
                return new LogRecordFoundResult(WalProcessingOption.STOP_REPLAY, false);
            } catch (RocksDBException _) {
                return new LogRecordFoundResult(WalProcessingOption.CORRUPTED_RECORD, false);
            }
        }

        @Override
        public String name() {
            return "FirstRecordReader";
        }
    }
}
