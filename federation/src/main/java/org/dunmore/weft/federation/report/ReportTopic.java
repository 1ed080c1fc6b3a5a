package org.dunmore.weft.federation.report;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Report;

/** What all links share for one kind of report. It limits how often the changes of one origin are offered. */
final class ReportTopic {
    private static final double REPLACEMENTS_PER_SECOND = 1.0 / 30;
    private static final int STATUS_REPLACEMENT_BURST = 8;
    private static final int USERS_REPLACEMENT_BURST = 256;

    final ReportStore store;
    final ReportBudget budget;

    /** Until when each requested report is requested from no second peer. */
    final Map<Report.Id, Long> requestDeadlines = new HashMap<>();

    private final Map<Long, TokenBucket> replacementsByOrigin = new HashMap<>();
    private final BitSet changedIndexes = new BitSet();
    private int offeredCount;

    ReportTopic(NodeContext context, PeerManager peers, Report.Kind kind, IntConsumer changeListener) {
        store = new ReportStore(context, peers, kind, changeListener.andThen(changedIndexes::set));
        budget = new ReportBudget(context, kind);
        offeredCount = store.countReports();
    }

    /** Removes and returns the indexes of the changed reports that may now be offered. */
    BitSet pollChanges(long now) {
        int burst = store.getKind() == Report.Kind.STATUS ? STATUS_REPLACEMENT_BURST : USERS_REPLACEMENT_BURST;
        BitSet indexes = new BitSet();
        for (int index = changedIndexes.nextSetBit(0); index >= 0; index = changedIndexes.nextSetBit(index + 1)) {
            indexes.set(
                    index,
                    index >= offeredCount
                            || replacementsByOrigin
                                    .computeIfAbsent(
                                            store.getHeader(index).id().originHash(),
                                            _ -> new TokenBucket(REPLACEMENTS_PER_SECOND, burst))
                                    .tryAcquire(now));
        }
        offeredCount = store.countReports();
        changedIndexes.andNot(indexes);
        return indexes;
    }
}
