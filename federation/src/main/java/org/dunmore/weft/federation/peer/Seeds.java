package org.dunmore.weft.federation.peer;

import java.util.Collection;
import java.util.List;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Requests connections to the configured seed addresses: once after a start, and again while the directory may be
 * incomplete. Any descriptor can list a seed's address, so only a dial of that address shows which server the seed is.
 */
final class Seeds {
    private static final long POLL_MILLIS = 1000;

    private static final class Seed {
        final String address;
        final Peer placeholder;
        /** The placeholder until a dial of {@code address} has completed. */
        Peer peer;

        boolean needed = true;

        Seed(String address) {
            this.address = address;
            placeholder = Peer.createSeedPlaceholder(address);
            peer = placeholder;
        }
    }

    private final NodeContext context;
    private final ConnectionPlanner planner;
    private final Collection<Connection> connections;
    private final List<Seed> seeds;
    private final Alarm alarm;

    /** {@code connections} is a view of the open connections. */
    Seeds(NodeContext context, ConnectionPlanner planner, Collection<Connection> connections) {
        this.context = context;
        this.planner = planner;
        this.connections = connections;
        NodeSettings settings = context.settings();
        seeds = settings.seeds().stream()
                .filter(address -> !settings.addresses().contains(address))
                .distinct()
                .map(Seed::new)
                .toList();
        alarm = new Alarm(context.scheduler(), this::renewRequests);
        alarm.wakeNow();
    }

    /** Requests one more connection to each seed that has none. */
    void requestConnections() {
        seeds.forEach(seed -> seed.needed = !seed.peer.getName().equals(context.getServerName()));
        alarm.wakeAfter(POLL_MILLIS / 10);
    }

    /** Records that a dial of {@code address} has authenticated {@code owner}. */
    void recordOwner(String address, Peer owner) {
        for (Seed seed : seeds) {
            if (seed.address.equals(address)) {
                planner.cancelNeed(seed.placeholder);
                seed.peer = owner;
                seed.needed = false;
            }
        }
    }

    /** Returns whether the first dial of a seed has neither completed nor failed. */
    boolean isFirstDialPending() {
        return seeds.stream()
                .anyMatch(seed -> seed.peer.isSeedPlaceholder()
                        && seed.peer.getLastFailedAttemptMillis() == Scheduler.DISTANT_PAST);
    }

    private void renewRequests() {
        for (Seed seed : seeds) {
            seed.needed &= !seed.peer.isConnected();
            if (!seed.needed) {
                continue;
            }
            if (!seed.peer.getDialAddresses().contains(seed.address)) {
                seed.peer = seed.placeholder;
            }
            boolean urgent = seed.peer.failureCount == 0 || connections.isEmpty();
            planner.requestConnection(seed.peer, urgent ? DialPriority.REQUIRED : DialPriority.LAZY);
            alarm.wakeAfter(POLL_MILLIS);
        }
    }
}
