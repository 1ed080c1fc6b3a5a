package org.dunmore.weft.federation.invite;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.invite.OutboundInvite.Progress;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.InviteReceipt;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.jspecify.annotations.Nullable;

/** Delivers the queued reports. It loads one window of them for each server that the directory lists. */
final class ReportSender {
    private static final int WINDOW_SIZE = 32;

    private final NodeContext context;
    private final PeerManager peers;
    private final Outbox outbox;
    private final OutboundTable table;
    private final ReportBuilder builder;
    private final Alarm alarm;
    private final Map<String, Map<EventId, ReportDelivery>> windows = new HashMap<>();
    private final Set<String> changedServerNames = new LinkedHashSet<>();

    /** The servers whose last answer to a new invite was {@link InviteStatus#INBOX_FULL}. */
    private final Set<String> fullServerNames = new HashSet<>();

    ReportSender(NodeContext context, PeerManager peers, Outbox outbox, OutboundTable table, ReportBuilder builder) {
        this.context = context;
        this.peers = peers;
        this.outbox = outbox;
        this.table = table;
        this.builder = builder;
        alarm = new Alarm(context.scheduler(), this::fillWindows);
        context.rooms()
                .addDeletionListener(room -> windows.values().stream()
                        .flatMap(window -> window.values().stream())
                        .filter(delivery -> delivery.invite.roomId().equals(room.getId()))
                        .toList()
                        .forEach(ReportDelivery::endDelivery));
        peers.getDirectory().getPeers().forEach(this::handlePeerChanged);
    }

    void handlePeerChanged(Peer peer) {
        if (!windows.containsKey(peer.getName())) {
            fillWindow(peer.getName());
        }
    }

    boolean hasDeliveries(String serverName) {
        return !windows.getOrDefault(serverName, Map.of()).isEmpty();
    }

    /** Takes note that the stored {@code invite} has changed. */
    void handleChange(OutboundInvite invite) {
        ReportDelivery delivery =
                windows.getOrDefault(invite.getServerName(), Map.of()).get(invite.inviteId());
        if (delivery != null && delivery.invite.progress() == invite.progress()) {
            delivery.isOutdated = true;
        } else if (delivery != null) {
            delivery.endDelivery();
        }
        if (peers.getDirectory().findPeer(invite.getServerName()) == null) {
            peers.requestDirectory();
        } else {
            scheduleWindow(invite.getServerName());
        }
    }

    /** Implements {@link RoomGateway#listUndeliveredInvites}. */
    List<UndeliveredInvite> listUndeliveredInvites(Room room, Predicate<OutboundInvite> isAtHome) {
        List<OutboundInvite> invites = new ArrayList<>();
        table.scanRoom(
                room.getId(),
                invite -> !invite.inviteId().equals(invite.currentId())
                        || !invite.isWrittenBy(context.getServerName())
                        || invites.add(invite));
        NavigableMap<Integer, UndeliveredInvite> invitesByPosition = new TreeMap<>();
        for (OutboundInvite invite : invites) {
            UndeliveredInvite.Cause cause = findCause(room, invite);
            if (cause == UndeliveredInvite.Cause.UNREACHABLE && isAtHome.test(invite)) {
                cause = UndeliveredInvite.Cause.AT_HOME;
            }
            if (cause != null) {
                StoredEvent event = room.getEvent(room.findPosition(invite.inviteId()));
                invitesByPosition.put(
                        event.getPosition(), new UndeliveredInvite(invite.userId(), cause, event.getTimestamp()));
            }
        }
        return List.copyOf(invitesByPosition.descendingMap().values());
    }

    /** Returns why the invite has not reached its user, or null if it has or the room's links carry it. */
    private UndeliveredInvite.@Nullable Cause findCause(Room room, OutboundInvite invite) {
        if (invite.progress() == Progress.UNKNOWN_USER) {
            return UndeliveredInvite.Cause.UNKNOWN_USER;
        }
        Peer peer = peers.getDirectory().findPeer(invite.getServerName());
        if (peer != null && peer.lacksRoomVersion(room)) {
            return UndeliveredInvite.Cause.OUTDATED_SERVER;
        }
        if (invite.progress() == Progress.DELIVERED
                || invite.progress() == Progress.CHANGED
                || room.getServers().isJoined(invite.getServerName())) {
            return null;
        }
        if (invite.progress() == Progress.DROPPED) {
            return UndeliveredInvite.Cause.DROPPED;
        }
        if (peer == null) {
            return UndeliveredInvite.Cause.UNKNOWN_SERVER;
        }
        if (!peer.isConnected() || peer.isOverdue()) {
            return UndeliveredInvite.Cause.UNREACHABLE;
        }
        return fullServerNames.contains(peer.getName())
                ? UndeliveredInvite.Cause.INBOX_FULL
                : UndeliveredInvite.Cause.SENDING;
    }

    private void scheduleWindow(String serverName) {
        changedServerNames.add(serverName);
        alarm.wakeNow();
    }

    private void fillWindows() {
        changedServerNames.forEach(this::fillWindow);
        changedServerNames.clear();
    }

    private void fillWindow(String serverName) {
        Map<EventId, ReportDelivery> window = windows.computeIfAbsent(serverName, _ -> new HashMap<>());
        for (Progress progress : List.of(Progress.NEW, Progress.CHANGED)) {
            long loadedCount = window.values().stream()
                    .filter(delivery -> delivery.invite.progress() == progress)
                    .count();
            // Waiting for half a window shares one scan among its deliveries.
            if (loadedCount > WINDOW_SIZE / 2) {
                continue;
            }
            for (OutboundInvite invite : table.listInvites(serverName, progress, WINDOW_SIZE)) {
                if (!window.containsKey(invite.inviteId()) && loadedCount++ < WINDOW_SIZE) {
                    ReportDelivery delivery = new ReportDelivery(invite);
                    window.put(invite.inviteId(), delivery);
                    outbox.addDelivery(delivery, selectPriority(invite));
                }
            }
        }
    }

    private Delivery.Priority selectPriority(OutboundInvite invite) {
        if (!builder.getRoom(invite).getServers().isJoined(invite.getServerName()) && !builder.isAnswered(invite)) {
            return Delivery.Priority.URGENT;
        }
        return invite.isPending() ? Delivery.Priority.NORMAL : Delivery.Priority.BACKGROUND;
    }

    private final class ReportDelivery extends Delivery {
        /** The invite as it was last sent. */
        OutboundInvite invite;

        /** Whether the stored invite has changed since. */
        boolean isOutdated;

        ReportDelivery(OutboundInvite invite) {
            super(
                    invite.progress() == Progress.NEW ? Delivery.Kind.INVITE : Delivery.Kind.INVITE_UPDATE,
                    invite.getServerName(),
                    invite.inviteId());
            this.invite = invite;
        }

        @Override
        protected void sendMessage(Connection connection) {
            invite = requireNonNull(table.findInvite(invite));
            isOutdated = false;
            connection.sendMessage(builder.buildReport(invite));
        }

        @Override
        protected boolean handleAnswer(Message.Answer answer) {
            // The receipt for a canceled delivery can arrive after the next one's message has left.
            if (!(answer instanceof InviteReceipt receipt)
                    || invite.isPending() == (receipt.status() == InviteStatus.WITHDRAWN)) {
                return false;
            }
            if (invite.progress() == Progress.NEW) {
                if (receipt.status() == InviteStatus.INBOX_FULL) {
                    fullServerNames.add(invite.getServerName());
                    return false;
                }
                fullServerNames.remove(invite.getServerName());
            }
            applyStatus(receipt.status());
            return true;
        }

        private void applyStatus(InviteStatus status) {
            if (!isOutdated) {
                table.putInvite(invite.applyStatus(status));
            }
            endDelivery();
        }

        void endDelivery() {
            outbox.cancelDelivery(this);
            requireNonNull(windows.get(invite.getServerName())).remove(eventId);
            scheduleWindow(invite.getServerName());
        }
    }
}
