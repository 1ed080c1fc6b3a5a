package org.dunmore.weft.federation.relay;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.jspecify.annotations.Nullable;

/**
 * Performs a protocol's effects on relayed connections, as its driver does on sockets. A dial succeeds once a relay
 * reports a connection to the target, and only {@link Effect.Secure} opens a circuit.
 */
final class TunnelProtocol extends ForwardingProtocol implements Tunnel.Owner {
    private static final long DIAL_POLL_MILLIS = 200;

    // The time for a direct connection to a caller that has an address, before its circuit is answered.
    private static final long CALLBACK_TIMEOUT_MILLIS = 1500;
    private static final int CALLBACK_TIMEOUT_ROUND_TRIPS = 3;

    /** An unfinished handshake holds up to 100 kB. */
    private static final int MAX_HANDSHAKES_PER_RELAY = 64;

    private final TlsSession.Factory sessionFactory;
    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Function<Peer, RouteFinder> finders;
    private final TrunkPolicy trunkPolicy;
    private final Alarm dialAlarm;
    private final Map<Long, Dial> dials = new LinkedHashMap<>();
    private final Long2ObjectOpenHashMap<Tunnel> tunnels = new Long2ObjectOpenHashMap<>();

    /** The connection IDs of the TCP dials that stay open in case their circuit over a trunk fails its handshake. */
    private final LongSet fallbackSocketIds = new LongOpenHashSet();

    private final Map<Peer, Set<Tunnel>> handshakesByRelay = new HashMap<>();
    private final SequencedSet<Tunnel> scheduledTunnels = new LinkedHashSet<>();
    private List<Effect> effects = new ArrayList<>();

    /** Set during {@link Protocol#onAccepted}, in which the node reports a connection whose ID is not yet known here. */
    private @Nullable Tunnel acceptedTunnel;

    /** {@code route} is null until the dial has succeeded. */
    private record Dial(Peer target, RouteFinder.@Nullable Route route) {}

    TunnelProtocol(
            Protocol delegate,
            TlsSession.Factory sessionFactory,
            Scheduler scheduler,
            PeerManager peers,
            Function<Peer, RouteFinder> finders,
            TrunkPolicy trunkPolicy) {
        super(delegate);
        this.trunkPolicy = trunkPolicy;
        this.sessionFactory = sessionFactory;
        this.scheduler = scheduler;
        this.peers = peers;
        this.finders = finders;
        dialAlarm = new Alarm(scheduler, this::advanceDials);
    }

    @Nullable
    Tunnel findTunnel(long connectionId) {
        return acceptedTunnel != null ? acceptedTunnel : tunnels.get(connectionId);
    }

    void scheduleDials() {
        dialAlarm.wakeNow();
    }

    /** Returns false at the limit, or if the directory lacks the caller, whose name is only the relay's claim until TLS completes. */
    boolean acceptTunnel(RelayLink relay, RelayMessage.Open request) {
        Peer caller = peers.getDirectory().findPeer(request.serverName());
        Set<Tunnel> handshakes = getHandshakes(relay.getPeer());
        if (caller == null || handshakes.size() >= MAX_HANDSHAKES_PER_RELAY) {
            return false;
        }
        boolean hasAddress = !caller.getAddresses().isEmpty();
        long delayMillis = 0;
        if (hasAddress) {
            peers.getPlanner().requestConnection(caller, DialPriority.REQUIRED);
            delayMillis = CALLBACK_TIMEOUT_MILLIS
                    + (long) CALLBACK_TIMEOUT_ROUND_TRIPS
                            * Math.max(
                                    caller.getResponseRoundTripMillis(),
                                    relay.getPeer().getResponseRoundTripMillis());
        }
        RouteFinder.Route route =
                new RouteFinder.Route(relay, relay.getPeer().getResponseRoundTripMillis(), hasAddress);
        handshakes.add(new Tunnel(
                scheduler, this, caller, route, false, false, delayMillis, end -> relay.acceptCircuit(request, end)));
        return true;
    }

    /** Like {@link #acceptTunnel}, for a circuit from another site. */
    boolean acceptTrunkTunnel(RelayLink gateway, RelayMessage.TrunkOpen request, Peer caller) {
        Set<Tunnel> handshakes = getHandshakes(gateway.getPeer());
        if (!trunkPolicy.acceptsCircuit(gateway.getPeer(), caller) || handshakes.size() >= MAX_HANDSHAKES_PER_RELAY) {
            return false;
        }
        RouteFinder.Route route =
                new RouteFinder.Route(gateway, Math.max(0, trunkPolicy.findRoundTripMillis(caller)), false);
        handshakes.add(new Tunnel(
                scheduler,
                this,
                caller,
                route,
                true,
                false,
                0,
                end -> gateway.acceptTrunkCircuit(request, false, end)));
        return true;
    }

    @Override
    public void onClosed(long connectionId) {
        // A socket that shares the ID of a tunnel was only its fallback.
        fallbackSocketIds.remove(connectionId);
        if (!tunnels.containsKey(connectionId)) {
            delegate.onClosed(connectionId);
        }
    }

    @Override
    public long poll() {
        advanceTunnels();
        long delayMillis = delegate.poll();
        for (Effect effect : delegate.drainEffects()) {
            if (!performEffect(effect)) {
                effects.add(effect);
            }
        }
        // What the tunnels pass to the delegate needs another poll.
        return advanceTunnels() ? 0 : Math.clamp(scheduler.getNextDueMillis() - scheduler.getNow(), 0, delayMillis);
    }

    @Override
    public List<Effect> drainEffects() {
        List<Effect> drained = effects;
        effects = new ArrayList<>();
        return drained;
    }

    @Override
    public void scheduleTunnel(Tunnel tunnel) {
        scheduledTunnels.add(tunnel);
    }

    @Override
    public long handleSecured(Tunnel tunnel, ServerCertificate certificate, int roundTripMillis) {
        if (tunnel.outbound) {
            closeFallbackSocket(tunnel.connectionId);
            delegate.onSecured(tunnel.connectionId, certificate);
            return tunnel.connectionId;
        }
        getHandshakes(tunnel.relay).remove(tunnel);
        acceptedTunnel = tunnel;
        // The handshake has waited in the gateways' queues, so it overstates the distance.
        int pathMillis = tunnel.usesTrunk ? trunkPolicy.findRoundTripMillis(tunnel.peer) : -1;
        int millis = pathMillis < 0 ? roundTripMillis : Math.min(pathMillis, roundTripMillis);
        long connectionId = delegate.onAccepted(certificate, millis, millis);
        acceptedTunnel = null;
        tunnels.put(connectionId, tunnel);
        return connectionId;
    }

    @Override
    public void handleClosed(Tunnel tunnel) {
        getHandshakes(tunnel.relay).remove(tunnel);
        if (!tunnels.remove(tunnel.connectionId, tunnel)) {
            return;
        }
        if (tunnel.usesTrunk) {
            trunkPolicy.recordEndedCircuit(tunnel);
        } else {
            finders.apply(tunnel.peer).recordClosed(tunnel.relay);
        }
        if (fallbackSocketIds.remove(tunnel.connectionId)) {
            effects.add(new Effect.Secure(tunnel.connectionId));
        } else {
            delegate.onClosed(tunnel.connectionId);
        }
    }

    private void closeFallbackSocket(long connectionId) {
        if (fallbackSocketIds.remove(connectionId)) {
            effects.add(new Effect.Close(connectionId));
        }
    }

    /** Returns the first hop if the TCP dial {@code connectionId} should become a circuit over a trunk. */
    private @Nullable RelayLink selectGateway(long connectionId) {
        Peer target = peers.getPlanner().findDialedPeer(connectionId);
        return target == null ? null : trunkPolicy.selectGateway(target);
    }

    private boolean openTrunkTunnel(long connectionId) {
        RelayLink gateway = selectGateway(connectionId);
        if (gateway == null) {
            return false;
        }
        Peer target = requireNonNull(peers.getPlanner().findDialedPeer(connectionId));
        RouteFinder.Route route = new RouteFinder.Route(gateway, target.getRoundTripMillis(), false);
        Tunnel tunnel = new Tunnel(
                scheduler, this, target, route, true, true, 0, end -> trunkPolicy.openCircuit(gateway, target, end));
        tunnel.connectionId = connectionId;
        tunnels.put(connectionId, tunnel);
        fallbackSocketIds.add(connectionId);
        return true;
    }

    private Set<Tunnel> getHandshakes(Peer relay) {
        return handshakesByRelay.computeIfAbsent(relay, _ -> new HashSet<>());
    }

    /** Returns whether any tunnel had work. */
    private boolean advanceTunnels() {
        boolean hasWork = !scheduledTunnels.isEmpty();
        while (!scheduledTunnels.isEmpty()) {
            scheduledTunnels.removeFirst().advance(delegate, sessionFactory);
        }
        return hasWork;
    }

    /** Returns false if {@code effect} is for the driver. */
    private boolean performEffect(Effect effect) {
        return switch (effect) {
            case Effect.Dial(long id, String address)
            when address.startsWith(Peer.RELAY_ADDRESS_PREFIX) -> {
                Peer target = peers.getDirectory().findPeer(address.substring(Peer.RELAY_ADDRESS_PREFIX.length()));
                if (target != null) {
                    dials.put(id, new Dial(target, null));
                    scheduleDials();
                }
                yield true;
            }
            case Effect.Dial(long id, String _) -> {
                // The connection to the gateway opens while TCP's handshake crosses the link.
                var _ = selectGateway(id);
                yield false;
            }
            case Effect.Secure(long id) -> openTunnel(id) || openTrunkTunnel(id);
            case Effect.Send(long id, byte[] frame) -> applyToTunnel(id, tunnel -> tunnel.sendFrame(frame));
            case Effect.SetReading(long id, boolean enabled) -> applyToTunnel(id, tunnel -> tunnel.setReading(enabled));
            case Effect.RefuseInput(long id) -> applyToTunnel(id, tunnel -> tunnel.setReading(false));
            case Effect.Close(long id) -> {
                closeFallbackSocket(id);
                yield dials.remove(id) != null || applyToTunnel(id, Tunnel::close);
            }
            default -> false;
        };
    }

    private boolean applyToTunnel(long connectionId, Consumer<Tunnel> action) {
        Tunnel tunnel = tunnels.get(connectionId);
        if (tunnel != null) {
            action.accept(tunnel);
        }
        return tunnel != null;
    }

    private boolean openTunnel(long connectionId) {
        Dial dial = dials.remove(connectionId);
        if (dial != null) {
            RouteFinder.Route route = requireNonNull(dial.route);
            Tunnel tunnel = new Tunnel(
                    scheduler,
                    this,
                    dial.target,
                    route,
                    false,
                    true,
                    0,
                    end -> route.relay().openCircuit(true, dial.target.getName(), end));
            tunnel.connectionId = connectionId;
            tunnels.put(connectionId, tunnel);
            if (!route.relay().connection.isOpen()) {
                tunnel.close();
            }
        }
        return dial != null;
    }

    private void advanceDials() {
        for (long connectionId : List.copyOf(dials.keySet())) {
            Dial dial = requireNonNull(dials.get(connectionId));
            if (dial.route == null) {
                RouteFinder.Route route = finders.apply(dial.target).findRoute();
                if (route == null) {
                    dialAlarm.wakeAfter(DIAL_POLL_MILLIS);
                } else {
                    dials.put(connectionId, new Dial(dial.target, route));
                    delegate.onDialed(connectionId, route.roundTripMillis());
                }
            }
        }
    }
}
