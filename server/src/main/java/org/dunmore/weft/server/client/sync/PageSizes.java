package org.dunmore.weft.server.client.sync;

import java.util.LinkedHashMap;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.client.render.Viewer;

/**
 * Adapts the size of a device's pages to the rate at which it reads a backlog. A fast client then needs few round trips,
 * and a slow client's other rooms never wait long behind a page. Sizes are those of the uncompressed events.
 */
final class PageSizes {
    /** About 1,500 messages, which take 5 s to send compressed at 256 kbit/s. */
    static final int MIN_BYTES = 512 << 10;

    static final int MAX_BYTES = 4 << 20;

    /** The readers of backlogs share this size, which bounds the responses in socket queues and the chunks in use. */
    private static final int SHARED_BYTES = 8 << 20;

    /** The intended time from one page to the next. A device that takes longer is forgotten. */
    private static final long TARGET_MILLIS = 500;

    private final TimeSource time;

    /** In ascending order of time. */
    private final LinkedHashMap<Viewer, SentPage> pagesByViewer = new LinkedHashMap<>();

    private record SentPage(int byteCount, long sentMillis) {}

    PageSizes(TimeSource time) {
        this.time = time;
    }

    /** Returns the size limit for the next response to {@code viewer}. It is at most twice the size of the last. */
    int getMaxBytes(Viewer viewer) {
        if (pagesByViewer.isEmpty()) {
            return MIN_BYTES;
        }
        long now = time.getMonotonicMillis();
        while (!pagesByViewer.isEmpty() && now - pagesByViewer.firstEntry().getValue().sentMillis > TARGET_MILLIS) {
            pagesByViewer.pollFirstEntry();
        }
        SentPage page = pagesByViewer.get(viewer);
        if (page == null) {
            return MIN_BYTES;
        }
        long readableBytes = page.byteCount * TARGET_MILLIS / Math.max(1, now - page.sentMillis);
        long permittedBytes = Math.min(2L * page.byteCount, SHARED_BYTES / pagesByViewer.size());
        return Math.clamp(Math.min(readableBytes, permittedBytes), MIN_BYTES, MAX_BYTES);
    }

    long getNowMillis() {
        return time.getMonotonicMillis();
    }

    /** Records a response of {@code byteCount} bytes that left a backlog. */
    void recordPage(Viewer viewer, int byteCount) {
        pagesByViewer.putLast(viewer, new SentPage(byteCount, time.getMonotonicMillis()));
    }
}
