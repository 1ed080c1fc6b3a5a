package org.dunmore.weft.federation.bundle;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.invite.InviteBundles;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteRedaction;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.dunmore.weft.federation.wire.Message.InviteUpdate;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * The answers to invites in bundles to and from earlier releases. This server's own answers go into its return bundles, and keep a repeated
 * import from restoring an invite that the user has declined.
 */
final class InviteReceipts {
    private static final int OWN_ANSWER = 0;
    private static final int PEER_ANSWER = 1;

    /** The index is the encoding. A message that met a full inbox has no answer, so the next bundle repeats it. */
    private static final List<InviteStatus> STATUSES =
            List.of(InviteStatus.STORED, InviteStatus.UNKNOWN_USER, InviteStatus.DROPPED, InviteStatus.WITHDRAWN);

    private final KeyValueStore store;
    private final InviteBundles invites;

    InviteReceipts(KeyValueStore store, InviteBundles invites) {
        this.store = store;
        this.invites = invites;
    }

    /** Applies an {@link Invite}, {@link InviteUpdate} or {@link InviteRedaction}, and returns the result, or null if it was applied before. */
    @Nullable
    InviteStatus applyOnce(String serverName, Message message) {
        byte[] key = createPrefix(OWN_ANSWER, serverName)
                .writeBytes(computeMessageId(message))
                .toByteArray();
        if (store.get(key) != null) {
            return null;
        }
        InviteStatus status = invites.applyLegacyMessage(serverName, message);
        if (STATUSES.contains(status)) {
            store.put(key, new byte[] {(byte) STATUSES.indexOf(status)});
        }
        return status;
    }

    /** Returns this server's encoded answers to {@code serverName}. */
    List<byte[]> listOwnAnswers(String serverName) {
        List<byte[]> answers = new ArrayList<>();
        store.scanPrefix(
                createPrefix(OWN_ANSWER, serverName).toByteArray(),
                (key, value) -> answers.add(new ByteWriter()
                        .writeBytes(key, key.length - Sha256.BYTES, Sha256.BYTES)
                        .writeBytes(value)
                        .toByteArray()));
        return answers;
    }

    /** Stores concatenated answers from {@link #listOwnAnswers} of {@code serverName}. */
    void storePeerAnswers(String serverName, ByteReader reader) {
        while (reader.getRemaining() > 0) {
            byte[] key = createPrefix(PEER_ANSWER, serverName)
                    .writeBytes(reader.readBytes(Sha256.BYTES))
                    .toByteArray();
            store.put(key, new byte[] {(byte) reader.readVarint(STATUSES.size() - 1, "invite status")});
        }
    }

    @Nullable
    InviteStatus findPeerAnswer(String serverName, Message message) {
        byte[] value = store.get(createPrefix(PEER_ANSWER, serverName)
                .writeBytes(computeMessageId(message))
                .toByteArray());
        return value == null ? null : STATUSES.get(value[0]);
    }

    /** An invite keeps its ID when the room's description changes. An update consists of that description. */
    private static byte[] computeMessageId(Message message) {
        return Sha256.hash(MessageCodec.encode(
                message instanceof Invite invite && !invite.strippedState().isEmpty()
                        ? new Invite(
                                invite.roomId(),
                                invite.eventId(),
                                List.of(invite.strippedState().getLast()))
                        : message));
    }

    private static ByteWriter createPrefix(int direction, String serverName) {
        return Table.BUNDLE_RECEIPTS.startKey().writeByte(direction).writeString(serverName);
    }
}
