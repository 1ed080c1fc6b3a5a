package org.dunmore.weft.server.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.config.MediaConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MediaStoreTest {
    @TempDir
    Path directory;

    @Test
    void alteredManifestsAndBlocksAreRefused() {
        byte[] content = {1, 2, 3, 4};
        MediaManifest manifest = new MediaManifest(
                new byte[MediaManifest.SALT_BYTES], "text/plain", "a.txt", content.length, Sha256.hash(content));
        MediaId id = manifest.computeId();
        for (int index = 0; index < manifest.encode().length; index++) {
            byte[] altered = manifest.encode();
            altered[index]++;
            assertThatThrownBy(() -> MediaManifest.decode(altered, id)).isInstanceOf(MalformedDataException.class);
        }

        MediaConfig config = new MediaConfig(1 << 20, 0, 0, 1 << 20);
        try (MediaWorker worker = new MediaWorker("test-media", Runnable::run)) {
            MediaStore store = new MediaStore(
                    new MediaDirectory(directory),
                    config,
                    new UploadLedger(new MemoryStore(), config),
                    worker,
                    _ -> {});
            assertThat(store.openPartialFile(id, manifest).join()).isZero();
            store.appendRange(id, manifest, 0, new byte[] {1, 9}).join();
            assertThat(store.openPartialFile(id, manifest).join()).isEqualTo(2);
            assertThatThrownBy(store.appendRange(id, manifest, 2, new byte[] {3, 4})::join)
                    .hasMessageContaining("does not match its hash");
            assertThat(store.findManifest(id).join()).isEmpty();

            assertThat(store.openPartialFile(id, manifest).join()).isZero();
            store.appendRange(id, manifest, 0, content).join();
            assertThat(store.readRange(id, 0, content.length).join()).isEqualTo(content);
            assertThatThrownBy(store.readRange(id, 1, content.length)::join).hasMessageContaining("outside the file");
        }
    }
}
