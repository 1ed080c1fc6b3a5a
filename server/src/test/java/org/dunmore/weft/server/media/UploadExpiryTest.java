package org.dunmore.weft.server.media;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.config.MediaConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Time is simulated. */
class UploadExpiryTest {
    private static final MediaConfig CONFIG = new MediaConfig(1 << 20, 0, 0, 1 << 20);

    private final UploadLedger ledger = new UploadLedger(new MemoryStore(), CONFIG);
    private final MediaId citedId = MediaId.fromHash(Sha256.hash(new byte[1]));
    private final MediaId uncitedId = MediaId.fromHash(Sha256.hash(new byte[2]));
    private final MediaId unlistedId = MediaId.fromHash(Sha256.hash(new byte[3]));

    @TempDir
    Path dataDirectory;

    /** The clock showed 1970 at the uploads, and the server restarts every day. */
    @Test
    void uncitedUploadsExpireAfterSevenDaysOfRunningTime() throws IOException {
        MediaDirectory directory = new MediaDirectory(dataDirectory);
        Files.createDirectories(directory.getUploads());
        for (MediaId id : new MediaId[] {citedId, uncitedId, unlistedId}) {
            Files.createFile(directory.getUploads().resolve(id.text()));
        }
        ledger.addEntry(new UploadLedger.Entry(citedId, "@alice:north", 1, 0, 0));
        ledger.addEntry(new UploadLedger.Entry(uncitedId, "@alice:north", 1, 0, 0));

        for (int day = 0; day < 7; day++) {
            runForOneDay(directory);
        }
        assertThat(directory.listUploadIds()).hasSize(3);
        runForOneDay(directory);
        assertThat(directory.listUploadIds()).containsExactly(citedId);
    }

    private void runForOneDay(MediaDirectory directory) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        try (MediaWorker worker = new MediaWorker("test-media", Runnable::run)) {
            UploadExpiry expiry = new UploadExpiry(
                    channel.eventLoop(),
                    ledger,
                    new MediaStore(directory, CONFIG, ledger, worker, _ -> {}),
                    entry -> entry.id().equals(citedId),
                    () -> false);
            expiry.adoptUnlistedUploads(directory);
            expiry.scheduleSweep();
            for (int minute = 0; minute < 24 * 60; minute++) {
                channel.advanceTimeBy(1, TimeUnit.MINUTES);
                channel.runScheduledPendingTasks();
            }
            worker.submitAction(() -> {}).join();
        }
    }
}
