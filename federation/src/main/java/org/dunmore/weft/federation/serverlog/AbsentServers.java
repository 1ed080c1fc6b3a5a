package org.dunmore.weft.federation.serverlog;

import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The servers that no longer count as holders of their rooms, because they are revoked or have long been unreachable. */
final class AbsentServers {
    /** Longer than a usual split, because each room that loses its last holder enters the log with its whole history. */
    private static final long ABSENCE_MILLIS = 86_400_000;

    private static final long CHECK_INTERVAL_MILLIS = 5000;

    private final Scheduler scheduler;
    private final Directory directory;
    private Set<String> reportedNames = Set.of();
    private long nextCheckMillis = Scheduler.DISTANT_PAST;

    AbsentServers(Scheduler scheduler, Directory directory) {
        this.scheduler = scheduler;
        this.directory = directory;
    }

    boolean containsName(String serverName) {
        var certificate = directory.findCertificate(serverName);
        if (certificate == null) {
            return false;
        }
        Peer peer = directory.getPeer(serverName);
        return !directory.isCurrent(certificate)
                || (peer.isUnreachable() && scheduler.getNow() - peer.getUnreachableSinceMillis() >= ABSENCE_MILLIS);
    }

    /** Returns whether a server has become absent since the last check. */
    boolean detectNewAbsence() {
        if (scheduler.getNow() < nextCheckMillis) {
            return false;
        }
        nextCheckMillis = scheduler.getNow() + CHECK_INTERVAL_MILLIS;
        Set<String> previousNames = reportedNames;
        reportedNames = directory.getPeers().stream()
                .map(Peer::getName)
                .filter(this::containsName)
                .collect(Collectors.toSet());
        return !previousNames.containsAll(reportedNames);
    }
}
