package org.dunmore.weft.federation.bundle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.OfflinePackImport;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.Message.ErasureRequest;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Imports one bundle as its bytes arrive. Each record is authenticated by itself, so those before any damage count. */
public final class BundleImport {
    private static final int MAX_ROOMS = 65_536;

    /**
     * What the import has taken.
     *
     * @param writer null until the writer is authenticated
     * @param failure why the bundle was not read to its end, or null
     * @param inviteCount the new invites, updates and withdrawals
     * @param refusedInviteCount the invites for which the inbox had no space
     */
    public record Report(
            @Nullable String writer,
            @Nullable String failure,
            int roomCount,
            long newEventCount,
            long duplicateEventCount,
            int inviteCount,
            int refusedInviteCount,
            List<IncompleteRoom> incompleteRooms) {}

    /** A room in which this server lacks events that the writer holds, or may lack some. */
    public record IncompleteRoom(String roomId, String reason) {}

    private record RoomVersion(Room room, int frontier) {}

    private final Bundles bundles;
    private final RecordReader reader;
    private final Set<RoomId> unreadRoomIds = new LinkedHashSet<>();
    private final List<IncompleteRoom> incompleteRooms = new ArrayList<>();
    private final Map<RoomVersion, Boolean> powerEventCoverage = new HashMap<>();

    /** The listed rooms, without those that are only staged. */
    private final Set<RoomId> listedRoomIds = new LinkedHashSet<>();

    private @Nullable String writerName;

    /** The ID of this server's data loss that the writer knew of. */
    private @Nullable Long answeredLossId;

    private Message.@Nullable Heads currentRoom;

    /** The content of the removal record that precedes the heads of a room, until that room ends. */
    private Message.@Nullable Heads repeatedHeads;

    /** Whether the writer has marked the next room as one for an invitee. */
    private boolean precedesInvitedRoom;

    private StagedRooms.@Nullable PackWriter stagedRoom;
    private @Nullable OfflinePackImport currentPack;
    private @Nullable String packFailure;
    private @Nullable String failure;
    private boolean ended;

    /** Whether the writer has asked for invite reports, as every release since 0.4.0 does before its rooms. */
    private boolean hasInviteRequest;

    private int roomCount;
    private int packEventCount;
    private long newEventCount;
    private long duplicateEventCount;
    private int inviteCount;
    private int refusedInviteCount;

    BundleImport(Bundles bundles) {
        this.bundles = bundles;
        reader = new RecordReader(bundles.context.identity().signingKey());
    }

    /** Adds the bundle's next bytes. The caller must then call {@link #runSlice} until it returns false. */
    public void addBytes(byte[] bytes) {
        if (!ended) {
            reader.addBytes(bytes);
        }
    }

    /** Returns whether work remains on the bytes added so far. */
    public boolean runSlice() {
        if (currentPack != null) {
            advancePack(currentPack);
            return true;
        }
        try {
            BundleRecord record = ended ? null : reader.readRecord();
            if (record != null) {
                applyRecord(record);
            }
            return record != null;
        } catch (MalformedDataException e) {
            failure = e.getMessage();
            ended = true;
            return false;
        }
    }

    /** Returns whether further bytes are ignored, after the last record or a damaged one. */
    public boolean hasEnded() {
        return ended;
    }

    public long getNewEventCount() {
        return newEventCount;
    }

    /** Ends the import at the end of the file. */
    public Report finishImport() {
        if (!ended) {
            ended = true;
            failure = writerName == null ? "the file is too short to be a bundle" : "the bundle is truncated";
        }
        finishRoom();
        unreadRoomIds.forEach(roomId -> incompleteRooms.add(new IncompleteRoom(roomId.toString(), "not read")));
        unreadRoomIds.clear();
        if (writerName != null && failure == null && incompleteRooms.isEmpty()) {
            bundles.recovery.recordBundleComparison(getWriter(), answeredLossId, List.copyOf(listedRoomIds));
        }
        return new Report(
                writerName,
                failure,
                roomCount,
                newEventCount,
                duplicateEventCount,
                inviteCount,
                refusedInviteCount,
                List.copyOf(incompleteRooms));
    }

    private Peer getWriter() {
        return bundles.directory.getPeer(requireNonNull(writerName));
    }

    private void applyRecord(BundleRecord record) {
        ByteReader payload = new ByteReader(record.payload());
        String writer = writerName;
        if (writer == null) {
            writerName = authenticateWriter(record.type(), payload);
            bundles.pulls.deleteBundleRequests(writerName);
            return;
        }
        switch (record.type()) {
            case BundleRecord.ROOM_LIST ->
                applyRoomList(writer, payload.readList(MAX_ROOMS, "room count", RoomId::read));
            case BundleRecord.MESSAGE, BundleRecord.OPTIONAL_PULL ->
                applyMessage(writer, MessageCodec.decode(record.payload()));
            case BundleRecord.PACK -> startPack(writer, record.payload());
            case BundleRecord.RECOVERY_REQUEST -> applyRecoveryRequest(writer, payload.readLong());
            case BundleRecord.RECOVERY_RESPONSE -> answeredLossId = payload.readLong();
            case BundleRecord.REMOVAL -> {
                finishRoom();
                if (!(MessageCodec.decode(record.payload()) instanceof Message.Heads heads)) {
                    throw new MalformedDataException("a removal record has no heads");
                }
                repeatedHeads = heads;
            }
            case BundleRecord.INVITED_ROOM -> precedesInvitedRoom = true;
            case BundleRecord.EXPIRY -> {
                if (stagedRoom != null) {
                    stagedRoom.storeExpiry(record.payload());
                }
            }
            case BundleRecord.END -> ended = true;
            default -> {
                // A record of a later version is skipped.
            }
        }
    }

    private String authenticateWriter(int recordType, ByteReader payload) {
        if (recordType != BundleRecord.WRITER) {
            throw new MalformedDataException("the bundle's first record does not name its writer");
        }
        ServerCertificate certificate = bundles.context
                .trustRoot()
                .verifyCertificate(payload.readSizedBytes(ServerCertificate.MAX_BYTES, "certificate length"));
        if (!Ed25519.verifySignature(
                certificate.key(), reader.getSignedBytes(), payload.readBytes(Ed25519.SIGNATURE_BYTES))) {
            throw new MalformedDataException("the bundle is not signed by " + certificate.name());
        }
        bundles.requireCurrent(certificate);
        return certificate.name();
    }

    /** After a loss, the writer may also lack rooms that it has left. Its heads, which follow, say what it still holds. */
    private void applyRecoveryRequest(String writer, long lossId) {
        if (!Objects.equals(bundles.recoveryRequests.findLossId(writer), lossId)) {
            bundles.recoveryRequests.storeLossId(writer, lossId);
            bundles.context.rooms().getRooms().stream()
                    .filter(room -> room.getChains().getOrigins().stream()
                            .anyMatch(origin -> origin.getCertificate().name().equals(writer)))
                    .forEach(room -> bundles.holdings.storeHeads(room, writer, List.of()));
        }
    }

    /**
     * A writer that does not list a room has lost it if it is a member, or has listed it before. The return bundle must
     * then hold all of it. Any other writer may hold a room that it regards this server as having no right to.
     */
    private void applyRoomList(String writer, List<RoomId> roomIds) {
        if (!hasInviteRequest) {
            throw new MalformedDataException(
                    "the bundle is from a release before 0.4.0; upgrade " + writer + " and write it again");
        }
        if (roomCount > 0) {
            throw new MalformedDataException("the bundle has a second room list");
        }
        listedRoomIds.addAll(roomIds);
        unreadRoomIds.addAll(roomIds);
        roomCount = unreadRoomIds.size();
        for (RoomReplica replica : bundles.replicator.getReplicas()) {
            if (!unreadRoomIds.contains(replica.getRoom().getId())
                    && (replica.isMember(writer) || bundles.holdings.hasReportedHeads(replica.getRoom(), writer))) {
                bundles.holdings.storeHeads(replica.getRoom(), writer, List.of());
            }
        }
    }

    private void applyMessage(String writer, Message message) {
        switch (message) {
            case DirectoryRecords records -> {
                bundles.directory.handleRecords(records);
                if (bundles.directory.hasDescriptorOfOtherDisk()) {
                    bundles.recovery.handleDescriptorOfOtherDisk();
                }
            }
            case Message.InviteReport report -> countInvite(bundles.inviteBundles.applyReport(writer, report));
            case Message.InviteDecline decline -> bundles.inviteBundles.applyDecline(decline);
            case ErasureRequest request -> {
                finishRoom();
                bundles.erasureReceipts.storeReceipt(
                        writer, bundles.eraser.get().answerRequest(writer, request, this::holdsPowerEvents));
            }
            case ErasureReceipt receipt -> bundles.eraser.get().applyReceipt(writer, receipt);
            case Message.Mailbox mail -> bundles.mailbox.get().applyBundleMessage(mail.body());

            case Message.ReadReceipts receipts -> {
                finishRoom();
                bundles.readReceipts.applyBundleMessage(writer, receipts);
            }
            case Message.Pull pull -> {
                finishRoom();
                if (pull.subject() == Message.PullSubject.INVITES
                        && pull.step() == Message.PullStep.REQUEST
                        && !hasInviteRequest) {
                    // This refuses a malformed request before it is stored.
                    bundles.inviteBundles.applyRequest(writer, pull);
                    hasInviteRequest = true;
                }
                bundles.pulls.applyBundleMessage(writer, pull);
            }
            case Message.Heads heads -> {
                finishRoom();
                if (!unreadRoomIds.remove(heads.roomId())) {
                    throw new MalformedDataException("room " + heads.roomId() + " is repeated or not in the room list");
                }
                currentRoom = heads;
                if (isForInvitee(heads.roomId())) {
                    stagedRoom = bundles.stagedRooms.startRoom(writer, heads);
                    listedRoomIds.remove(heads.roomId());
                }
                precedesInvitedRoom = false;
            }
            default -> {}
        }
    }

    private boolean holdsPowerEvents(Room room) {
        return powerEventCoverage.computeIfAbsent(
                new RoomVersion(room, room.getCurrentFrontier()),
                _ -> bundles.holdings.holdsPowerEvents(room, requireNonNull(writerName)));
    }

    private boolean isForInvitee(RoomId roomId) {
        Room room = bundles.context.rooms().findRoom(roomId);
        return precedesInvitedRoom
                && (room == null || !room.getServers().getAdmittingServers().contains(bundles.context.getServerName()));
    }

    private void countInvite(@Nullable InviteStatus status) {
        if (status == InviteStatus.INBOX_FULL) {
            refusedInviteCount++;
        } else if (status != null) {
            inviteCount++;
        }
    }

    private void startPack(String writer, byte[] bytes) {
        if (currentRoom == null) {
            throw new MalformedDataException("the bundle has a pack before the heads of its room");
        }
        if (stagedRoom != null) {
            stagedRoom.addPack(bytes);
        } else if (packFailure == null) {
            packEventCount = PackCodec.readEventCount(bytes);
            bundles.unjoinedRooms.recordImport(currentRoom.roomId(), false);
            currentPack = new OfflinePackImport(bundles.replicator.openReplica(currentRoom.roomId()), writer, bytes);
        }
    }

    private void advancePack(OfflinePackImport pack) {
        boolean hasWork = pack.runSlice();
        // The loss is stored in the batch of the returned events, because a later start cannot tell them from its own.
        bundles.recovery.detectReturnedEvents(
                getWriter(), requireNonNull(currentRoom).roomId());
        if (!hasWork) {
            currentPack = null;
            packFailure = pack.getFailure();
            newEventCount += pack.getNewCount();
            duplicateEventCount += packFailure == null ? packEventCount - pack.getNewCount() : 0;
        }
    }

    private void finishRoom() {
        Message.Heads heads = currentRoom;
        if (heads == null) {
            return;
        }
        if (stagedRoom != null) {
            stagedRoom.finishRoom(failure == null);
            if (failure != null) {
                incompleteRooms.add(new IncompleteRoom(heads.roomId().toString(), "not read to its end"));
            }
            stagedRoom = null;
            currentRoom = null;
            return;
        }
        Room room = bundles.context.rooms().findRoom(heads.roomId());
        bundles.recovery.detectReturnedEvents(getWriter(), heads.roomId());
        if (room != null) {
            List<Head> heldHeads = Stream.concat(
                            heads.heads().stream(),
                            repeatedHeads == null ? Stream.of() : repeatedHeads.heads().stream())
                    .distinct()
                    .limit(Head.MAX_COUNT)
                    .toList();
            bundles.holdings.storeHeads(room, requireNonNull(writerName), heldHeads);
        }
        long missingCount = countMissingEvents(room, heads.heads());
        bundles.unjoinedRooms.recordImport(heads.roomId(), missingCount == 0);
        if (missingCount > 0 || packFailure != null) {
            incompleteRooms.add(new IncompleteRoom(
                    heads.roomId().toString(),
                    "at least " + missingCount + " events are missing"
                            + (packFailure == null ? "" : "; a pack was refused: " + packFailure)));
        }
        currentRoom = null;
        repeatedHeads = null;
        packFailure = null;
    }

    /** Returns a lower bound, which is exact unless a chain has forked. */
    private static long countMissingEvents(@Nullable Room room, List<Head> heads) {
        Map<ServerKey, Integer> countsByOrigin = new HashMap<>();
        for (Head head : heads) {
            Origin origin = room == null ? null : room.getChains().findOrigin(head.origin());
            if (room == null || origin == null || room.findPosition(head.id(), origin) < 0) {
                int heldSequence = origin == null
                        ? 0
                        : origin.getBranches().stream()
                                .mapToInt(Branch::getHeadSequence)
                                .max()
                                .orElse(0);
                countsByOrigin.merge(head.origin(), Math.max(1, head.sequence() - heldSequence), Math::max);
            }
        }
        return countsByOrigin.values().stream().mapToLong(Integer::longValue).sum();
    }
}
