package org.dunmore.weft.federation.peer;

import java.util.List;
import java.util.function.LongConsumer;
import org.dunmore.weft.federation.link.Priority;
import org.dunmore.weft.federation.wire.LinkMessage.Urgency;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;

/** Encodes directory records only as fast as a connection takes them, so that a seed holds no copy for each new server. */
final class DirectoryTransfer implements Connection.StreamWorker {
    /** About 4 KB, so that the receiver sees progress on a slow link. */
    static final int RECORDS_PER_MESSAGE = 8;

    private final Connection connection;
    private final List<byte[]> records;
    private final LongConsumer sentBytesListener;
    private int sentCount;
    private long remainingBytes;

    DirectoryTransfer(Connection connection, List<byte[]> records, LongConsumer sentBytesListener) {
        this.connection = connection;
        this.records = records;
        this.sentBytesListener = sentBytesListener;
        remainingBytes = countBytes(records);
    }

    /** Skips the unsent records. */
    void cancelTransfer() {
        sentCount = records.size();
    }

    @Override
    public boolean hasWork() {
        return sentCount < records.size();
    }

    /** Many new servers can share a link, so their copies wait for grants, as gaps do. */
    @Override
    public Priority getPriority() {
        return connection.isPeerNew ? Priority.forGap(Urgency.QUIET, remainingBytes) : Priority.LIVE;
    }

    @Override
    public long runSlice() {
        List<byte[]> slice = records.subList(sentCount, Math.min(records.size(), sentCount + RECORDS_PER_MESSAGE));
        sentCount += slice.size();
        connection.sendMessage(new DirectoryRecords(slice));
        long byteCount = countBytes(slice);
        remainingBytes -= byteCount;
        sentBytesListener.accept(byteCount);
        return slice.size();
    }

    private static long countBytes(List<byte[]> records) {
        return records.stream().mapToLong(record -> record.length).sum();
    }
}
