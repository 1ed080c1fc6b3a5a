package org.dunmore.weft.server.media;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.wire.MediaId;
import org.jspecify.annotations.Nullable;

/** Verifies every upload in the background, and fetches a damaged or missing one while other servers still cache it. */
record UploadScrubber(
        EventLoop eventLoop,
        UploadLedger ledger,
        MediaDirectory directory,
        MediaStore store,
        MediaService service,
        MediaWorker worker) {
    private static final Duration FIRST_PASS_DELAY = Duration.ofSeconds(30);
    private static final Duration PASS_INTERVAL = Duration.ofHours(20);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(20);

    /** About a megabyte a second. */
    private static final int BYTES_PER_MILLISECOND = 1000;

    void scheduleFirstPass() {
        scheduleUpload(null, FIRST_PASS_DELAY.toMillis());
    }

    private void scheduleUpload(@Nullable MediaId previousId, long delayMillis) {
        var _ = eventLoop.schedule(() -> scrubNextUpload(previousId), delayMillis, TimeUnit.MILLISECONDS);
    }

    private void scrubNextUpload(@Nullable MediaId previousId) {
        List<UploadLedger.Entry> entries = ledger.listEntries(previousId, 1);
        if (entries.isEmpty()) {
            scheduleUpload(null, PASS_INTERVAL.toMillis());
            return;
        }
        UploadLedger.Entry entry = entries.getFirst();
        var _ = worker.submitTask(() -> directory.hasIntactUpload(entry.id()))
                .thenCompose(isIntact -> isIntact ? CompletableFuture.completedFuture(null) : replaceUpload(entry))
                .whenComplete((_, _) -> scheduleUpload(entry.id(), entry.chargedBytes() / BYTES_PER_MILLISECOND));
    }

    /** The first step moves a damaged file away, and fails. */
    private CompletableFuture<Optional<MediaManifest>> replaceUpload(UploadLedger.Entry entry) {
        return store.locateFile(entry.id())
                .handle((_, _) -> entry.id())
                .thenCompose(id -> service.openFile(id, entry.userId(), FETCH_TIMEOUT.toMillis()));
    }
}
