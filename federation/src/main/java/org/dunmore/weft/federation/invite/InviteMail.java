package org.dunmore.weft.federation.invite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.invite.OutboundInvite.Progress;
import org.dunmore.weft.federation.mailbox.PayloadTopics;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * Sends the invite messages of a bundle through the mailbox, if either end is a camp and the two are not connected
 * (docs/spec/invites.md#through-homes). The direct deliveries continue, and the first answer ends them.
 */
final class InviteMail implements PayloadTopics.Topic {
    /** The time in which a direct delivery usually completes. */
    static final long DELAY_MILLIS = 3000;

    /** The key ends with an invite's ID, and the value is the hash of its last mailed report. */
    private static final int REPORT_ROW = 0;

    private static final long FULL_QUEUE_RETRY_MILLIS = 60_000;

    /** Reports that arrive together share one receipt. */
    private static final long RECEIPT_DELAY_MILLIS = 200;

    // The first byte of a reference. The first two are followed by a room ID, a user ID and an invite's ID.
    private static final int REPORT = 0;
    private static final int DECLINE = 1;
    private static final int RECEIPT = 2;

    private final NodeContext context;
    private final Directory directory;
    private final PayloadTopics mailbox;
    private final Invites invites;
    private final BiConsumer<Room, String> historyOfferer;
    private final Alarm reportAlarm;
    private final Alarm receiptAlarm;

    /** The servers to examine, each with the rooms of its changed invites. */
    private final Map<String, Set<RoomId>> changedRoomIdsByServer = new LinkedHashMap<>();

    private final Set<String> unansweredOrigins = new LinkedHashSet<>();

    /** {@code historyOfferer} takes a room and a server that may be unable to fetch it for an invited user. */
    InviteMail(
            NodeContext context,
            Directory directory,
            PayloadTopics mailbox,
            Invites invites,
            BiConsumer<Room, String> historyOfferer) {
        this.context = context;
        this.directory = directory;
        this.mailbox = mailbox;
        this.invites = invites;
        this.historyOfferer = historyOfferer;
        reportAlarm = new Alarm(context.scheduler(), this::mailReports);
        receiptAlarm = new Alarm(context.scheduler(), this::mailReceipts);
        mailbox.addTopic(PayloadTopics.Kind.INVITE, this);
        directory.getPeers().forEach(this::handlePeerChanged);
    }

    void handleChange(OutboundInvite invite) {
        if (directory.findPeer(invite.getServerName()) != null) {
            Set<RoomId> roomIds = scheduleServer(invite.getServerName(), DELAY_MILLIS);
            if (isOwnPendingInvite(invite)) {
                roomIds.add(invite.roomId());
            }
        }
    }

    void handlePeerChanged(Peer peer) {
        if (!peer.isConnected() && invites.sender.hasDeliveries(peer.getName())) {
            var _ = scheduleServer(peer.getName(), DELAY_MILLIS);
        }
    }

    boolean isAtHome(Room room, OutboundInvite invite) {
        return isMailed(room, invite) && mailbox.isAtHome(invite.getServerName());
    }

    /** Returns false if the decline of the invite of {@code report} is not mailed now. */
    boolean tryMailDecline(StoredReport report) {
        Peer source = directory.findPeer(report.sourceName());
        return source != null
                && !source.isConnected()
                && mailbox.usesHomes(source)
                && trySend(
                        source.getName(),
                        createReference(DECLINE, report.getRoomId(), report.getUserId(), report.getInviteId()));
    }

    @Override
    public byte[] buildContent(String destination, byte[] reference) {
        ByteReader in = new ByteReader(reference);
        int type = in.readByte();
        Message message = type == RECEIPT
                ? invites.pulls.createBundleRequest(destination)
                : buildMessage(type, destination, RoomId.read(in), in.readTrustedString(), EventId.read(in));
        return message == null ? new byte[0] : MessageCodec.encode(message);
    }

    @Override
    public void applyContent(String origin, byte[] content) {
        switch (MessageCodec.decode(content)) {
            case Message.InviteReport report -> {
                // A connection may have brought a later report.
                if (invites.inbox.isNewer(origin, report)) {
                    invites.inbox.applyReport(origin, report);
                }
                unansweredOrigins.add(origin);
                receiptAlarm.wakeAfter(RECEIPT_DELAY_MILLIS);
            }
            case Message.InviteDecline decline -> invites.getBundles().applyDecline(decline);
            case Message.Pull pull
            when pull.subject() == Message.PullSubject.INVITES && pull.step() == Message.PullStep.REQUEST ->
                invites.getBundles().applyRequest(origin, pull);
            default -> throw new MalformedDataException("the payload is no report, decline or request of invites");
        }
    }

    private @Nullable Message buildMessage(
            int type, String destination, RoomId roomId, String userId, EventId inviteId) {
        if (type == DECLINE) {
            return invites.reports.listReports(userId, roomId, inviteId).stream()
                    .filter(report -> report.sourceName().equals(destination))
                    .findAny()
                    .map(invites.declineSender::findMessage)
                    .orElse(null);
        }
        invites.indexer.indexChangedRooms();
        return invites.outbound.listInvitesOfUser(roomId, userId).stream()
                .filter(invite -> invite.inviteId().equals(inviteId))
                .findAny()
                .map(invites.builder::buildReport)
                .orElse(null);
    }

    private Set<RoomId> scheduleServer(String serverName, long delayMillis) {
        reportAlarm.wakeAfter(delayMillis);
        return changedRoomIdsByServer.computeIfAbsent(serverName, _ -> new LinkedHashSet<>());
    }

    private void mailReports() {
        Map<String, Set<RoomId>> changes = new LinkedHashMap<>(changedRoomIdsByServer);
        changedRoomIdsByServer.clear();
        changes.forEach((serverName, roomIds) -> {
            Peer peer = directory.getPeer(serverName);
            if (mailbox.usesHomes(peer)) {
                mailReports(peer, roomIds);
            }
        });
    }

    /** A camp may be offline when its invite is accepted, so its history also follows an invite that a connection has delivered. */
    private void mailReports(Peer peer, Set<RoomId> changedRoomIds) {
        Set<RoomId> offeredRoomIds =
                new LinkedHashSet<>(mailbox.isOwnSiteCamp() && peer.isOverWan() ? changedRoomIds : Set.of());
        if (peer.isConnected() && offeredRoomIds.isEmpty()) {
            return;
        }
        for (OutboundInvite invite : invites.outbound.listInvites(peer.getName(), Progress.NEW, Progress.CHANGED)) {
            Room room = invites.builder.getRoom(invite);
            // The destination stores a history only behind its report.
            if (isMailed(room, invite) || (peer.isConnected() && !offeredRoomIds.contains(room.getId()))) {
                continue;
            }
            if (!trySend(peer.getName(), createReference(REPORT, room.getId(), invite.userId(), invite.inviteId()))) {
                scheduleServer(peer.getName(), FULL_QUEUE_RETRY_MILLIS).addAll(offeredRoomIds);
                return;
            }
            context.store().put(createKey(room, invite), encodeHash(invite));
            if (mailbox.isOwnSiteCamp() && isOwnPendingInvite(invite)) {
                offeredRoomIds.add(room.getId());
            }
        }
        offeredRoomIds.stream()
                .map(context.rooms()::findRoom)
                .filter(room -> room != null)
                .forEach(room -> historyOfferer.accept(room, peer.getName()));
    }

    /** The request of a pull lists the reports that this server holds, so one answers all that have arrived. */
    private void mailReceipts() {
        List<String> origins = new ArrayList<>(unansweredOrigins);
        unansweredOrigins.clear();
        origins.forEach(origin -> trySend(origin, new byte[] {RECEIPT}));
    }

    private boolean isMailed(Room room, OutboundInvite invite) {
        return Arrays.equals(encodeHash(invite), context.store().get(createKey(room, invite)));
    }

    private static byte[] encodeHash(OutboundInvite invite) {
        return invite.computeHash().write(new ByteWriter()).toByteArray();
    }

    private static byte[] createKey(Room room, OutboundInvite invite) {
        return Table.MAILED_INVITES
                .startKey()
                .writeInt(room.getNumber())
                .writeInt(REPORT_ROW)
                .writeBytes(invite.inviteId().toBytes())
                .toByteArray();
    }

    private boolean isOwnPendingInvite(OutboundInvite invite) {
        return invite.isPending() && invite.isWrittenBy(context.getServerName());
    }

    private boolean trySend(String destination, byte[] reference) {
        return mailbox.trySendReference(PayloadTopics.Kind.INVITE, destination, reference);
    }

    private static byte[] createReference(int type, RoomId roomId, String userId, EventId inviteId) {
        ByteWriter out = new ByteWriter().writeByte(type);
        roomId.write(out);
        return out.writeString(userId).writeBytes(inviteId.toBytes()).toByteArray();
    }
}
