package org.dunmore.weft.server.media;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The quota of the cache directory, which evicts the least recently used files. Use it from one thread. */
final class MediaCache {
    private final MediaDirectory directory;
    private final long capacityBytes;

    /** In access order. */
    private final Map<String, Long> chargedBytesByName = new LinkedHashMap<>(16, 0.75f, true);

    private final Set<String> pinnedNames = new HashSet<>();
    private long usedBytes;

    MediaCache(MediaDirectory directory, long capacityBytes) {
        this.directory = directory;
        this.capacityBytes = capacityBytes;
    }

    /** Reads the existing files, whose order of use is taken to be that of their modification. */
    void loadEntries() throws IOException {
        record Entry(String name, long length, long modifiedMillis) {}
        MediaDirectory.listMediaFiles(directory.getCache()).keySet().stream()
                .map(Path::toFile)
                .map(file -> new Entry(file.getName(), file.length(), file.lastModified()))
                .sorted(Comparator.comparingLong(Entry::modifiedMillis))
                .forEach(entry -> recordEntry(entry.name, entry.length));
        evictEntries(0);
    }

    /** Returns the path of the entry {@code name}, and marks it as used. */
    Path accessEntry(String name) {
        var _ = chargedBytesByName.get(name);
        return directory.getCache().resolve(name);
    }

    /** Makes room for an entry of {@code length} bytes, and returns false if that is impossible. */
    boolean tryReserveEntry(String name, long length) throws IOException {
        boolean fits = evictEntries(MediaDirectory.getChargedBytes(length) - chargedBytesByName.getOrDefault(name, 0L));
        if (fits) {
            recordEntry(name, length);
        }
        return fits;
    }

    void recordEntry(String name, long length) {
        long chargedBytes = MediaDirectory.getChargedBytes(length);
        usedBytes += chargedBytes - requireNonNullElse(chargedBytesByName.put(name, chargedBytes), 0L);
    }

    /** Protects the entry from eviction until {@link #unpinEntry}. */
    void pinEntry(String name) {
        pinnedNames.add(name);
    }

    void unpinEntry(String name) {
        pinnedNames.remove(name);
    }

    void deleteEntry(String name) throws IOException {
        Files.deleteIfExists(directory.getCache().resolve(name));
        usedBytes -= requireNonNullElse(chargedBytesByName.remove(name), 0L);
    }

    private boolean evictEntries(long requiredBytes) throws IOException {
        long pinnedBytes = pinnedNames.stream()
                .mapToLong(name -> chargedBytesByName.getOrDefault(name, 0L))
                .sum();
        if (pinnedBytes + requiredBytes > capacityBytes
                || !directory.hasFreeSpace(directory.getCache(), requiredBytes - (usedBytes - pinnedBytes))) {
            return false;
        }
        while (usedBytes + requiredBytes > capacityBytes
                || !directory.hasFreeSpace(directory.getCache(), requiredBytes)) {
            Optional<String> oldest = chargedBytesByName.keySet().stream()
                    .filter(name -> !pinnedNames.contains(name))
                    .findFirst();
            if (oldest.isEmpty()) {
                return false;
            }
            deleteEntry(oldest.get());
        }
        return true;
    }
}
