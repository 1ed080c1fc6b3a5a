package org.dunmore.weft.federation.relay;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.peer.TrunkRole;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.jspecify.annotations.Nullable;

/** The relay protocol on a node's direct connections, in the roles of relay and of end. See docs/internals/relays.md. */
public final class Relays {
    private static final long RENEWAL_INTERVAL_MILLIS = 2000;
    private static final int MAX_CIRCUITS_PER_CONNECTION = 1024;

    // A handshake takes 3 ms. A relay forwards less for one server than an end accepts from one relay.
    private static final int FORWARDED_OPENS_PER_SECOND = 4;
    private static final int ACCEPTED_OPENS_PER_SECOND = 16;
    private static final int OPEN_BURST_SECONDS = 8;

    // The same for circuits between sites. A gateway's peer on a trunk opens them for its whole site.
    private static final int MAX_CIRCUITS_PER_TRUNK = 8192;
    private static final int SITE_OPENS_PER_SECOND = 32;
    private static final int TRUNK_OPENS_PER_SECOND = 256;

    /** Data below this size is charged as a request, because credit alone would permit a million messages. */
    private static final int MIN_FREE_DATA_BYTES = 20;

    private static final int MESSAGE_COST = 10;

    private record OpenBudgetKey(Peer peer, boolean forward) {}

    private final NodeContext context;
    private final PeerManager peers;
    private final Map<String, RelayLink> links = new LinkedHashMap<>();
    private final Set<RelayLink> registeredLinks = new HashSet<>();
    private final Map<OpenBudgetKey, TokenBucket> openBudgets = new HashMap<>();
    private final Map<String, RouteFinder> finders = new HashMap<>();
    private final RouteFinder.DialBudget dialBudget;
    private final RelayService service;
    private final Gateways gateways;
    private final TrunkService trunks;
    private final Map<Peer, TokenBucket> trunkOpenBudgets = new HashMap<>();
    private final RouteReporter reporter;
    private final HomeRelays homes;
    private final RelayFallback fallback;
    private final Alarm renewalAlarm;
    private @Nullable TunnelProtocol tunnels;

    public Relays(NodeContext context, PeerManager peers) {
        this.context = context;
        this.peers = peers;
        service = new RelayService(context.scheduler(), links);
        gateways = new Gateways(context, peers, links);
        trunks = new TrunkService(context.scheduler(), peers, gateways, service);
        reporter = new RouteReporter(context, peers, links);
        fallback = new RelayFallback(context, peers, links, this::getFinder);
        homes = new HomeRelays(context, peers, links);
        dialBudget = new RouteFinder.DialBudget(context.settings().metered());
        renewalAlarm = new Alarm(context.scheduler(), this::renewConnections);
        renewalAlarm.wakeNow();
    }

    /** Returns {@code protocol}, which is this node or a decorator of it, with relayed connections beside its sockets. */
    public Protocol addTunnels(Protocol protocol, TlsSession.Factory sessionFactory) {
        tunnels = new TunnelProtocol(
                protocol,
                sessionFactory,
                context.scheduler(),
                peers,
                this::getFinder,
                new TrunkPolicy(context, peers, gateways));
        return tunnels;
    }

    /** Returns the name of the server that relays the connection to {@code serverName}, or null. */
    public @Nullable String findRelayName(String serverName) {
        Tunnel tunnel = findTunnel(serverName);
        return tunnel == null || tunnel.usesTrunk ? null : tunnel.relay.getName();
    }

    /** Returns the name of the gateway through which the connection to {@code serverName} reaches a trunk, or null. */
    public @Nullable String findGatewayName(String serverName) {
        Tunnel tunnel = findTunnel(serverName);
        return tunnel == null || !tunnel.usesTrunk ? null : tunnel.relay.getName();
    }

    /** Sets whether this server takes part in trunks. They need BBR, because one CUBIC connection cannot fill a lossy link. */
    public void setTrunksEnabled(boolean enabled) {
        gateways.setEnabled(enabled);
    }

    public void handleConnected(Connection connection) {
        String peerName = connection.getPeer().getName();
        Tunnel tunnel = findTunnel(peerName);
        connection.getPeer().setRelayed(tunnel != null && !tunnel.usesTrunk);
        if (tunnel != null && tunnel.usesTrunk) {
            connection.setTrunkRole(TrunkRole.CIRCUIT);
        } else if (tunnel == null) {
            RelayLink link = new RelayLink(connection, context.scheduler());
            links.put(peerName, link);
            reporter.handleLinkChanged(link);
            trunks.advancePendingCircuits();
            if (tunnels != null) {
                tunnels.scheduleDials();
            }
        }
    }

    public void handleHello(Connection connection) {
        gateways.handleHello(connection);
        trunks.advancePendingCircuits();
    }

    public void handleDisconnected(Connection connection) {
        RelayLink link = links.remove(connection.getPeer().getName());
        if (link != null) {
            registeredLinks.remove(link);
            reporter.handleLinkChanged(link);
            List.copyOf(link.circuits.values()).forEach(Circuit::handleClosed);
        }
    }

    /**
     * Takes a circuit's message as soon as it is read, and returns whether it did. Credit and budgets bound this work, so
     * a relay is not throttled for what the ends send.
     */
    public boolean routeCircuitMessage(Connection connection, RelayMessage message) {
        RelayLink link = links.get(connection.getPeer().getName());
        if (link == null || !(message instanceof RelayMessage.CircuitMessage circuitMessage)) {
            return false;
        }
        Circuit circuit = link.findCircuit(circuitMessage);
        if (message instanceof RelayMessage.Open request) {
            requireNewId(request, circuit);
            return openCircuit(link, request);
        }
        if (message instanceof RelayMessage.TrunkOpen request) {
            requireNewId(request, circuit);
            return openTrunkCircuit(link, request);
        }
        if (circuit != null && message instanceof RelayMessage.Data data) {
            circuit.handleData(data.bytes());
            return data.bytes().length >= MIN_FREE_DATA_BYTES;
        }
        if (circuit != null && message instanceof RelayMessage.Close) {
            circuit.handleClosed();
            return true;
        }
        return false;
    }

    /** Handles a message that {@link #routeCircuitMessage} did not take, and returns the cost. */
    public long handleMessage(Connection connection, RelayMessage message) {
        RelayLink link = links.get(connection.getPeer().getName());
        if (link == null) {
            throw new MalformedDataException("a relayed connection cannot carry relay messages");
        }
        switch (message) {
            case RelayMessage.Register _ -> registeredLinks.add(link);
            case RelayMessage.Watch watch -> reporter.handleWatch(link, watch.serverName());
            case RelayMessage.Unwatch unwatch -> reporter.handleUnwatch(link, unwatch.serverName());
            case RelayMessage.Route route -> {
                RouteFinder finder = finders.get(route.serverName());
                if (finder != null) {
                    finder.handleRoute(link, route.roundTripMillis());
                    requireNonNull(tunnels).scheduleDials();
                }
            }
            case RelayMessage.Open request -> link.refuseCircuit(request);
            case RelayMessage.TrunkOpen request -> link.refuseCircuit(request);
            case RelayMessage.Credit credit -> {
                Circuit circuit = link.findCircuit(credit);
                if (circuit != null) {
                    circuit.handleCredit(credit.byteCount());
                }
            }
            case RelayMessage.Data _, RelayMessage.Close _ -> {}
        }
        return MESSAGE_COST;
    }

    private @Nullable Tunnel findTunnel(String serverName) {
        Connection connection = peers.getDirectory().getPeer(serverName).getConnection();
        return tunnels == null || connection == null ? null : tunnels.findTunnel(connection.getId());
    }

    private boolean openCircuit(RelayLink link, RelayMessage.Open request) {
        int rate = request.forward() ? FORWARDED_OPENS_PER_SECOND : ACCEPTED_OPENS_PER_SECOND;
        TokenBucket budget = openBudgets.computeIfAbsent(
                new OpenBudgetKey(link.getPeer(), request.forward()),
                _ -> new TokenBucket(rate, rate * OPEN_BURST_SECONDS));
        if (link.circuits.size() >= MAX_CIRCUITS_PER_CONNECTION
                || !budget.tryAcquire(context.scheduler().getNow())) {
            return false;
        }
        return request.forward()
                ? service.spliceCircuit(link, request)
                : tunnels != null
                        && !request.serverName().equals(context.getServerName())
                        // Over a WAN, a blocked pair waits until the gaps on the direct paths have crossed.
                        && (context.settings().isBehindNat() || !link.getPeer().isOverWan() || !peers.hasFullLink())
                        && tunnels.acceptTunnel(link, request);
    }

    private static void requireNewId(RelayMessage.CircuitMessage request, @Nullable Circuit existing) {
        if (existing != null || request.circuitId() % 2 != 0) {
            throw new MalformedDataException("circuit ID " + request.circuitId() + " is odd or in use");
        }
    }

    private boolean openTrunkCircuit(RelayLink link, RelayMessage.TrunkOpen request) {
        Peer caller = peers.getDirectory().findPeerByNameHash(request.callerHash());
        Peer target = peers.getDirectory().findPeerByNameHash(request.targetHash());
        if (caller == null || target == null || link.circuits.size() >= MAX_CIRCUITS_PER_TRUNK) {
            return false;
        }
        int rate = link.getPeer().isShared() ? TRUNK_OPENS_PER_SECOND : SITE_OPENS_PER_SECOND;
        if (!trunkOpenBudgets
                .computeIfAbsent(link.getPeer(), _ -> new TokenBucket(rate, rate * OPEN_BURST_SECONDS))
                .tryAcquire(context.scheduler().getNow())) {
            return false;
        }
        return target.getName().equals(context.getServerName())
                ? tunnels != null && tunnels.acceptTrunkTunnel(link, request, caller)
                : trunks.forwardCircuit(link, request, caller, target);
    }

    private RouteFinder getFinder(Peer target) {
        return finders.computeIfAbsent(
                target.getName(), _ -> new RouteFinder(context, peers, homes, links, dialBudget, target));
    }

    private void renewConnections() {
        if (context.settings().isBehindNat()) {
            homes.renewConnections();
        }
        fallback.renewSearches();
        reporter.renewDials();
        trunks.renewTrunks();
        for (RelayLink link : links.values()) {
            if (!link.circuits.isEmpty() || registeredLinks.contains(link)) {
                link.connection.markUsed();
            }
        }
        renewalAlarm.wakeAfter(RENEWAL_INTERVAL_MILLIS);
    }
}
