package org.dunmore.weft.federation.invite;

import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.MessageCodec;

/**
 * The last report of one server about one invite of a local user.
 *
 * @param number orders the reports by arrival
 * @param isImported whether the operator has imported a bundle in which that server reports the invite
 */
record StoredReport(String sourceName, long number, boolean isImported, InviteReport report) {
    /** Ascends to the report that decides. An end wins a tie. */
    static final Comparator<StoredReport> PRECEDENCE = Comparator.<StoredReport>comparingInt(
                    stored -> stored.report.version())
            .thenComparing(stored -> !stored.isPending());

    static StoredReport decode(byte[] value) {
        ByteReader in = new ByteReader(value);
        return new StoredReport(in.readTrustedString(), in.readLong(), in.readBoolean(), (InviteReport)
                MessageCodec.decode(in.readBytes(in.getRemaining())));
    }

    byte[] encode() {
        return new ByteWriter()
                .writeString(sourceName)
                .writeLong(number)
                .writeBoolean(isImported)
                .writeBytes(MessageCodec.encode(report))
                .toByteArray();
    }

    Invite getInvite() {
        return report.invite();
    }

    RoomId getRoomId() {
        return report.roomId();
    }

    EventId getInviteId() {
        return getInvite().eventId();
    }

    String getUserId() {
        return StrippedState.getInvitee(getInvite());
    }

    String getSenderId() {
        return getInvite().strippedState().getLast().sender();
    }

    boolean isPending() {
        return report.currentId() != null;
    }

    boolean isFromInviter() {
        return Identifiers.isUserOfServer(getSenderId(), sourceName);
    }

    ReportHash computeHash() {
        return ReportHash.computeHash(getInviteId(), report.currentId(), report.redactionCount());
    }

    StoredReport withInvite(Invite invite) {
        return new StoredReport(
                sourceName,
                number,
                isImported,
                new InviteReport(invite, report.version(), report.currentId(), report.redactionCount()));
    }

    StoredReport removeDescription() {
        return withInvite(new Invite(
                getRoomId(),
                getInviteId(),
                List.of(StrippedState.createMemberBody(getSenderId(), getUserId(), Membership.INVITE))));
    }
}
