package org.dunmore.weft.core.serverlog;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * What a server knows of the logs of its previous keys. A log is unlocked while its records are accepted, and closed for
 * good afterwards, because its key may have been stolen. A log without a row is locked, unless this disk has <em>replaced</em>
 * it: it holds all its records, and closes it once the replicas hold the new log. Only this disk knows that, so a loss locks it.
 */
public record PreviousLogs(ReplicatedStore store) {
    private static final byte[] HEADER_PREFIX = Table.LOG_ID.createKey(1);

    private static final byte[] REPLACED_PREFIX = Table.LOG_ID.createKey(2);

    /** Exists from a known or suspected loss until the replicas have returned all records, including those of uploads. */
    private static final byte[] RETURNING_KEY = Table.LOG_ID.createKey(3);

    public boolean isLocked(long logId) {
        return store.get(createKey(logId)) == null && store.get(createLocalKey(REPLACED_PREFIX, logId)) == null;
    }

    /** Returns whether a replica may hold records that this disk has lost, so that a new key must not replace the log. */
    public boolean isReturning() {
        return store.get(RETURNING_KEY) != null;
    }

    public void setReturning(boolean isReturning) {
        if (isReturning && !isReturning()) {
            store.put(RETURNING_KEY, new byte[0]);
        } else if (!isReturning && isReturning()) {
            store.delete(RETURNING_KEY);
        }
    }

    public List<Long> listReplacedLogIds() {
        return store.listKeys(REPLACED_PREFIX).stream()
                .map(key -> ByteReader.getLong(key, REPLACED_PREFIX.length))
                .toList();
    }

    void markReplaced(long logId) {
        store.put(createLocalKey(REPLACED_PREFIX, logId), new byte[0]);
    }

    public List<Long> listUnlockedLogIds() {
        return store.listKeys(Table.PREVIOUS_LOGS.createKey()).stream()
                .map(key -> ByteReader.getLong(key, 1))
                .filter(logId -> findCipher(logId) != null)
                .toList();
    }

    /** Returns null unless the log is unlocked. */
    public @Nullable LogCipher findCipher(long logId) {
        byte[] value = store.get(createKey(logId));
        if (value == null || value.length == 0) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        return new LogCipher(reader.readSizedBytes(value.length, "secret length"), ServerKey.read(reader));
    }

    /** Returns false if {@code recoveryKey} does not open the log of {@code header}. */
    public boolean unlockLog(LogHeader header, RecoveryKey recoveryKey) {
        byte[] secret = header.unwrapSecret(recoveryKey);
        if (secret != null) {
            ServerKey key = header.certificate().key();
            store.put(
                    createKey(header.getLogId()),
                    new ByteWriter()
                            .writeSizedBytes(secret)
                            .writeBytes(key.toBytes())
                            .toByteArray());
        }
        return secret != null;
    }

    /** Stores {@code header} on this disk only, so that its log stays known while no replica is reachable. */
    public void storeHeader(LogHeader header) {
        ByteWriter value = new ByteWriter().writeSizedBytes(header.wrappedSecret());
        header.certificate().writeTrusted(value);
        store.put(createLocalKey(HEADER_PREFIX, header.getLogId()), value.toByteArray());
    }

    public List<LogHeader> listStoredHeaders() {
        List<LogHeader> headers = new ArrayList<>();
        store.scanPrefix(HEADER_PREFIX, (_, value) -> {
            ByteReader reader = new ByteReader(value);
            byte[] wrappedSecret = reader.readSizedBytes(value.length, "wrapped secret length");
            return headers.add(new LogHeader(ServerCertificate.readTrusted(reader), wrappedSecret));
        });
        return headers;
    }

    public void lockLog(long logId) {
        store.delete(createKey(logId));
        store.delete(createLocalKey(REPLACED_PREFIX, logId));
    }

    public void closeLog(long logId) {
        store.put(createKey(logId), new byte[0]);
        store.delete(createLocalKey(REPLACED_PREFIX, logId));
    }

    private static byte[] createLocalKey(byte[] prefix, long logId) {
        return new ByteWriter().writeBytes(prefix).writeLong(logId).toByteArray();
    }

    private static byte[] createKey(long logId) {
        return Table.PREVIOUS_LOGS.startKey().writeLong(logId).toByteArray();
    }
}
