package org.dunmore.weft.server.client.unread;

import java.util.BitSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.server.client.render.JsonOutput;

/** Numbers of unread events. {@code notificationCount} includes the highlights, and no notice. */
record Counts(int notificationCount, int highlightCount, int noticeCount) {
    static final Counts ZERO = new Counts(0, 0, 0);

    /** The offsets in a {@link MessageBlock} that add to each count. */
    record Offsets(BitSet notifications, BitSet highlights, BitSet notices) {
        Counts countOffsets() {
            return new Counts(notifications.cardinality(), highlights.cardinality(), notices.cardinality());
        }

        /** Returns a new set. */
        BitSet computeUnion() {
            BitSet union = (BitSet) notifications.clone();
            union.or(notices);
            return union;
        }

        Offsets copyOffsets() {
            return new Offsets((BitSet) notifications.clone(), (BitSet) highlights.clone(), (BitSet) notices.clone());
        }

        /** Removes the offsets outside {@code mask}, and returns this. */
        Offsets retainOffsets(BitSet mask) {
            notifications.and(mask);
            highlights.and(mask);
            notices.and(mask);
            return this;
        }

        Counts countOffset(int offset) {
            return new Counts(
                    notifications.get(offset) ? 1 : 0, highlights.get(offset) ? 1 : 0, notices.get(offset) ? 1 : 0);
        }
    }

    static Counts read(ByteReader reader) {
        return new Counts(reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    void write(ByteWriter writer) {
        writer.writeVarint(notificationCount).writeVarint(highlightCount).writeVarint(noticeCount);
    }

    boolean isZero() {
        return notificationCount == 0 && noticeCount == 0;
    }

    Counts addCounts(Counts other) {
        return other.isZero()
                ? this
                : new Counts(
                        notificationCount + other.notificationCount,
                        highlightCount + other.highlightCount,
                        noticeCount + other.noticeCount);
    }

    /** No result is negative, and the highlights stay within the notifications, also if this is an estimate. */
    Counts subtractCounts(Counts other) {
        int notifications = Math.max(0, notificationCount - other.notificationCount);
        return new Counts(
                notifications,
                Math.clamp(highlightCount - other.highlightCount, 0, notifications),
                Math.max(0, noticeCount - other.noticeCount));
    }

    void writeProperties(JsonOutput output) {
        output.writeNumber("notification_count", notificationCount).writeNumber("highlight_count", highlightCount);
        if (noticeCount > 0) {
            output.writeNumber("org.dunmore.weft.notice_count", noticeCount);
        }
    }
}
