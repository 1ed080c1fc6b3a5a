package org.dunmore.weft.federation.report;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.federation.wire.Report;
import org.jspecify.annotations.Nullable;

/** Decides when this server signs a new status report. Every server pays for each one, so a mere drift is reported rarely. */
final class StatusPublisher {
    private static final double CONDITION_CHANGES_PER_SECOND = 1.0 / 600;
    private static final double QUANTITY_CHANGES_PER_SECOND = 1.0 / 3600;
    private static final int CHANGE_BURST = 4;

    private final ReportStore store;
    private final Report.Id id;
    private final TokenBucket conditionChanges = new TokenBucket(CONDITION_CHANGES_PER_SECOND, CHANGE_BURST);
    private final TokenBucket quantityChanges = new TokenBucket(QUANTITY_CHANGES_PER_SECOND, CHANGE_BURST);
    private @Nullable ServerHealth health;
    private byte[] publishedBody = new byte[0];
    private Report.@Nullable Header publishedHeader;

    StatusPublisher(ReportStore store, long ownHash) {
        this.store = store;
        id = new Report.Id(ownHash, 0);
    }

    void recordHealth(ServerHealth sample, long now) {
        if (health == null
                || (sample.hasOtherConditions(health)
                        ? conditionChanges.tryAcquire(now)
                        : sample.hasOtherQuantities(health) && quantityChanges.tryAcquire(now))) {
            health = sample;
        }
    }

    /** Also replaces an own report that a peer has returned after a restore. */
    void publishStatus(Stream<Peer> neighbors) {
        int[] hashes = neighbors
                .limit(StatusReport.MAX_NEIGHBORS)
                .mapToInt(peer -> (int) peer.getNameHash())
                .sorted()
                .toArray();
        byte[] body = new StatusReport(Release.CURRENT, requireNonNull(health), hashes).encodeBody();
        if (!Arrays.equals(body, publishedBody) || !Objects.equals(publishedHeader, store.findHeader(id))) {
            store.publishBody(id, body);
            publishedBody = body;
            publishedHeader = store.findHeader(id);
        }
    }
}
