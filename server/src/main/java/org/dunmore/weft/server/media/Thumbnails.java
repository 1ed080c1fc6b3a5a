package org.dunmore.weft.server.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.http.MatrixException;

/** Serves cached thumbnails, and renders missing ones one at a time, with users taking turns. Use it on the event loop. */
final class Thumbnails {
    private static final int MAX_REFUSAL_COUNT = 1024;
    private static final Duration REFUSAL_LIFETIME = Duration.ofMinutes(10);

    private record Key(MediaId id, ThumbnailSize size) {}

    private record Refusal(MatrixException error, long expiryNanos) {}

    private final MediaStore store;
    private final MediaWorker worker;
    private final Map<MediaId, Refusal> refusals = new LruMap<>(MAX_REFUSAL_COUNT);
    private final Map<Key, CompletableFuture<byte[]>> jobs = new HashMap<>();

    /** Each job starts after the same user's previous one, so the worker's queue holds one job for each user. */
    private final Map<String, CompletableFuture<byte[]>> lastJobsByUser = new HashMap<>();

    Thumbnails(MediaStore store, MediaWorker worker) {
        this.store = store;
        this.worker = worker;
    }

    CompletableFuture<byte[]> getThumbnail(MediaId id, ThumbnailSize size, String userId) {
        return store.findThumbnail(id, size)
                .thenCompose(cached -> cached.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> enqueueJob(new Key(id, size), userId)));
    }

    private CompletableFuture<byte[]> enqueueJob(Key key, String userId) {
        CompletableFuture<byte[]> existing = jobs.get(key);
        if (existing != null) {
            return existing;
        }
        CompletableFuture<byte[]> job = lastJobsByUser
                .getOrDefault(userId, completedFuture(new byte[0]))
                .handle((_, _) -> key)
                .thenCompose(this::renderThumbnail);
        jobs.put(key, job);
        lastJobsByUser.put(userId, job);
        return job.whenComplete((_, _) -> {
            jobs.remove(key, job);
            lastJobsByUser.remove(userId, job);
        });
    }

    private CompletableFuture<byte[]> renderThumbnail(Key key) {
        Refusal refusal = refusals.get(key.id);
        if (refusal != null && System.nanoTime() - refusal.expiryNanos < 0) {
            throw refusal.error;
        }
        return store.locateFile(key.id)
                .thenCompose(path -> worker.submitTask(() -> ThumbnailRenderer.renderThumbnail(path, key.size))
                        .whenComplete((image, failure) -> {
                            if (failure == null) {
                                store.storeThumbnail(key.id, key.size, image);
                            } else if (failure instanceof MatrixException error) {
                                refusals.put(
                                        key.id, new Refusal(error, System.nanoTime() + REFUSAL_LIFETIME.toNanos()));
                            }
                        }));
    }
}
