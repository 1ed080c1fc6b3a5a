package org.dunmore.weft.federation.peer;

import java.util.List;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Connects to the configured seed addresses: once after a start, and again while the directory may be incomplete. */
final class SeedDialer {
    private static final long DIAL_TIMEOUT_MILLIS = 10_000;

    private static final class Seed {
        final String address;
        final Backoff backoff;
        boolean needed = true;
        boolean dialEnded;
        long connectionId;
        int roundTripMillis;

        Seed(String address, boolean metered) {
            this.address = address;
            backoff = new Backoff(250, metered ? 120_000 : 15_000);
        }
    }

    private final Scheduler scheduler;
    private final PeerManager manager;
    private final List<Seed> seeds;
    private final Alarm alarm;

    SeedDialer(NodeContext context, PeerManager manager) {
        scheduler = context.scheduler();
        this.manager = manager;
        NodeSettings settings = context.settings();
        seeds = settings.seeds().stream()
                .filter(address -> !settings.addresses().contains(address))
                .map(address -> new Seed(address, settings.metered()))
                .toList();
        alarm = new Alarm(scheduler, this::startDials);
        alarm.wakeNow();
    }

    /** Asks for one more connection to each seed, as soon as its backoff allows. */
    void requestConnections() {
        for (Seed seed : seeds) {
            seed.needed |= !manager.isConnectedToAddress(seed.address);
        }
        alarm.wakeNow();
    }

    boolean isFirstDialPending() {
        return seeds.stream().anyMatch(seed -> seed.connectionId != 0 && !seed.dialEnded);
    }

    void handleDialed(long connectionId, int roundTripMillis) {
        Seed seed = findSeed(connectionId);
        if (seed != null) {
            seed.roundTripMillis = roundTripMillis;
            scheduler.emitEffect(new Effect.Secure(connectionId));
        }
    }

    /** Ends a dial whose handshake completed, and returns its round trip; -1 if it was not for a seed. */
    int handleSecured(long connectionId) {
        Seed seed = findSeed(connectionId);
        if (seed == null) {
            return -1;
        }
        seed.needed = false;
        handleClosed(connectionId);
        return seed.roundTripMillis;
    }

    void handleClosed(long connectionId) {
        Seed seed = findSeed(connectionId);
        if (seed != null) {
            seed.connectionId = 0;
            seed.dialEnded = true;
            seed.backoff.recordFailure(scheduler.getNow());
            alarm.wakeNow();
        }
    }

    private void startDials() {
        long now = scheduler.getNow();
        for (Seed seed : seeds) {
            seed.needed &= !manager.isConnectedToAddress(seed.address);
            if (!seed.needed || seed.connectionId != 0) {
                continue;
            }
            if (now < seed.backoff.getEndMillis()) {
                alarm.wakeAt(seed.backoff.getEndMillis());
                continue;
            }
            Peer peer = manager.getDirectory().findPeerByAddress(seed.address);
            if (peer != null) {
                // A dial of its own could replace the connection over which a room has begun to heal.
                manager.getDialer().renewDemand(peer, Dialer.Demand.CONNECT);
                seed.backoff.recordFailure(now);
                alarm.wakeAt(seed.backoff.getEndMillis());
                continue;
            }
            long connectionId = manager.allocateConnectionId();
            seed.connectionId = connectionId;
            scheduler.emitEffect(new Effect.Dial(connectionId, seed.address));
            scheduler.scheduleAction(now + DIAL_TIMEOUT_MILLIS, () -> {
                if (seed.connectionId == connectionId) {
                    scheduler.emitEffect(new Effect.Close(connectionId));
                    handleClosed(connectionId);
                }
            });
        }
    }

    private @Nullable Seed findSeed(long connectionId) {
        return seeds.stream()
                .filter(seed -> seed.connectionId == connectionId)
                .findFirst()
                .orElse(null);
    }
}
