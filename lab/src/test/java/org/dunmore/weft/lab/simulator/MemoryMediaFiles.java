package org.dunmore.weft.lab.simulator;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.federation.media.MediaFiles;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;

/** The files of a simulated server. All consist of zeros, so only their lengths are kept. */
final class MemoryMediaFiles implements MediaFiles {
    private final Simulation simulation;
    private final SimulatedServer server;
    private final Map<MediaId, MediaManifest> manifests = new HashMap<>();
    private final Map<MediaId, Integer> storedLengths = new HashMap<>();
    private final Map<MediaId, String> uploaders = new HashMap<>();
    private final Set<MediaId> retainedIds = new HashSet<>();
    private boolean diskFull;
    private long maxFetchedBytes = MediaManifest.MAX_LENGTH;

    MemoryMediaFiles(Simulation simulation, SimulatedServer server) {
        this.simulation = simulation;
        this.server = server;
    }

    MediaId addUpload(String userId, int length) {
        byte[] salt = new byte[MediaManifest.SALT_BYTES];
        simulation.getRandom().nextBytes(salt);
        MediaManifest manifest = new MediaManifest(
                salt, "", "", length, new byte[Math.ceilDiv(length, MediaManifest.BLOCK_BYTES) * Sha256.BYTES]);
        MediaId id = manifest.computeId();
        manifests.put(id, manifest);
        storedLengths.put(id, length);
        uploaders.put(id, userId);
        return id;
    }

    /** Copies the upload {@code id} from {@code source}, as the server log returns it after a wipe. */
    void restoreUpload(MemoryMediaFiles source, MediaId id) {
        manifests.put(id, source.manifests.get(id));
        storedLengths.put(id, source.getStoredLength(id));
        uploaders.put(id, source.findUploader(id));
    }

    void setDiskFull(boolean value) {
        diskFull = value;
    }

    void setMaxFetchedBytes(long value) {
        maxFetchedBytes = value;
    }

    int getStoredLength(MediaId id) {
        return storedLengths.getOrDefault(id, 0);
    }

    boolean hasFile(MediaId id) {
        return manifests.containsKey(id)
                && getStoredLength(id) == manifests.get(id).length();
    }

    @Override
    public String findUploader(MediaId id) {
        return uploaders.get(id);
    }

    @Override
    public long getMaxFetchedBytes() {
        return maxFetchedBytes;
    }

    @Override
    public CompletableFuture<Optional<MediaManifest>> findManifest(MediaId id) {
        return completeLater(hasFile(id) ? Optional.of(manifests.get(id)) : Optional.empty());
    }

    @Override
    public CompletableFuture<byte[]> readRange(MediaId id, int offset, int length) {
        return hasFile(id) ? completeLater(new byte[length]) : failLater("the file is not stored");
    }

    @Override
    public CompletableFuture<Integer> openPartialFile(MediaId id, MediaManifest manifest) {
        if (diskFull) {
            return failLater("the disk is full");
        }
        manifests.put(id, manifest);
        return completeLater(getStoredLength(id));
    }

    @Override
    public CompletableFuture<?> appendRange(MediaId id, MediaManifest manifest, int offset, byte[] bytes) {
        if (diskFull) {
            return failLater("the disk is full");
        }
        return offset == getStoredLength(id)
                ? completeLater(storedLengths.merge(id, bytes.length, Integer::sum))
                : CompletableFuture.failedFuture(new MalformedDataException("offset is not the stored length"));
    }

    @Override
    public void closePartialFile(MediaId id) {}

    @Override
    public void retainFile(MediaId id, MediaManifest manifest, String userId) {
        if (uploaders.putIfAbsent(id, userId) == null) {
            retainedIds.add(id);
        }
    }

    @Override
    public boolean isRetained(MediaId id) {
        return retainedIds.contains(id);
    }

    @Override
    public CompletableFuture<?> releaseFile(MediaId id, List<String> forwarderIds) {
        retainedIds.remove(id);
        uploaders.remove(id);
        forwarderIds.forEach(userId -> retainFile(id, manifests.get(id), userId));
        return completeLater(null);
    }

    @Override
    public CompletableFuture<?> deleteFile(MediaId id) {
        return completeLater(storedLengths.remove(id));
    }

    private <T> CompletableFuture<T> failLater(String message) {
        return completeLater(message).thenCompose(_ -> CompletableFuture.failedFuture(new IOException(message)));
    }

    private <T> CompletableFuture<T> completeLater(T value) {
        CompletableFuture<T> result = new CompletableFuture<>();
        ServerProcess process = server.getProcess();
        simulation.scheduleAction(0, () -> process.runTask(() -> result.complete(value)));
        return result;
    }
}
