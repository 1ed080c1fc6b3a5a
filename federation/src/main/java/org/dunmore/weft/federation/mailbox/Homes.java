package org.dunmore.weft.federation.mailbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.ConnectionPlanner;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.HomeRequest;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** The connections to <em>homes</em>, which hold a camp's batches while one end is offline (docs/spec/mailbox.md#homes). */
final class Homes {
    static final int HOME_COUNT = 2;
    private static final long RENEW_INTERVAL_MILLIS = 1000;

    /** Below the least time after which a connection is closed as unused. */
    private static final long KEEP_OPEN_INTERVAL_MILLIS = 20_000;

    /** A camp's request for its batches on one connection. */
    static final class Request {
        private final long receivedMillis;
        private boolean isFirstHome;
        private long lastReceiptMillis = Scheduler.DISTANT_PAST;

        private Request(long receivedMillis) {
            this.receivedMillis = receivedMillis;
        }

        long getReceivedMillis() {
            return receivedMillis;
        }

        boolean isFirstHome() {
            return isFirstHome;
        }

        /** Returns when another server last passed on a new receipt of the camp. */
        long getLastReceiptMillis() {
            return lastReceiptMillis;
        }
    }

    private final MailboxContext context;
    private final Scheduler scheduler;
    private final MailboxPeers peers;
    private final HomeRanking ranking;
    private final Alarm renewalAlarm;
    private final Alarm keepOpenAlarm;
    private final Map<Connection, Request> receivedRequests = new HashMap<>();
    private final Map<Connection, HomeRequest> sentRequests = new LinkedHashMap<>();

    /** The homes alternate as the first one, so that one which delivers slowly cannot use up every short contact. */
    private int contactCount;

    private boolean expectsRoomBatches;

    Homes(MailboxContext context) {
        this.context = context;
        scheduler = context.getScheduler();
        peers = context.peers();
        ranking = new HomeRanking(context);
        renewalAlarm = new Alarm(scheduler, this::renewRequests);
        keepOpenAlarm = new Alarm(scheduler, this::keepConnectionsOpen);
    }

    void handleHello(Connection connection) {
        ranking.handleConnected(connection.getPeer());
        wakeHomes();
    }

    /** Reviews the own homes. Call it after the start and an own record. */
    void wakeHomes() {
        renewalAlarm.wakeNow();
    }

    /** Keeps this camp connected to its homes from now on, also without device keys. */
    void expectRoomBatches() {
        if (!expectsRoomBatches) {
            expectsRoomBatches = true;
            wakeHomes();
        }
    }

    /** Returns the candidates that all servers derive for {@code peer}, or none unless it is a camp beside a large site. */
    List<Peer> listSharedCandidates(Peer peer) {
        return ranking.listSharedCandidates(peer);
    }

    /** Returns whether each end that is a camp has homes for room batches at a large site, where the other end finds them. */
    boolean hasSharedHomes(Peer peer) {
        return Stream.of(getSelf(), peer).filter(this::isCamp).allMatch(camp -> {
            List<Peer> candidates = listSharedCandidates(camp);
            return !candidates.isEmpty()
                    && candidates.stream().limit(HOME_COUNT).noneMatch(home -> peers.lacksHomesFeature(home.getName()));
        });
    }

    /** Returns whether the events of small rooms go to {@code peer} through homes, even while it is reachable. */
    boolean replacesDial(Peer peer) {
        return peers.hasHomesFeature(peer.getName()) && hasSharedHomes(peer);
    }

    /** Returns the candidates with which this server can leave a batch for {@code destination}. */
    List<Peer> listUploadCandidates(Peer destination) {
        return isOwnSiteCamp() ? ranking.listOwnCandidates() : ranking.listSharedCandidates(destination);
    }

    Peer getSelf() {
        return ranking.getSelf();
    }

    boolean isCamp(Peer peer) {
        return ranking.isCamp(peer);
    }

    boolean isOwnSiteCamp() {
        return ranking.isCamp(ranking.getSelf());
    }

    /** Returns the connected servers that this one has asked for its batches. */
    List<String> listOwnHomeNames() {
        return sentRequests.keySet().stream()
                .map(connection -> connection.getPeer().getName())
                .sorted()
                .toList();
    }

    /** Returns none unless this server is a camp. */
    List<Peer> listOwnCandidates() {
        return ranking.listOwnCandidates();
    }

    /** Returns the connected homes of this camp, and dials the others. */
    List<Connection> connectOwnHomes() {
        return connectHomes(selectHomes(ranking.listOwnCandidates(), sentRequests.isEmpty()).stream());
    }

    /**
     * Returns the connected homes of both ends of a queue, and dials the others. There are none unless this server is the
     * origin or a candidate of either end, because many other servers may hold the same batches.
     */
    List<Connection> connectSharedHomes(Peer origin, Peer destination) {
        Peer self = ranking.getSelf();
        List<Peer> originCandidates = ranking.listSharedCandidates(origin);
        List<Peer> destinationCandidates = ranking.listSharedCandidates(destination);
        if (!self.equals(origin) && !originCandidates.contains(self) && !destinationCandidates.contains(self)) {
            return List.of();
        }
        return connectHomes(Stream.concat(
                        selectHomes(destinationCandidates, /* isUrgent= */ false).stream(),
                        selectHomes(originCandidates, /* isUrgent= */ false).stream())
                .filter(home -> !home.equals(self) && !home.equals(origin) && !home.equals(destination)));
    }

    /** Returns whether this is the first request on {@code connection}. */
    boolean handleRequest(Connection connection, HomeRequest request) {
        keepOpenAlarm.wakeAfter(KEEP_OPEN_INTERVAL_MILLIS);
        connection.markUsed();
        peers.openChannel(connection).markForCamp();
        boolean isNew = findRequest(connection) == null;
        if (connection.isOpen()) {
            receivedRequests.computeIfAbsent(connection, _ -> new Request(scheduler.getNow())).isFirstHome =
                    request.isFirstHome();
        }
        return isNew;
    }

    /** Records that {@code source} has passed on a receipt of {@code destination} that deleted batches. */
    void recordReceipt(String destination, @Nullable Connection source) {
        Connection direct = peers.findConnection(destination);
        Request request = direct == null || direct.equals(source) ? null : findRequest(direct);
        if (request != null) {
            request.lastReceiptMillis = scheduler.getNow();
        }
    }

    @Nullable
    Request findRequest(Connection connection) {
        return receivedRequests.get(connection);
    }

    void handleDisconnected(Connection connection) {
        receivedRequests.remove(connection);
        if (sentRequests.remove(connection) != null && sentRequests.isEmpty()) {
            contactCount++;
        }
    }

    private void keepConnectionsOpen() {
        receivedRequests.keySet().forEach(Connection::markUsed);
        if (!receivedRequests.isEmpty()) {
            keepOpenAlarm.wakeAfter(KEEP_OPEN_INTERVAL_MILLIS);
        }
    }

    /** Only a server with device keys or a small shared room expects batches. A home of an earlier release dials the camp instead. */
    private void renewRequests() {
        if (!expectsRoomBatches && !context.records().hasOrigin(context.getServerName())) {
            return;
        }
        renewalAlarm.wakeAfter(RENEW_INTERVAL_MILLIS);
        boolean isUrgent = sentRequests.isEmpty() && !context.node().settings().metered();
        List<Peer> homes = selectHomes(ranking.listOwnCandidates(), isUrgent).stream()
                .filter(home -> !peers.lacksHomesFeature(home.getName()))
                .toList();
        List<Connection> connections = new ArrayList<>(sentRequests.keySet());
        connections.addAll(connectHomes(homes.stream()));
        Peer firstHome = homes.isEmpty() ? null : homes.get(contactCount % homes.size());
        for (Connection connection : connections) {
            HomeRequest request = new HomeRequest(connection.getPeer().equals(firstHome));
            if (!request.equals(sentRequests.put(connection, request))) {
                connection.sendMessage(new Message.Mailbox(request));
            }
        }
    }

    private List<Connection> connectHomes(Stream<Peer> homes) {
        List<Connection> connections = new ArrayList<>();
        for (Peer home : homes.toList()) {
            peers.requestContact(home.getName(), DialPriority.REQUIRED);
            Connection connection = peers.findConnection(home.getName());
            if (connection != null) {
                connections.add(connection);
            }
        }
        return connections;
    }

    /**
     * Returns the first two {@code candidates} that are not known to be unreachable, and probes those before them. Unless
     * {@code isUrgent}, those probes yield to a heal, which can outlast a short contact.
     */
    private List<Peer> selectHomes(List<Peer> candidates, boolean isUrgent) {
        List<Peer> homes = new ArrayList<>();
        for (int index = 0; index < candidates.size() && homes.size() < HOME_COUNT; index++) {
            Peer candidate = candidates.get(index);
            Availability availability = peers.getAvailability(candidate.getName());
            if (availability == Availability.REACHABLE || candidate.equals(ranking.getSelf())) {
                homes.add(candidate);
            } else if (availability == Availability.UNREACHABLE) {
                requestRecovery(candidate, index < HOME_COUNT && isUrgent);
            }
        }
        return homes;
    }

    /** A probe would cost a short contact with a large site a round trip. */
    private void requestRecovery(Peer candidate, boolean isUrgent) {
        ConnectionPlanner planner = context.peerManager().getPlanner();
        if (isUrgent && listSharedCandidates(getSelf()).contains(candidate)) {
            planner.requestConnection(candidate, DialPriority.REQUIRED);
        } else {
            planner.requestProbe(candidate, isUrgent ? DialPriority.REQUIRED : DialPriority.LAZY);
        }
    }
}
