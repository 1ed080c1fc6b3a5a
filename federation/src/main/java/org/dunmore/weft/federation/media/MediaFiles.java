package org.dunmore.weft.federation.media;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.federation.wire.MediaId;
import org.jspecify.annotations.Nullable;

/** The stored files of one server. Operations run in the order of the calls, and complete as inputs of the protocol. */
public interface MediaFiles {
    /** Returns the user who uploaded the file to this server or for whom it is retained, or null. */
    @Nullable
    String findUploader(MediaId id);

    /** Returns whether the file is an upload because of {@link #retainFile}. */
    boolean isRetained(MediaId id);

    /** Returns the length of the largest file that this server fetches. */
    long getMaxFetchedBytes();

    /** Completes with the manifest if the whole file is stored. */
    CompletableFuture<Optional<MediaManifest>> findManifest(MediaId id);

    /** Fails unless the file is stored and contains the range. */
    CompletableFuture<byte[]> readRange(MediaId id, int offset, int length);

    /**
     * Reserves space for a file until {@link #closePartialFile}, and completes with the length that is already stored.
     * Fails if there is no space.
     */
    CompletableFuture<Integer> openPartialFile(MediaId id, MediaManifest manifest);

    /**
     * Appends {@code bytes}, which lie within one block. The last range completes the file. Fails if {@code offset} is not
     * the stored length, or if the range ends a block with a wrong hash, which is then discarded.
     */
    CompletableFuture<?> appendRange(MediaId id, MediaManifest manifest, int offset, byte[] bytes);

    void closePartialFile(MediaId id);

    /** Makes a fetched file an upload of {@code userId}, who has forwarded it, so that it is backed up and never evicted. */
    void retainFile(MediaId id, MediaManifest manifest, String userId);

    /**
     * Frees the quota that a retained file takes. The file is then retained for the first of {@code forwarderIds} whose quota
     * has room for it, or else returns to the cache.
     */
    CompletableFuture<?> releaseFile(MediaId id, List<String> forwarderIds);

    /** Durably deletes the file, whole or partial, and its thumbnails. */
    CompletableFuture<?> deleteFile(MediaId id);
}
