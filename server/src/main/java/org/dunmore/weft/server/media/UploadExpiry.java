package org.dunmore.weft.server.media;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.dunmore.weft.federation.wire.MediaId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the uploads whose citations have been gone for {@link #LIFETIME}. It counts sweeps, because the clock may step. */
record UploadExpiry(
        EventLoop eventLoop,
        UploadLedger ledger,
        MediaStore store,
        Predicate<UploadLedger.Entry> isCited,
        BooleanSupplier isRecovering) {
    private static final Logger LOG = LoggerFactory.getLogger(UploadExpiry.class);
    private static final Duration LIFETIME = Duration.ofDays(7);
    private static final Duration SWEEP_INTERVAL = Duration.ofHours(1);
    private static final Duration SLICE_INTERVAL = Duration.ofMillis(200);
    private static final int SLICE_ENTRY_COUNT = 64;

    /** Gives an entry to each file in {@code directory} that has none, so that it is served and expires. Call it before any upload. */
    void adoptUnlistedUploads(MediaDirectory directory) {
        try {
            directory.listUnlistedUploads(ledger).forEach(ledger::addEntry);
        } catch (IOException e) {
            LOG.error("cannot list {}", directory.getUploads(), e);
        }
    }

    void scheduleSweep() {
        scheduleSlice(null, SWEEP_INTERVAL);
    }

    private void scheduleSlice(@Nullable MediaId previousId, Duration delay) {
        var _ = eventLoop.schedule(() -> sweepSlice(previousId), delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void sweepSlice(@Nullable MediaId previousId) {
        List<UploadLedger.Entry> entries = ledger.listEntries(previousId, SLICE_ENTRY_COUNT);
        // A restored server may have yet to fetch the citing events.
        if (entries.isEmpty() || isRecovering.getAsBoolean()) {
            scheduleSweep();
            return;
        }
        for (UploadLedger.Entry entry : entries) {
            if (isCited.test(entry)) {
                continue;
            }
            if (entry.uncitedSweepCount() < LIFETIME.dividedBy(SWEEP_INTERVAL)) {
                ledger.countUncitedSweep(entry);
            } else {
                var _ = store.deleteFile(entry.id());
            }
        }
        scheduleSlice(entries.getLast().id(), SLICE_INTERVAL);
    }
}
