package org.dunmore.weft.server.client.keys;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.serverlog.ChunkTable;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * The encrypted room keys in users' backups. A row's key ends with the hash of its value, so the server log can return several
 * rows for one session, of which the best counts.
 */
final class BackupKeys {
    private static final int MAX_CACHED_BACKUPS = 16_384;
    private static final int MOVED_ROWS_PER_SLICE = 64;
    private static final long MOVE_SLICE_INTERVAL_MILLIS = 100;
    private static final long MOVE_PASS_INTERVAL_MILLIS = 600_000;

    /** The order of the Matrix specification, best first. */
    private static final Comparator<JsonNode> KEY_ORDER = Comparator.<JsonNode, Boolean>comparing(
                    key -> !key.path("is_verified").booleanValue(false))
            .thenComparingInt(key -> key.path("first_message_index").intValue(0))
            .thenComparingInt(key -> key.path("forwarded_count").intValue(0));

    private final ServerContext context;
    private final ChunkTable rows;
    private final Map<Backup, SummaryScan> scans = new LruMap<>(MAX_CACHED_BACKUPS);

    /** One version of a user's backup. A <i>path</i> in it is empty, a room ID, or a room ID and a session ID. */
    record Backup(String userId, String version) {
        private static Backup read(ByteReader reader) {
            return new Backup(reader.readTrustedString(), reader.readTrustedString());
        }

        private byte[] createPrefix(List<String> path) {
            ByteWriter writer = new ByteWriter().writeString(userId).writeString(version);
            path.forEach(writer::writeString);
            return writer.toByteArray();
        }
    }

    /** The number of rows of a backup, and the XOR of the hashes of their keys. */
    record Summary(int rowCount, long digest) {
        private Summary toggleRow(byte[] key, int countDifference) {
            return new Summary(rowCount + countDifference, digest ^ ByteReader.getLong(Sha256.hash(key), 0));
        }
    }

    BackupKeys(ServerContext context) {
        this.context = context;
        rows = new ChunkTable(
                context.gateway().getReplicatedStore(),
                Table.BACKUP_KEYS,
                key -> Backup.read(new ByteReader(key)).userId());
        rows.addReturnListener(key -> scans.remove(Backup.read(new ByteReader(key))));
        scheduleMove(MOVE_PASS_INTERVAL_MILLIS);
    }

    private void scheduleMove(long delayMillis) {
        var _ = context.eventLoop().schedule(this::moveOverflowRows, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** A moved row is a new write, which would replace a deletion that has yet to return. */
    private void moveOverflowRows() {
        ServerLogGate log = context.gateway().getServerLog();
        boolean hasMoreRows = context.commitGate().isStorageAvailable()
                && !log.mayLackRows()
                && !log.mayBeRolledBack()
                && rows.moveOverflowRows(MOVED_ROWS_PER_SLICE);
        scheduleMove(hasMoreRows ? MOVE_SLICE_INTERVAL_MILLIS : MOVE_PASS_INTERVAL_MILLIS);
    }

    /** Reads the keys in slices, unless their summary is cached. */
    CompletableFuture<Summary> loadSummary(Backup backup) {
        Supplier<SummaryScan> currentScan = () -> scans.computeIfAbsent(backup, SummaryScan::new);
        Iterable<SummaryScan> steps = () ->
                Stream.generate(currentScan).takeWhile(scan -> !scan.isFinished).iterator();
        return SlicedLoop.runActions(context, steps, SummaryScan::readPage).thenApply(_ -> currentScan.get().summary);
    }

    @Nullable
    JsonNode findKey(Backup backup, List<String> sessionPath) {
        return rows.streamKeys(backup.createPrefix(sessionPath))
                .map(key -> Json.MAPPER.readTree(rows.findRow(key)))
                .min(KEY_ORDER)
                .orElse(null);
    }

    /** Stores {@code roomKey} if it is better than the session's stored one. */
    void mergeKey(Backup backup, List<String> sessionPath, JsonNode roomKey) {
        JsonNode stored = findKey(backup, sessionPath);
        if (stored != null && KEY_ORDER.compare(roomKey, stored) >= 0) {
            return;
        }
        byte[] prefix = backup.createPrefix(sessionPath);
        if (stored != null) {
            rows.streamKeys(prefix).forEach(key -> deleteRow(backup, key));
        }
        byte[] value = JsonFields.serializeValue(roomKey);
        byte[] key = new ByteWriter()
                .writeBytes(prefix)
                .writeBytes(Sha256.hash(value), 0, Long.BYTES)
                .toByteArray();
        rows.putRow(key, value);
        updateSummary(backup, key, 1);
    }

    CompletableFuture<Void> deleteKeys(Backup backup, List<String> path) {
        return SlicedLoop.runActions(
                context,
                () -> rows.streamKeys(backup.createPrefix(path)).iterator(),
                (byte[] key) -> deleteRow(backup, key));
    }

    /** Returns the JSON of the rooms of {@code backup}, or of the sessions of the room in {@code path}, a page at a time. */
    Response.ChunkSource renderKeys(Backup backup, List<String> path) {
        return new KeyRenderer(backup, path);
    }

    private void deleteRow(Backup backup, byte[] key) {
        if (rows.findRow(key) != null) {
            rows.deleteRow(key);
            updateSummary(backup, key, -1);
        }
    }

    private void updateSummary(Backup backup, byte[] key, int countDifference) {
        SummaryScan scan = scans.get(backup);
        if (scan != null && scan.hasPassed(key)) {
            scan.summary = scan.summary.toggleRow(key, countDifference);
        }
    }

    /** The summary of the keys that a scan has passed. */
    private final class SummaryScan {
        private static final int PAGE_SIZE = 256;

        private final byte[] prefix;
        private Summary summary = new Summary(0, 0);
        private byte[] lastKey;
        private boolean isFinished;

        SummaryScan(Backup backup) {
            prefix = backup.createPrefix(List.of());
            lastKey = prefix;
        }

        boolean hasPassed(byte[] key) {
            return isFinished || Arrays.compareUnsigned(key, lastKey) <= 0;
        }

        void readPage() {
            List<byte[]> keys = rows.listKeys(prefix, lastKey, PAGE_SIZE);
            for (byte[] key : keys) {
                summary = summary.toggleRow(key, 1);
                lastKey = key;
            }
            isFinished = keys.size() < PAGE_SIZE;
        }
    }

    private final class KeyRenderer implements Response.ChunkSource {
        private static final int PAGE_SIZE = 64;

        private final ByteArrayOutputStream output = new ByteArrayOutputStream();
        private final JsonGenerator generator = Json.MAPPER.createGenerator(output);
        private final Backup backup;
        private final List<String> path;
        private List<String> lastSessionPath = List.of();
        private byte @Nullable [] lastKey;

        KeyRenderer(Backup backup, List<String> path) {
            this.backup = backup;
            this.path = path;
            generator.writeStartObject().writeObjectPropertyStart(path.isEmpty() ? "rooms" : "sessions");
        }

        @Override
        public byte @Nullable [] readChunk() {
            if (generator.isClosed()) {
                return null;
            }
            List<byte[]> keys = rows.listKeys(backup.createPrefix(path), lastKey, PAGE_SIZE);
            keys.forEach(this::writeSession);
            if (keys.size() < PAGE_SIZE) {
                // This also ends the open objects.
                generator.close();
            } else {
                generator.flush();
            }
            byte[] chunk = output.toByteArray();
            output.reset();
            return chunk;
        }

        private void writeSession(byte[] key) {
            lastKey = key;
            ByteReader reader = new ByteReader(key);
            var _ = Backup.read(reader);
            List<String> sessionPath = List.of(reader.readTrustedString(), reader.readTrustedString());
            if (sessionPath.equals(lastSessionPath)) {
                return;
            }
            if (path.isEmpty()
                    && (lastSessionPath.isEmpty() || !lastSessionPath.getFirst().equals(sessionPath.getFirst()))) {
                if (!lastSessionPath.isEmpty()) {
                    generator.writeEndObject().writeEndObject();
                }
                generator.writeObjectPropertyStart(sessionPath.getFirst()).writeObjectPropertyStart("sessions");
            }
            generator.writePOJOProperty(sessionPath.getLast(), findKey(backup, sessionPath));
            lastSessionPath = sessionPath;
        }
    }
}
