package org.dunmore.weft.federation.media;

import java.util.LinkedHashMap;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.wire.MediaId;

/** Limits the bytes of files that one peer can make this server send again. An honest peer needs each file about once. */
final class RepetitionBudget {
    private static final int MAX_FILE_COUNT = 512;
    private static final int BURST_BYTES = 2 << 20;

    private final LinkedHashMap<MediaId, Integer> sentLengths = new LinkedHashMap<>();
    private final TokenBucket repeatedBytes;

    RepetitionBudget(int bytesPerSecond) {
        repeatedBytes = new TokenBucket(bytesPerSecond, BURST_BYTES);
    }

    /** Returns the time from which the next reply may be sent. */
    long getAvailableMillis(long now) {
        return repeatedBytes.getAvailableMillis(now);
    }

    /** Records a reply of {@code byteCount} bytes that covers the file up to {@code endOffset}, which is 0 for a manifest. */
    void recordReply(MediaId id, int endOffset, int byteCount, long now) {
        int sentLength = sentLengths.getOrDefault(id, -1);
        if (sentLength >= 0) {
            repeatedBytes.spendTokens(now, byteCount - Math.clamp((long) endOffset - sentLength, 0, byteCount));
        }
        sentLengths.putLast(id, Math.max(sentLength, endOffset));
        if (sentLengths.size() > MAX_FILE_COUNT) {
            sentLengths.pollFirstEntry();
        }
    }
}
