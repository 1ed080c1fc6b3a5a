package org.dunmore.weft.federation.invite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.mailbox.PayloadTopics;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReceipt;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.jspecify.annotations.Nullable;

/** The invites and declines that pass between this server and others outside a room's links (docs/spec/invites.md). */
public final class Invites {
    private static final long ACCOUNT_RECHECK_INTERVAL_MILLIS = 10_000;
    private static final int MAX_ACCOUNT_RECHECK_COUNT = 4;

    final OutboundTable outbound;
    final ReportBuilder builder;
    final ReportSender sender;
    final InviteIndexer indexer;
    final InviteResponder responder;
    final ReportTable reports;
    final InviteInbox inbox;

    final InvitePulls pulls;
    final DeclineSender declineSender;
    final DeclinePublisher publisher;

    private final NodeContext context;
    private final OwnDeclines declines;
    private final RequestedWithdrawals withdrawals;
    private final InviteSelector selector;
    private final List<Consumer<String>> listeners = new ArrayList<>();
    private final Map<String, Long> recheckMillisByServer = new HashMap<>();
    private final Directory directory;
    private @Nullable InviteMail mail;

    public Invites(NodeContext context, PeerManager peers, Outbox outbox, Pulls exchange, RoomGateway gateway) {
        this.context = context;
        directory = peers.getDirectory();
        outbound = new OutboundTable(context.store());
        reports = new ReportTable(context.store());
        declines = new OwnDeclines(context.store());
        new InviteMigration(context, outbound, reports, declines).migrateRows();

        builder = new ReportBuilder(context);
        sender = new ReportSender(context, peers, outbox, outbound, builder);
        publisher = new DeclinePublisher(context, peers, gateway, declines);
        indexer = new InviteIndexer(context, outbound, gateway.getRecovery(), publisher, this::handleQueued);
        responder = new InviteResponder(outbound, builder, sender);
        selector = new InviteSelector(context, reports, declines);
        inbox = new InviteInbox(context, reports, selector, this::handleReportsChanged);

        pulls = new InvitePulls(
                context.scheduler(),
                peers.getDirectory(),
                exchange,
                reports,
                inbox,
                responder,
                () -> gateway.getRecovery().isReady(null) && indexer.hasIndexedStoredRooms());
        withdrawals = new RequestedWithdrawals(context, gateway, peers::isStorageAvailable);
        declineSender = new DeclineSender(
                context, outbox, withdrawals, reports, declines, report -> mail != null && mail.tryMailDecline(report));

        indexer.startIndexing();
        context.rooms().addDeletionListener(inbox::recordEndedInvites);
        context.store().addListener(Table.OWN_DECLINES, this::handleReturnedDecline);
        exchange.addTopic(PullSubject.INVITES, pulls);
        reports.listSourceNames().forEach(declineSender::sendDeclines);
        context.rooms().getRooms().forEach(room -> publisher.scheduleLeaves(room, 0));
        context.rooms().addTypeListener(EventTypes.ERASURE, this::handleErasureEvent);
        context.rooms().addTypeListener(EventTypes.MEMBER, this::handleMemberEvent);
    }

    /** Returns a description of each stored report that the next start will delete. */
    public static List<String> listUnreadableReports(KeyValueStore store) {
        return ReportTable.scanReports(store, StoredReport::decode).stream()
                .map(ReportTable.UnreadableRow::formatDescription)
                .toList();
    }

    /** Starts the {@link InviteMail}. Call it once, before the first poll. */
    public void startMail(PayloadTopics mailbox, BiConsumer<Room, String> historyOfferer) {
        mail = new InviteMail(context, directory, mailbox, this, historyOfferer);
    }

    public InviteBundles getBundles() {
        return new InviteBundles(this);
    }

    public void addListener(Consumer<String> listener) {
        listeners.add(listener);
    }

    public void setAccountPredicate(Predicate<String> predicate) {
        inbox.setAccountPredicate(predicate);
    }

    public List<RoomGateway.RemoteInvite> listInvites(String userId) {
        return selector.listInvites(userId).stream()
                .map(InviteSelector.Selection::invite)
                .map(invite -> new RoomGateway.RemoteInvite(invite.roomId(), invite.eventId(), invite.strippedState()))
                .toList();
    }

    public Optional<EventId> findInviteId(String userId, RoomId roomId) {
        return selector.findInvite(userId, roomId)
                .map(selection -> selection.invite().eventId());
    }

    /** Implements {@link RoomGateway#listInviteRoomIds}. */
    public Set<String> listUserIds() {
        return reports.listUserIds();
    }

    public List<RoomId> listRoomIds(String userId) {
        return reports.listReports(userId).stream()
                .map(StoredReport::getRoomId)
                .distinct()
                .toList();
    }

    /** Returns the servers that report a pending invite of {@code userId}, the inviters' first. */
    public List<String> listSourceNames(String userId, RoomId roomId) {
        return selector.listSourceNames(userId, roomId);
    }

    /** Returns the rooms with a reported invite that a local user can still accept. */
    public Set<RoomId> listInvitedRoomIds() {
        return reports.listSourceNames().stream()
                .flatMap(name -> getBundles().listInvitedRoomIds(name).stream())
                .collect(Collectors.toSet());
    }

    /** Returns the servers that hold the events for which {@link #requireWithdrawals} waits. */
    public Stream<String> streamWithdrawingServers(String userId, RoomId roomId) {
        return withdrawals.listMissingWithdrawals(userId, roomId).stream()
                .map(RequestedWithdrawals.Request::serverName);
    }

    /** Throws {@link RemoteFailureException} if the room may lack a kick that this server has requested for {@code userId}. */
    public void requireWithdrawals(String userId, RoomId roomId) {
        List<RequestedWithdrawals.Request> requests = withdrawals.listMissingWithdrawals(userId, roomId);
        if (!requests.isEmpty()) {
            // The decline may no longer be repeated, or a restore may have lost the withdrawal.
            var _ = withdrawals.confirmRequest(requests.getFirst());
            throw new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE,
                    "room " + roomId + " has not yet received the event in which "
                            + requests.getFirst().serverName() + " withdraws the declined invite of " + userId);
        }
    }

    /** Implements {@link RoomGateway#isInviteWithdrawn}. */
    public boolean isInviteWithdrawn(String userId, RoomId roomId) {
        return selector.isInviteWithdrawn(userId, roomId);
    }

    /** Implements {@link RoomGateway#declineInvite}. */
    public void declineInvite(String userId, RoomId roomId) {
        selector.findInvite(userId, roomId).ifPresent(selection -> {
            declines.addDecline(userId, roomId, selection.invite().eventId());
            declines.addDecline(userId, roomId, selection.currentId());
            handleDecline(userId, roomId);
        });
    }

    /** Implements {@link RoomGateway#listUndeliveredInvites}. It also asks whether invitees have registered, which thus has no idle cost. */
    public List<UndeliveredInvite> listUndeliveredInvites(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        List<UndeliveredInvite> invites = room == null
                ? List.of()
                : sender.listUndeliveredInvites(room, invite -> mail != null && mail.isAtHome(room, invite));
        long now = context.scheduler().getNow();
        recheckMillisByServer.values().removeIf(millis -> now - millis >= ACCOUNT_RECHECK_INTERVAL_MILLIS);
        List<String> serverNames = invites.stream()
                .filter(invite -> invite.cause() == UndeliveredInvite.Cause.UNKNOWN_USER)
                .map(invite -> Identifiers.getServerName(invite.userId()))
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        while (!serverNames.isEmpty() && recheckMillisByServer.size() < MAX_ACCOUNT_RECHECK_COUNT) {
            String serverName = serverNames.remove(context.scheduler().drawRandom(serverNames.size()));
            if (recheckMillisByServer.putIfAbsent(serverName, now) == null) {
                pulls.notifyRecipient(serverName);
            }
        }
        return invites;
    }

    /** The peer may have been upgraded or restored since it last got the declines. */
    public void handleConnected(Connection connection) {
        sender.handlePeerChanged(connection.getPeer());
        pulls.sendDigests(connection);
        declineSender.sendDeclines(connection.getPeer().getName());
    }

    public void handlePeerChanged(Peer peer) {
        sender.handlePeerChanged(peer);
        if (mail != null) {
            mail.handlePeerChanged(peer);
        }
    }

    public void handleMessage(Connection connection, Message.InviteMessage message) {
        String peerName = connection.getPeer().getName();
        Consumer<InviteStatus> receiptSender = status -> context.scheduler()
                .runAfterSync(() ->
                        connection.sendMessage(new InviteReceipt(message.roomId(), message.getInviteId(), status)));
        switch (message) {
            case InviteReport report -> receiptSender.accept(inbox.applyReport(peerName, report));
            case Message.InviteDecline decline -> {
                var _ = publisher
                        .publishDecline(decline)
                        .thenAccept(isSettled ->
                                receiptSender.accept(isSettled ? InviteStatus.WITHDRAWN : InviteStatus.INBOX_FULL));
            }
            case Message.Invite _ -> {
                // Only releases before 0.4.0 send it. They report the invite after their upgrade.
            }
        }
    }

    private void handleQueued(OutboundInvite invite) {
        sender.handleChange(invite);
        if (mail != null) {
            mail.handleChange(invite);
        }
    }

    private void handleReturnedDecline(byte[] key) {
        RoomId roomId = OwnDeclines.readRoomId(key);
        declines.listUserIds(roomId).forEach(userId -> handleDecline(userId, roomId));
    }

    private void handleDecline(String userId, RoomId roomId) {
        reports.listReports(userId, roomId).forEach(report -> inbox.removeObsoleteText(report.getInvite()));
    }

    private void handleReportsChanged(Invite invite) {
        List<StoredReport> inviteReports = reports.listReports(invite);
        inviteReports.forEach(declineSender::updateDelivery);
        pulls.resolveConflicts(inviteReports);
        notifyListeners(StrippedState.getInvitee(invite));
    }

    private void handleErasureEvent(Room room, StoredEvent event) {
        StateEvent invite = Declines.indexEvent(context.store(), context.trustRoot(), room, event);
        if (invite != null) {
            indexer.handleDecline(room, invite.getStateKey());
            notifyListeners(invite.getStateKey());
        }
    }

    private void handleMemberEvent(Room room, StoredEvent event) {
        String userId = event.getPackedBody().stateKey();
        if (userId != null && Identifiers.isUserOfServer(userId, context.getServerName())) {
            publisher.scheduleLeaves(room, 0);
        }
    }

    private void notifyListeners(String userId) {
        listeners.forEach(listener -> listener.accept(userId));
    }
}
