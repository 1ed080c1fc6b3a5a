package org.dunmore.weft.federation.wire;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.serverlog.LogCipher;
import org.dunmore.weft.core.serverlog.RecordId;
import org.jspecify.annotations.Nullable;

/** The encoding of a {@link LogMessage}: a type byte, then its fields. */
final class LogCodec {
    private LogCodec() {}

    static void encode(LogMessage message, ByteWriter out) {
        switch (message) {
            case LogMessage.ListLogs _ -> out.writeByte(88);
            case LogMessage.LogList m ->
                writeQuota(
                        m.quota(),
                        out.writeByte(89)
                                .writeList(
                                        m.revisions().entrySet(),
                                        (log, w) -> w.writeLong(log.getKey()).writeLong(log.getValue())));
            case LogMessage.Compare m ->
                m.startId()
                        .write(out.writeByte(90).writeLong(m.logId()))
                        .writeList(
                                m.ranges(), (range, w) -> range.endId().write(w).writeLong(range.digest()))
                        .writeVarint(m.maxBytes());
            case LogMessage.Differences m ->
                m.endId()
                        .write(out.writeByte(91).writeLong(m.revision()))
                        .writeVarint(m.rangeMask())
                        .writeList(
                                m.digests().entrySet(),
                                (entry, w) -> entry.getKey().write(w).writeLong(entry.getValue()));
            case LogMessage.Fetch m ->
                out.writeByte(92)
                        .writeLong(m.logId())
                        .writeList(m.ids(), RecordId::write)
                        .writeVarint(m.maxBytes());
            case LogMessage.Records m ->
                out.writeByte(93)
                        .writeLong(m.revision())
                        .writeList(m.records(), (bytes, w) -> w.writeSizedBytes(bytes));
            case LogMessage.Write m ->
                out.writeByte(94)
                        .writeLong(m.logId())
                        .writeLong(m.expectedRevision())
                        .writeLong(m.newRevision())
                        .writeList(
                                m.updates(),
                                (update, w) -> update.id()
                                        .write(w)
                                        .writeLong(update.digest())
                                        .writeSizedBytes(update.sealed()));
            case LogMessage.Written m -> writeQuota(m.quota(), out.writeByte(95).writeLong(m.revision()));
            case LogMessage.Drop m -> out.writeByte(96).writeLong(m.logId()).writeLong(m.revision());
        }
    }

    static LogMessage decode(int type, ByteReader in) {
        return switch (type) {
            case 88 -> new LogMessage.ListLogs();
            case 89 ->
                new LogMessage.LogList(
                        readMap(in, LogMessage.LogList.MAX_LOG_COUNT, "log count", ByteReader::readLong),
                        readQuota(in));
            case 90 ->
                new LogMessage.Compare(
                        in.readLong(),
                        RecordId.read(in),
                        in.readList(
                                LogMessage.Compare.MAX_RANGE_COUNT,
                                "range count",
                                r -> new LogMessage.Range(RecordId.read(r), r.readLong())),
                        readMaxBytes(in));
            case 91 ->
                new LogMessage.Differences(
                        in.readLong(),
                        RecordId.read(in),
                        in.readVarint(),
                        readMap(in, LogMessage.Differences.MAX_DIGEST_COUNT, "digest count", RecordId::read));
            case 92 -> new LogMessage.Fetch(in.readLong(), readRecordList(in, RecordId::read), readMaxBytes(in));
            case 93 -> new LogMessage.Records(in.readLong(), readRecordList(in, LogCodec::readSealedRecord));
            case 94 ->
                new LogMessage.Write(
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        readRecordList(
                                in, r -> new LogMessage.Update(RecordId.read(r), r.readLong(), readSealedRecord(r))));
            case 95 -> new LogMessage.Written(in.readLong(), readQuota(in));
            case 96 -> new LogMessage.Drop(in.readLong(), in.readLong());
            default -> throw new IllegalArgumentException("type " + type + " is not a server log message");
        };
    }

    private static void writeQuota(LogMessage.@Nullable Quota quota, ByteWriter out) {
        if (quota != null) {
            out.writeVarint(quota.recordBytes()).writeVarint(quota.uploadBytes());
        }
    }

    private static LogMessage.@Nullable Quota readQuota(ByteReader in) {
        long recordBytes = in.getRemaining() == 0 ? 0 : in.readVarlong();
        return recordBytes == 0 ? null : new LogMessage.Quota(recordBytes, in.readVarlong());
    }

    private static <K extends Comparable<K>> NavigableMap<K, Long> readMap(
            ByteReader in, int maxCount, String fieldName, Function<ByteReader, K> keyReader) {
        NavigableMap<K, Long> map = new TreeMap<>();
        for (int count = in.readVarint(maxCount, fieldName); count > 0; count--) {
            K key = keyReader.apply(in);
            if (map.ceilingKey(key) != null) {
                throw new MalformedDataException("ID " + key + " is not in ascending order");
            }
            map.put(key, in.readLong());
        }
        return map;
    }

    private static <T> List<T> readRecordList(ByteReader in, Function<ByteReader, T> elementReader) {
        return in.readList(LogMessage.MAX_RECORD_COUNT, "record count", elementReader);
    }

    private static byte[] readSealedRecord(ByteReader in) {
        return in.readSizedBytes(LogCipher.MAX_SEALED_BYTES, "record length");
    }

    private static int readMaxBytes(ByteReader in) {
        return in.readVarint(LogMessage.MAX_BATCH_BYTES, "batch size");
    }
}
