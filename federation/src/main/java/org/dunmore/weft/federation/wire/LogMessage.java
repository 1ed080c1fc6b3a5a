package org.dunmore.weft.federation.wire;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import org.dunmore.weft.core.serverlog.RecordId;
import org.jspecify.annotations.Nullable;

/** A message between the owner of a server log and a replica. Each request has one response. docs/spec/server-log.md defines them. */
public sealed interface LogMessage {
    String FEATURE = "server-log";

    /** The revision of a log that a replica does not hold. */
    long NO_REVISION = 0;

    /** The limit on the records in one message. */
    int MAX_RECORD_COUNT = 128;

    /** A message takes no further record once its records have this size. */
    int MAX_BATCH_BYTES = 256 << 10;

    /** A message from the owner. */
    sealed interface Request extends LogMessage {}

    /** A message from the replica. */
    sealed interface Response extends LogMessage {}

    /** Asks for a {@link LogList}. */
    record ListLogs() implements Request {}

    /**
     * The sizes to which a replica lets the receiver's log grow. Releases before 0.5.0 send none.
     *
     * @param recordBytes above 0, for the records other than the chunks of uploads
     */
    record Quota(long recordBytes, long uploadBytes) {}

    /** The revision of each of the receiver's logs that the sender holds, by log ID. Also sent on each new connection. */
    record LogList(
            SortedMap<Long, Long> revisions, @Nullable Quota quota) implements Response {
        public static final int MAX_LOG_COUNT = 4;

        public LogList(SortedMap<Long, Long> revisions) {
            this(revisions, null);
        }
    }

    /** The records from the end of the previous range up to but excluding {@code endId}, and the XOR of their digests. */
    record Range(RecordId endId, long digest) {
        public static long combineDigests(Collection<Long> digests) {
            return digests.stream().reduce(0L, (first, second) -> first ^ second);
        }
    }

    /** Asks for the {@link Differences} in consecutive ranges, up to about {@code maxBytes}. */
    record Compare(long logId, RecordId startId, List<Range> ranges, int maxBytes) implements Request {
        public static final int MAX_RANGE_COUNT = 16;
    }

    /**
     * The replica's digests in the ranges that differ, up to but excluding {@code endId}.
     *
     * @param rangeMask has bit i set if range i differs
     */
    record Differences(long revision, RecordId endId, int rangeMask, NavigableMap<RecordId, Long> digests)
            implements Response {
        public static final int MAX_DIGEST_COUNT = 2048;
    }

    /** Asks for {@link Records}, up to about {@code maxBytes}. */
    record Fetch(long logId, List<RecordId> ids, int maxBytes) implements Request {}

    /** The sealed records for a non-empty prefix of the requested IDs. A missing record is empty. */
    record Records(long revision, List<byte[]> records) implements Response {}

    /** A record that replaces the stored one. An empty {@code sealed} deletes that. */
    record Update(RecordId id, long digest, byte[] sealed) {}

    /** Applies all {@code updates} if the log has {@code expectedRevision} and the quota permits. The response is {@link Written}. */
    record Write(long logId, long expectedRevision, long newRevision, List<Update> updates) implements Request {
        /** Returns whether it stores a chunk. Deletions do not count. */
        public boolean hasChunks() {
            return updates.stream().anyMatch(update -> update.id().isChunk() && update.sealed().length > 0);
        }
    }

    /** The revision that is on the replica's disk after a {@link Write}. It is unchanged if the replica has refused that. */
    record Written(long revision, @Nullable Quota quota) implements Response {
        public Written(long revision) {
            this(revision, null);
        }
    }

    /** Deletes a part of the log if that has {@code revision}. The response is a {@link LogList}. */
    record Drop(long logId, long revision) implements Request {}
}
