package org.dunmore.weft.federation.invite;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.jspecify.annotations.Nullable;

/**
 * An invite of a remote user in a room of this server, and the progress of its report.
 *
 * @param currentId see {@link InviteReport#currentId}
 */
record OutboundInvite(
        RoomId roomId,
        String userId,
        EventId inviteId,
        String senderId,
        @Nullable EventId currentId,
        int redactionCount,
        Progress progress) {
    /** The names are stored. */
    enum Progress {
        /** Another server reports the invite. This one does so only in bundles. */
        UNREPORTED,
        /** Queued. The recipient may lack the invite, and may have no space for it. */
        NEW,
        /** Queued apart from {@link #NEW}, so that a full inbox delays no end and no redaction. */
        CHANGED,
        DELIVERED,
        /** Delivered for a user without an account. */
        UNKNOWN_USER,
        /** The recipient has refused the invite for good. */
        DROPPED,
        END_DELIVERED
    }

    static OutboundInvite decode(byte[] value) {
        ByteReader in = new ByteReader(value);
        return new OutboundInvite(
                RoomId.read(in),
                in.readTrustedString(),
                EventId.read(in),
                in.readTrustedString(),
                in.readBoolean() ? EventId.read(in) : null,
                in.readVarint(),
                Progress.valueOf(in.readTrustedString()));
    }

    byte[] encode() {
        ByteWriter out = writeKey(new ByteWriter()).writeString(senderId).writeBoolean(currentId != null);
        if (currentId != null) {
            currentId.write(out);
        }
        return out.writeVarint(redactionCount).writeString(progress.name()).toByteArray();
    }

    ByteWriter writeKey(ByteWriter out) {
        roomId.write(out);
        return out.writeString(userId).writeBytes(inviteId.toBytes());
    }

    String getServerName() {
        return Identifiers.getServerName(userId);
    }

    boolean isPending() {
        return currentId != null;
    }

    boolean isQueued() {
        return progress == Progress.NEW || progress == Progress.CHANGED;
    }

    boolean isWrittenBy(String serverName) {
        return Identifiers.isUserOfServer(senderId, serverName);
    }

    ReportHash computeHash() {
        return ReportHash.computeHash(inviteId, currentId, redactionCount);
    }

    OutboundInvite withProgress(Progress newProgress) {
        return new OutboundInvite(roomId, userId, inviteId, senderId, currentId, redactionCount, newProgress);
    }

    OutboundInvite withState(@Nullable EventId newCurrentId, int newRedactionCount) {
        return new OutboundInvite(roomId, userId, inviteId, senderId, newCurrentId, newRedactionCount, progress);
    }

    OutboundInvite markQueued() {
        boolean isHeld =
                progress == Progress.CHANGED || progress == Progress.DELIVERED || progress == Progress.UNKNOWN_USER;
        return withProgress(isPending() && !isHeld ? Progress.NEW : Progress.CHANGED);
    }

    /** Returns this invite after its recipient has answered the present report with {@code status}. */
    OutboundInvite applyStatus(InviteStatus status) {
        return withProgress(
                switch (status) {
                    case STORED, WITHDRAWN -> isPending() ? Progress.DELIVERED : Progress.END_DELIVERED;
                    case UNKNOWN_USER -> isPending() ? Progress.UNKNOWN_USER : Progress.END_DELIVERED;
                    case INBOX_FULL -> Progress.NEW;
                    case DROPPED -> Progress.DROPPED;
                });
    }
}
