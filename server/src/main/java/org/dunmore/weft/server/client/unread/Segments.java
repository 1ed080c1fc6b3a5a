package org.dunmore.weft.server.client.unread;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The ascending, disjoint {@link Segment}s that may have unread events of one user. Neighbors merge while the result is no
 * longer than its distance from the end. So their number is logarithmic, and a change at some distance from the end
 * costs a count of at most that many events.
 */
final class Segments {
    /** Neighbors merge up to this length at any distance. */
    private static final int MIN_MERGED_LENGTH = 128;

    private final List<Segment> segments = new ArrayList<>(1);

    /** Later events have not been added. */
    private int endPosition;

    static Segments read(ByteReader reader) {
        Segments result = new Segments();
        result.endPosition = reader.readVarint();
        result.segments.addAll(reader.readList(Integer.MAX_VALUE, "segments", Segment::read));
        return result;
    }

    void write(ByteWriter writer) {
        writer.writeVarint(endPosition).writeList(segments, Segment::write);
    }

    int getEndPosition() {
        return endPosition;
    }

    /** Returns a position below which no event is unread. */
    int getStartPosition() {
        return segments.isEmpty() ? endPosition : segments.getFirst().startPosition();
    }

    List<Segment> copySegments() {
        return List.copyOf(segments);
    }

    /** Adds the events below {@code newEndPosition}, of which none below {@code startPosition} is unread. */
    void extendTo(int startPosition, int newEndPosition) {
        if (Math.max(startPosition, endPosition) < newEndPosition) {
            segments.add(Segment.createUncounted(Math.max(startPosition, endPosition), newEndPosition));
            mergeSegments();
        }
        endPosition = Math.max(endPosition, newEndPosition);
    }

    /** Marks all events from {@code startPosition} on as stale. The former counts remain as the estimate. */
    void resetFrom(int startPosition) {
        Segment sum = Segment.createUncounted(startPosition, startPosition);
        for (Segment segment : segments) {
            sum = segment.endPosition() > startPosition ? sum.appendSegment(segment) : sum;
        }
        segments.clear();
        if (startPosition < endPosition) {
            segments.add(sum.appendSegment(Segment.createUncounted(endPosition, endPosition)));
        }
    }

    /** Call it if events of the range may no longer count. */
    void markStale(int rangeStart, int rangeEnd) {
        segments.replaceAll(segment -> segment.startPosition() < rangeEnd && segment.endPosition() > rangeStart
                ? segment.markStale()
                : segment);
    }

    /** See {@link Segment#markRead}. */
    void markRead(int threadRoot, int readLength, int maxReadLength) {
        segments.replaceAll(segment -> segment.markRead(threadRoot, readLength, maxReadLength));
        segments.removeIf(Segment::isEmpty);
    }

    @Nullable
    Segment findLastStale() {
        int index = findLastStaleIndex();
        return index < 0 ? null : segments.get(index);
    }

    /** Replaces the end of {@link #findLastStale} with the counted {@code suffix}. */
    void replaceSuffix(Segment suffix) {
        int index = findLastStaleIndex();
        Segment rest = segments.remove(index).removeSuffix(suffix);
        if (!suffix.isEmpty()) {
            segments.add(index, suffix);
        }
        if (!rest.isEmpty()) {
            segments.add(index, rest);
        }
        mergeSegments();
    }

    private int findLastStaleIndex() {
        int index = segments.size() - 1;
        while (index >= 0 && !segments.get(index).isStale()) {
            index--;
        }
        return index;
    }

    private void mergeSegments() {
        for (int index = segments.size() - 1; index > 0; index--) {
            Segment earlier = segments.get(index - 1);
            Segment later = segments.get(index);
            int maxLength = Math.max(MIN_MERGED_LENGTH, endPosition - later.endPosition());
            boolean merges = earlier.isStale()
                    ? later.isStale() && earlier.endPosition() == later.startPosition()
                    : !later.isStale() && later.endPosition() - earlier.startPosition() <= maxLength;
            if (merges) {
                segments.set(index - 1, earlier.appendSegment(later));
                segments.remove(index);
            }
        }
    }
}
