package org.dunmore.weft.federation.bundle;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.invite.InviteBundles;
import org.dunmore.weft.federation.mailbox.MailboxExport;
import org.dunmore.weft.federation.reconcile.OfflinePackExport;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Produces the bytes of one bundle, a record at a time. */
public final class BundleExport {

    /**
     * What the bundle holds so far. {@code inviteCount} includes updates and withdrawals.
     *
     * @param incompleteRoomIds the rooms whose evicted history is omitted, because no archive has delivered it
     */
    public record Summary(
            boolean complete, int roomCount, long eventCount, int inviteCount, List<String> incompleteRoomIds) {}

    private final Bundles bundles;
    private final String serverName;
    private final boolean wholeHistory;
    private final BundleCipher cipher;
    private final ArrayDeque<BundleRecord> records = new ArrayDeque<>();
    private final ArrayDeque<RoomReplica> unexaminedRooms;
    private final SequencedMap<RoomId, OfflinePackExport> rooms = new LinkedHashMap<>();

    /** The rooms in which the recipient may need notices. */
    private final ArrayDeque<Room> noticeRooms = new ArrayDeque<>();

    private final ArrayDeque<Room> receiptRooms = new ArrayDeque<>();
    private final ArrayDeque<Supplier<List<Message.Pull>>> pullParts;

    private final SequencedSet<String> incompleteRoomIds = new LinkedHashSet<>();
    private final MailboxExport mailbox;
    private final int inviteCount;
    private int proofCursor;
    private @Nullable OfflinePackExport currentRoom;
    private boolean headerWritten;
    private boolean roomsListed;
    private boolean ended;
    private int roomCount;
    private long eventCount;

    BundleExport(Bundles bundles, ServerCertificate recipient, boolean wholeHistory) {
        this.bundles = bundles;
        this.wholeHistory = wholeHistory;
        serverName = recipient.name();
        cipher = BundleCipher.createForWriting(recipient.key());
        pullParts = new ArrayDeque<>(bundles.pulls.listBundleParts(serverName));
        mailbox = bundles.mailbox.get().startExport(recipient);
        unexaminedRooms = new ArrayDeque<>(bundles.replicator.getReplicas());
        records.add(BundleRecord.createWriterRecord(bundles.context.identity(), cipher));
        Long ownLossId = bundles.recovery.findLossId();
        if (ownLossId != null) {
            records.add(BundleRecord.fromLossId(BundleRecord.RECOVERY_REQUEST, ownLossId));
        }
        Long recipientLossId = bundles.recoveryRequests.findLossId(serverName);
        if (recipientLossId != null) {
            records.add(BundleRecord.fromLossId(BundleRecord.RECOVERY_RESPONSE, recipientLossId));
        }
        // The recipient's first descriptor shows it a wipe, also after its new disk has replaced that descriptor here.
        Stream.concat(
                        Stream.ofNullable(bundles.directory.findFirstRecord(serverName)),
                        bundles.directory.listRecords().stream())
                .gather(Gatherers.windowFixed(DirectoryRecords.MAX_RECORDS))
                .forEach(batch -> records.add(BundleRecord.fromMessage(new DirectoryRecords(batch))));
        InviteBundles.Contents invites = bundles.inviteBundles.collectContents(serverName);
        invites.messages().forEach(message -> records.add(BundleRecord.fromMessage(message)));
        inviteCount = invites.inviteCount();
    }

    /** Runs one slice, and returns the bundle's next bytes, which may be none. Returns null after the last. */
    public byte @Nullable [] readChunk() {
        if (!headerWritten) {
            headerWritten = true;
            return cipher.getHeader();
        }
        if (records.isEmpty()) {
            if (ended) {
                return null;
            }
            prepareRecord();
        }
        return records.isEmpty() ? new byte[0] : records.remove().encryptWith(cipher);
    }

    public Summary getSummary() {
        return new Summary(ended, roomCount, eventCount, inviteCount, List.copyOf(incompleteRoomIds));
    }

    private void prepareRecord() {
        // Room keys precede the events that need them.
        if (mailbox.hasWork()) {
            Stream.ofNullable(mailbox.readMessage())
                    .map(BundleRecord::fromMessage)
                    .forEach(records::add);
        } else if (!unexaminedRooms.isEmpty()) {
            examineRoom(unexaminedRooms.remove());
        } else if (!roomsListed) {
            roomsListed = true;
            roomCount = rooms.size();
            records.add(new BundleRecord(
                    BundleRecord.ROOM_LIST,
                    new ByteWriter().writeList(rooms.keySet(), RoomId::write).toByteArray()));
        } else if (currentRoom != null && currentRoom.hasWork()) {
            byte[] pack = readPack(currentRoom);
            if (pack != null) {
                eventCount += PackCodec.readEventCount(pack);
                records.add(new BundleRecord(BundleRecord.PACK, pack));
            }
        } else if (!rooms.isEmpty()) {
            Map.Entry<RoomId, OfflinePackExport> next = rooms.pollFirstEntry();
            currentRoom = next.getValue();
            if (currentRoom.isForInvitee()) {
                records.add(new BundleRecord(BundleRecord.INVITED_ROOM, new byte[0]));
            }
            if (currentRoom.getRepeatedHeads() != null) {
                records.add(new BundleRecord(
                        BundleRecord.REMOVAL,
                        MessageCodec.encode(new Message.Heads(next.getKey(), currentRoom.getRepeatedHeads()))));
            }
            records.add(BundleRecord.fromMessage(new Message.Heads(next.getKey(), currentRoom.getHeads())));
            if (currentRoom.isForInvitee()) {
                records.add(new BundleRecord(
                        BundleRecord.EXPIRY, bundles.eraser.get().encodeExpiry(next.getKey())));
            }
        } else if (!receiptRooms.isEmpty()) {
            bundles.readReceipts
                    .listBundleMessages(receiptRooms.remove(), serverName)
                    .forEach(message -> records.add(BundleRecord.fromMessage(message)));
        } else if (!noticeRooms.isEmpty()) {
            addNotices();
        } else if (!pullParts.isEmpty()) {
            pullParts.remove().get().forEach(message -> records.add(BundleRecord.fromMessage(message)));
        } else {
            ended = true;
            // The requests follow the rooms, because the answer depends on the recipient's removal.
            bundles.eraser
                    .get()
                    .listRequests(serverName)
                    .forEach(request -> records.add(BundleRecord.fromMessage(request)));
            records.addAll(bundles.erasureReceipts.listRecords(serverName));
            records.add(new BundleRecord(BundleRecord.END, new byte[0]));
        }
    }

    /** One room's unreachable history does not fail the others. */
    private byte @Nullable [] readPack(OfflinePackExport export) {
        try {
            return export.readPack();
        } catch (EvictedContentException e) {
            throw e.withFallback(() -> {
                export.skipEvictedHistory();
                incompleteRoomIds.add(export.getRoomId().toString());
            });
        }
    }

    private void addNotices() {
        proofCursor = bundles.eraser
                .get()
                .readNotices(
                        noticeRooms.element(),
                        serverName,
                        proofCursor,
                        notice -> records.add(BundleRecord.fromMessage(notice)));
        if (proofCursor == 0) {
            noticeRooms.remove();
        }
    }

    private void examineRoom(RoomReplica replica) {
        if (replica.getRoom().isDeleted()) {
            return;
        }
        if (!replica.isMember(serverName)) {
            noticeRooms.add(replica.getRoom());
        } else {
            receiptRooms.add(replica.getRoom());
        }
        OfflinePackExport export = wholeHistory
                ? OfflinePackExport.openExport(replica, serverName, List.of(), new int[0])
                : bundles.holdings.openExport(replica, serverName);
        if (export != null) {
            rooms.put(replica.getRoom().getId(), export);
        }
    }
}
