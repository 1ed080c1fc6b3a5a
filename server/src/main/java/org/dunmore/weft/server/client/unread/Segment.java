package org.dunmore.weft.server.client.unread;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.server.client.render.ReadMarker;

/**
 * One user's unread events in a range of a room's log.
 *
 * @param main the counts outside threads
 * @param isStale whether the range must be counted, until which the counts are estimates
 */
record Segment(int startPosition, int endPosition, Counts main, ThreadCounts threads, boolean isStale) {
    static Segment createUncounted(int startPosition, int endPosition) {
        return new Segment(startPosition, endPosition, Counts.ZERO, ThreadCounts.ZERO, true);
    }

    static Segment read(ByteReader reader) {
        return new Segment(
                reader.readVarint(),
                reader.readVarint(),
                Counts.read(reader),
                ThreadCounts.read(reader),
                reader.readBoolean());
    }

    void write(ByteWriter writer) {
        main.write(writer.writeVarint(startPosition).writeVarint(endPosition));
        threads.write(writer);
        writer.writeBoolean(isStale);
    }

    /** Returns whether the range is known to have no unread event. */
    boolean isEmpty() {
        return startPosition >= endPosition
                || (!isStale && main.isZero() && threads.total().isZero());
    }

    Segment markStale() {
        return isStale ? this : new Segment(startPosition, endPosition, main, threads, true);
    }

    Segment appendSegment(Segment later) {
        return new Segment(
                startPosition,
                later.endPosition,
                main.addCounts(later.main),
                threads.addCounts(later.threads),
                isStale || later.isStale);
    }

    /** Returns what remains of this stale segment once its {@code suffix} has been counted. */
    Segment removeSuffix(Segment suffix) {
        return new Segment(
                startPosition,
                suffix.startPosition,
                main.subtractCounts(suffix.main),
                threads.subtractPart(suffix.threads),
                true);
    }

    /**
     * Returns this segment after events of {@code threadRoot}, which is as in {@link ReadMarker}, have been read: all below
     * {@code readLength}, and possibly others below {@code maxReadLength}.
     */
    Segment markRead(int threadRoot, int readLength, int maxReadLength) {
        if (startPosition >= maxReadLength) {
            return this;
        }
        boolean isCovered = endPosition <= readLength;
        if (threadRoot == ReadMarker.UNTHREADED) {
            return new Segment(Math.max(startPosition, readLength), endPosition, main, threads, true);
        }
        if (threadRoot == ReadMarker.MAIN_TIMELINE) {
            if (main.isZero()) {
                return this;
            }
            return isCovered ? new Segment(startPosition, endPosition, Counts.ZERO, threads, isStale) : markStale();
        }
        if (!threads.mayHaveThread(threadRoot)) {
            return this;
        }
        ThreadCounts others = isCovered ? threads.removeThread(threadRoot) : null;
        return others == null ? markStale() : new Segment(startPosition, endPosition, main, others, isStale);
    }
}
