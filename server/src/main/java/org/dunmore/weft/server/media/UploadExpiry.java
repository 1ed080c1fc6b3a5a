package org.dunmore.weft.server.media;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.ServerContext;
import org.jspecify.annotations.Nullable;

/** Deletes the uploads that no event has cited within {@link #LIFETIME}. */
record UploadExpiry(ServerContext context, UploadLedger ledger, MediaStore store, MediaService service) {
    private static final Duration LIFETIME = Duration.ofDays(7);
    private static final Duration SWEEP_INTERVAL = Duration.ofHours(1);
    private static final Duration SLICE_INTERVAL = Duration.ofMillis(200);
    private static final int SLICE_ENTRY_COUNT = 64;

    void scheduleSweep() {
        scheduleSlice(null, SWEEP_INTERVAL);
    }

    private void scheduleSlice(@Nullable MediaId previousId, Duration delay) {
        var _ = context.eventLoop().schedule(() -> sweepSlice(previousId), delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void sweepSlice(@Nullable MediaId previousId) {
        List<UploadLedger.Entry> entries = ledger.listEntries(previousId, SLICE_ENTRY_COUNT);
        // A restored server may have yet to fetch the citing events.
        if (entries.isEmpty() || context.gateway().getRecovery().getStatus().recovering()) {
            scheduleSweep();
            return;
        }
        long minUploadedMillis = context.time().getWallMillis() - LIFETIME.toMillis();
        for (UploadLedger.Entry entry : entries) {
            if (entry.uploadedMillis() < minUploadedMillis && !service.isCited(entry.id())) {
                var _ = store.deleteFile(entry.id());
            }
        }
        scheduleSlice(entries.getLast().id(), SLICE_INTERVAL);
    }
}
