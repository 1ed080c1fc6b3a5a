package org.dunmore.weft.federation.invite;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.invite.OutboundInvite.Progress;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.MessageCodec;
import tools.jackson.databind.node.ObjectNode;

/** Converts the invites and declines that data format 6 or earlier stored, and deletes their rows. */
final class InviteMigration {
    /** By the first byte of a row of {@link Table#OUTBOX}. */
    private static final List<Progress> PROGRESSES = List.of(
            Progress.DELIVERED,
            Progress.NEW,
            Progress.UNKNOWN_USER,
            Progress.DROPPED,
            Progress.CHANGED,
            Progress.END_DELIVERED);

    /** A flag in the second byte: a copy with erased content may have left. */
    private static final int NEEDS_UPDATE = 1;

    private final NodeContext context;
    private final OutboundTable outbound;
    private final ReportTable reports;
    private final OwnDeclines declines;

    InviteMigration(NodeContext context, OutboundTable outbound, ReportTable reports, OwnDeclines declines) {
        this.context = context;
        this.outbound = outbound;
        this.reports = reports;
        this.declines = declines;
    }

    void migrateRows() {
        context.store()
                .listKeys(Table.OUTBOX.createKey(0), Table.OUTBOX.createKey(Integer.MAX_VALUE), Integer.MAX_VALUE)
                .forEach(this::migrateOutboxRow);
        drainTable(Table.INBOUND_INVITES, (_, value) -> {
            Invite invite = (Invite) MessageCodec.decode(value);
            putReport(Identifiers.getServerName(invite.strippedState().getLast().sender()), convertInvite(invite));
        });
        drainTable(Table.WITHDRAWN_INVITES, (key, _) -> migrateWithdrawal(new ByteReader(key, 1, key.length)));
        drainTable(Table.DECLINED_INVITES, (_, value) -> migrateDecline(requireNonNull(Json.parseObject(value))));
    }

    /** The table keeps its other rows, which are removals. */
    private void migrateOutboxRow(byte[] key) {
        Room room = context.rooms().findRoom(Table.getKeyPart(key, 0));
        if (room == null) {
            // The rows of a deleted room stay until their sweep.
            return;
        }
        StoredEvent event = room.getEvent(Table.getKeyPart(key, 1));
        if (!StrippedState.isInvite(event.getBody())) {
            return;
        }
        byte[] value = requireNonNull(context.store().get(key));
        Progress progress = value.length == 0 ? Progress.NEW : PROGRESSES.get(value[0]);
        boolean isRedacted = progress == Progress.CHANGED || (value.length > 1 && (value[1] & NEEDS_UPDATE) != 0);
        outbound.putInvite(new OutboundInvite(
                room.getId(),
                requireNonNull(event.getBody().stateKey()),
                event.getId(),
                event.getSender(),
                progress == Progress.END_DELIVERED ? null : event.getId(),
                isRedacted ? 1 : 0,
                progress));
        context.store().delete(key);
    }

    /** A row names no user, so only an invite that a stored room holds can be converted. */
    private void migrateWithdrawal(ByteReader key) {
        Room room = context.rooms().findRoom(RoomId.read(key));
        EventId inviteId = EventId.read(key);
        EventBody body = room == null || room.findPosition(inviteId) < 0
                ? null
                : room.getEvent(room.findPosition(inviteId)).getBody();
        if (room != null && body != null && StrippedState.isInvite(body)) {
            Invite invite = createInvite(room.getId(), inviteId, body.sender(), requireNonNull(body.stateKey()));
            putReport(
                    Identifiers.getServerName(body.sender()),
                    new InviteReport(invite, room.getStateGraph().getCommittedEventCount(), null, 0));
        }
    }

    /** The report makes {@link DeclineSender} send the decline. It is never shown, so its sender does not matter. */
    private void migrateDecline(ObjectNode row) {
        String userId = row.get("user_id").stringValue();
        RoomId roomId = RoomId.parse(row.get("room_id").stringValue());
        EventId inviteId = EventId.parse(row.get("invite_id").stringValue());
        declines.addDecline(userId, roomId, inviteId);
        String sourceName = row.path("source").stringValue(null);
        if (sourceName != null) {
            putReport(sourceName, convertInvite(createInvite(roomId, inviteId, "", userId)));
        }
    }

    private void putReport(String sourceName, InviteReport report) {
        reports.putReport(new StoredReport(sourceName, reports.getNextNumber(), false, report));
    }

    /** Visits the rows backward, so that the latest invite to a room, which was the listed one, stays listed. */
    private void drainTable(Table table, BiConsumer<byte[], byte[]> converter) {
        List<byte[]> keys = new ArrayList<>();
        context.store().scanPrefix(table.createKey(), (key, _) -> keys.add(key));
        for (byte[] key : keys.reversed()) {
            converter.accept(key, requireNonNull(context.store().get(key)));
            context.store().delete(key);
        }
    }

    private static Invite createInvite(RoomId roomId, EventId inviteId, String senderId, String userId) {
        return new Invite(
                roomId, inviteId, List.of(StrippedState.createMemberBody(senderId, userId, Membership.INVITE)));
    }

    /** Such an invite has no version, so every other report decides over it. */
    private static Message.InviteReport convertInvite(Invite invite) {
        return new Message.InviteReport(invite, 0, invite.eventId(), 0);
    }
}
