package org.dunmore.weft.server.media;

import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.io.IOException;
import java.nio.file.Path;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;

/** The file that one response reads. It stays open, so that an eviction from the cache does not end the response. */
final class MediaDownload implements AutoCloseable {
    final MediaId id;

    private final MediaFile file;
    private final MediaManifest manifest;
    private int verifiedEndOffset;

    MediaDownload(MediaId id, MediaManifest manifest, Path path) throws IOException {
        this.id = id;
        this.manifest = manifest;
        file = MediaFile.openForReading(path);
    }

    /** Offsets must ascend. Throws {@link MalformedDataException} if a block that the range touches has a wrong hash. */
    byte[] readBytes(int offset, int length) throws IOException {
        while (verifiedEndOffset < offset + length) {
            int blockOffset = Math.max(offset, verifiedEndOffset);
            requireRule(file.isBlockValid(manifest, blockOffset), "a stored block does not match its hash");
            verifiedEndOffset = manifest.getBlockEnd(blockOffset);
        }
        return file.readBytes(offset, length);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
