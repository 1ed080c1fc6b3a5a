package org.dunmore.weft.federation.peer;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Requests connections to the configured seed addresses: after a start, periodically, and while the directory may be
 * incomplete. Any descriptor can list a seed's address, so only a dial of that address shows which server the seed is.
 */
final class Seeds {
    private static final long POLL_MILLIS = 1000;

    private static final long MIN_REFRESH_INTERVAL_MILLIS = 900_000;
    /** Limits the refreshes of all servers to about 900 bit/s at each seed. */
    private static final long REFRESH_MILLIS_PER_SERVER = 30_000;

    private static final int METERED_REFRESH_FACTOR = 32;

    private static final int MAX_SERVERS_FOR_SEED_LINKS = 128;

    /** After a seed at a camp has answered again, a server of a large site has this long to connect instead. */
    private static final long CAMP_DELAY_MILLIS = 5000;

    private static final class Seed {
        final String address;
        final Peer placeholder;
        /** The placeholder until a dial of {@code address} has completed. */
        Peer peer;

        boolean needed = true;

        /** Whether the need is only that this server has no connection, which any other seed meets too. */
        boolean reconnects;

        Seed(String address) {
            this.address = address;
            placeholder = Peer.createSeedPlaceholder(address);
            peer = placeholder;
        }
    }

    private final NodeContext context;
    private final ConnectionPlanner planner;
    private final Collection<Connection> connections;
    private final Collection<Peer> peers;
    private final List<Seed> seeds;
    private final Alarm alarm;

    /** {@code connections} and {@code peers} are views of the open connections and of all peers. */
    Seeds(NodeContext context, ConnectionPlanner planner, Collection<Connection> connections, Collection<Peer> peers) {
        this.peers = peers;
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
        scheduleRefresh(context.scheduler().getNow(), 1 + context.scheduler().drawFraction());
    }

    /** Requests one more connection to each seed that has none. */
    void requestConnections() {
        for (Seed seed : seeds) {
            seed.needed = !seed.peer.getName().equals(context.getServerName());
            seed.reconnects = connections.isEmpty();
        }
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

    boolean isSeed(Peer peer) {
        return seeds.stream().anyMatch(seed -> seed.peer.equals(peer));
    }

    /** Returns whether {@code peer} is a seed of a federation so large that servers must take their lasting links elsewhere. */
    boolean isCrowdedSeed(Peer peer) {
        return isCrowded() && isSeed(peer);
    }

    boolean isCrowded() {
        return peers.size() > MAX_SERVERS_FOR_SEED_LINKS;
    }

    /** Returns whether there is a seed, and the server at each seed's address passes {@code predicate}. */
    boolean matchesAllSeeds(Predicate<Peer> predicate) {
        return !seeds.isEmpty() && seeds.stream().allMatch(seed -> predicate.test(seed.peer));
    }

    /** Returns whether the first dial of a seed has neither completed nor failed. */
    boolean isFirstDialPending() {
        return seeds.stream()
                .anyMatch(seed -> seed.peer.isSeedPlaceholder()
                        && seed.peer.getLastFailedAttemptMillis() == Scheduler.DISTANT_PAST);
    }

    /** Returns whether a requested seed has neither connected nor failed. */
    boolean hasReachableUnconnectedSeed() {
        return seeds.stream().anyMatch(seed -> seed.needed && !seed.peer.isConnected() && !seed.peer.hasFailed());
    }

    /**
     * Compares the directory with the seeds' once {@code intervalFactor} intervals have passed since {@code lastMillis},
     * in case all connected peers withhold a record. The interval grows while the directory does.
     */
    private void scheduleRefresh(long lastMillis, double intervalFactor) {
        Scheduler scheduler = context.scheduler();
        boolean metered = context.settings().metered() || seeds.stream().anyMatch(seed -> seed.peer.isMetered());
        long intervalMillis = Math.max(MIN_REFRESH_INTERVAL_MILLIS, REFRESH_MILLIS_PER_SERVER * peers.size())
                * (metered ? METERED_REFRESH_FACTOR : 1);
        long dueMillis = lastMillis + (long) (intervalFactor * intervalMillis);
        if (scheduler.getNow() < dueMillis) {
            scheduler.scheduleAction(dueMillis, () -> scheduleRefresh(lastMillis, intervalFactor));
        } else {
            requestConnections();
            scheduleRefresh(scheduler.getNow(), intervalFactor);
        }
    }

    private void renewRequests() {
        for (Seed seed : seeds) {
            boolean yields = seed.needed && seed.reconnects && isAtCamp(seed.peer);
            seed.needed &= !seed.peer.isConnected() && !(yields && hasConnectionToLargeSite());
            if (!seed.needed) {
                continue;
            }
            if (!seed.peer.getDialAddresses().contains(seed.address)) {
                seed.peer = seed.placeholder;
            }
            boolean urgent = seed.peer.failureCount == 0 || connections.isEmpty();
            DialPriority priority = urgent ? DialPriority.REQUIRED : DialPriority.LAZY;
            if (yields && seed.peer.isUnreachable()) {
                planner.requestProbe(seed.peer, priority);
            } else if (!yields || context.scheduler().getNow() - seed.peer.getRecoveredMillis() >= CAMP_DELAY_MILLIS) {
                planner.requestConnection(seed.peer, priority);
            }
            alarm.wakeAfter(POLL_MILLIS);
        }
    }

    /** Returns whether {@code seed} is at a camp and another seed at a large site. Each returning server would cost that camp a handshake. */
    private boolean isAtCamp(Peer seed) {
        return !seed.getSiteLabel().isEmpty()
                && !isAtLargeSite(seed)
                && seeds.stream().anyMatch(other -> isAtLargeSite(other.peer));
    }

    private boolean hasConnectionToLargeSite() {
        return connections.stream().anyMatch(connection -> isAtLargeSite(connection.getPeer()));
    }

    private boolean isAtLargeSite(Peer peer) {
        return !peer.getSiteLabel().isEmpty()
                && peers.stream()
                                .filter(other -> other.getSiteLabel().equals(peer.getSiteLabel()))
                                .count()
                        > SiteMap.MAX_CAMP_SIZE;
    }
}
