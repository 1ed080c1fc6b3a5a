package org.dunmore.weft.federation.serverlog;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The servers that no longer count as holders of their rooms, because they are revoked or have long been unreachable. */
final class AbsentServers {
    /** Longer than a usual split, because each room that loses its last holder enters the log with its whole history. */
    private static final long ABSENCE_MILLIS = 86_400_000;

    private static final long CHECK_INTERVAL_MILLIS = 5000;

    /** Stored durations are multiples of this, so a restart loses less than this much of an absence. */
    private static final long SAVE_INTERVAL_MILLIS = 600_000;

    private final Scheduler scheduler;
    private final KeyValueStore store;
    private final BooleanSupplier storageAvailable;

    /** The rows of {@link Table#ABSENCE_DURATIONS}: the running time for which each server has been unreachable. */
    private final Map<String, Long> storedMillisByName = new HashMap<>();

    /** {@link #storedMillisByName} at the start, without the servers that a check has since found connected. */
    private final Map<String, Long> initialMillisByName;

    private final Directory directory;
    private Set<String> reportedNames = Set.of();
    private long nextCheckMillis = Scheduler.DISTANT_PAST;

    AbsentServers(Scheduler scheduler, KeyValueStore store, BooleanSupplier storageAvailable, Directory directory) {
        this.scheduler = scheduler;
        this.store = store;
        this.storageAvailable = storageAvailable;
        this.directory = directory;
        store.scanPrefix(Table.ABSENCE_DURATIONS.createKey(), (key, value) -> {
            storedMillisByName.put(
                    new ByteReader(key, 1, key.length).readTrustedString(), ByteReader.getLong(value, 0));
            return true;
        });
        initialMillisByName = new HashMap<>(storedMillisByName);
    }

    boolean containsName(String serverName) {
        var certificate = directory.findCertificate(serverName);
        if (certificate == null) {
            return false;
        }
        Peer peer = directory.getPeer(serverName);
        return !directory.isCurrent(certificate)
                || (peer.isUnreachable() && measureAbsenceMillis(peer) >= ABSENCE_MILLIS);
    }

    /** Returns whether a server has become absent since the last check. */
    boolean detectNewAbsence() {
        if (scheduler.getNow() < nextCheckMillis) {
            return false;
        }
        nextCheckMillis = scheduler.getNow() + CHECK_INTERVAL_MILLIS;
        if (storageAvailable.getAsBoolean()) {
            directory.getPeers().forEach(this::saveAbsence);
        }
        Set<String> previousNames = reportedNames;
        reportedNames = directory.getPeers().stream()
                .map(Peer::getName)
                .filter(this::containsName)
                .collect(Collectors.toSet());
        return !previousNames.containsAll(reportedNames);
    }

    /** Returns the running time since {@code peer} became unreachable, including that of earlier processes. */
    private long measureAbsenceMillis(Peer peer) {
        long earlierMillis = initialMillisByName.getOrDefault(peer.getName(), 0L);
        return earlierMillis + (peer.isUnreachable() ? scheduler.getNow() - peer.getUnreachableSinceMillis() : 0);
    }

    private void saveAbsence(Peer peer) {
        // An answered dial is no proof, because a proxy accepts it for a dead server.
        if (peer.isConnected()) {
            initialMillisByName.remove(peer.getName());
        }
        if (peer.findCurrentKey() == null) {
            return;
        }
        long millis =
                Math.min(measureAbsenceMillis(peer), ABSENCE_MILLIS) / SAVE_INTERVAL_MILLIS * SAVE_INTERVAL_MILLIS;
        if (millis == storedMillisByName.getOrDefault(peer.getName(), 0L)) {
            return;
        }
        storedMillisByName.put(peer.getName(), millis);
        byte[] key =
                Table.ABSENCE_DURATIONS.startKey().writeString(peer.getName()).toByteArray();
        if (millis == 0) {
            store.delete(key);
        } else {
            store.put(key, new ByteWriter().writeLong(millis).toByteArray());
        }
        scheduler.runAfterSync(() -> {});
    }
}
