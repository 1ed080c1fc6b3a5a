package org.dunmore.weft.federation.media;

import java.util.ArrayDeque;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;

/** Verifies new citations of forwarded files in the background. One that overflows the queue is verified when it is read. */
final class ForwardVerifier {
    private static final int MAX_QUEUED_COUNT = 4096;
    private static final long INTERVAL_MILLIS = 10;

    private final ArrayDeque<Citation> citations = new ArrayDeque<>();
    private final MediaRights rights;
    private final Alarm alarm;

    ForwardVerifier(Scheduler scheduler, MediaRights rights) {
        this.rights = rights;
        alarm = new Alarm(scheduler, this::verifyNextCitation);
    }

    void enqueueCitation(Citation citation) {
        if (citations.isEmpty()) {
            alarm.wakeNow();
        }
        if (citations.size() < MAX_QUEUED_COUNT) {
            citations.add(citation);
        }
    }

    private void verifyNextCitation() {
        rights.tryVerify(citations.remove());
        if (!citations.isEmpty()) {
            alarm.wakeAfter(INTERVAL_MILLIS);
        }
    }
}
