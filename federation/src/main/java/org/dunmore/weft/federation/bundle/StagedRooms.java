package org.dunmore.weft.federation.bundle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.erasure.Eraser;
import org.dunmore.weft.federation.invite.Invites;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.OfflinePackImport;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * The packs that bundles or a {@link HistoryMail} brought for invited users. They stay encrypted and outside the rooms until a user accepts, and are
 * deleted when the invites end.
 */
public final class StagedRooms {
    /** The key ends with a room, a writer and a {@link PartKey} if there is one. The value is a {@link StagedRoom}. */
    private static final int ROOM_ROW = 0;

    /** The key ends with the number of a {@link StagedRoom} and the index of the pack. */
    private static final int PACK_ROW = 1;

    /** The index of the pack row that says which of the room's messages have expired on the writer. */
    private static final int EXPIRY_INDEX = Integer.MAX_VALUE;

    /** The index of the pack row with {@link HistoryPart#memberNames}. */
    private static final int MEMBERS_INDEX = EXPIRY_INDEX - 1;

    private static final long SWEEP_DELAY_MILLIS = 1000;

    /** Further parts of a writer are dropped. */
    private static final int MAX_PART_BYTES_PER_WRITER = 4 << 20;

    /** A shorter part counts as this long, which limits the number of rows. */
    private static final int MIN_PART_BYTES = 1024;

    private record PartKey(int startPosition, int byteCount) {}

    /** {@code cipherHeader} is that of the {@link BundleCipher} of the packs. */
    private record StagedRoom(
            int number,
            String writerName,
            byte[] cipherHeader,
            Message.Heads heads,
            @Nullable PartKey part) {
        static StagedRoom decode(byte[] key, byte[] value) {
            ByteReader in = new ByteReader(value);
            StagedRoom room = new StagedRoom(
                    in.readVarint(),
                    in.readTrustedString(),
                    in.readBytes(BundleCipher.HEADER_BYTES),
                    (Message.Heads) MessageCodec.decode(in.readBytes(in.getRemaining())),
                    null);
            ByteReader suffix = new ByteReader(key, room.createKey().length, key.length);
            return suffix.getRemaining() == 0
                    ? room
                    : new StagedRoom(
                            room.number,
                            room.writerName,
                            room.cipherHeader,
                            room.heads,
                            new PartKey(suffix.readInt(), suffix.readInt()));
        }

        byte[] encode() {
            return new ByteWriter()
                    .writeVarint(number)
                    .writeString(writerName)
                    .writeBytes(cipherHeader)
                    .writeBytes(MessageCodec.encode(heads))
                    .toByteArray();
        }

        byte[] createKey() {
            ByteWriter key = startRoomKey(heads.roomId()).writeString(writerName);
            return (part == null ? key : key.writeInt(part.startPosition).writeInt(part.byteCount)).toByteArray();
        }

        long countEvents() {
            return heads.heads().stream()
                    .collect(Collectors.toMap(Head::origin, Head::sequence, Math::max))
                    .values()
                    .stream()
                    .mapToLong(Integer::longValue)
                    .sum();
        }
    }

    private final NodeContext context;
    private final Directory directory;
    private final Replicator replicator;
    private final KnownHoldings holdings;
    private final Invites invites;
    private final Supplier<Eraser> eraser;
    private final Alarm sweepAlarm;
    private final Map<RoomId, CompletableFuture<Void>> runningImports = new HashMap<>();
    private final Map<String, Integer> partBytesByWriter = new HashMap<>();
    private int lastNumber;

    StagedRooms(
            NodeContext context,
            Directory directory,
            Replicator replicator,
            KnownHoldings holdings,
            Invites invites,
            Supplier<Eraser> eraser) {
        this.eraser = eraser;
        this.context = context;
        this.directory = directory;
        this.replicator = replicator;
        this.holdings = holdings;
        this.invites = invites;
        sweepAlarm = new Alarm(context.scheduler(), this::deleteUnneededRooms);
        List<StagedRoom> rooms = listRooms(context.store(), Table.BUNDLE_ROOMS.createKey(ROOM_ROW));
        rooms.forEach(room -> countPartBytes(room, 1));
        // The packs between those of the stored rooms are from interrupted imports.
        for (int number : rooms.stream().mapToInt(StagedRoom::number).sorted().toArray()) {
            deletePacks(context.store(), lastNumber + 1, number);
            lastNumber = number;
        }
        deletePacks(context.store(), lastNumber + 1, Integer.MAX_VALUE);
        scheduleSweep();
    }

    /** Copies to {@code target} each room of {@code source} of which it has fewer events. The next start deletes the replaced packs. */
    public static void mergeRooms(KeyValueStore source, KeyValueStore target) {
        int number = listRooms(target, Table.BUNDLE_ROOMS.createKey(ROOM_ROW)).stream()
                .mapToInt(StagedRoom::number)
                .max()
                .orElse(0);
        deletePacks(target, number + 1, Integer.MAX_VALUE);
        for (StagedRoom room : listRooms(source, Table.BUNDLE_ROOMS.createKey(ROOM_ROW))) {
            byte[] known = target.get(room.createKey());
            if (known == null || StagedRoom.decode(room.createKey(), known).countEvents() < room.countEvents()) {
                StagedRoom copy = new StagedRoom(++number, room.writerName, room.cipherHeader, room.heads, room.part);
                source.scanPrefix(Table.BUNDLE_ROOMS.createKey(PACK_ROW, room.number), (key, pack) -> {
                    target.put(Table.BUNDLE_ROOMS.createKey(PACK_ROW, copy.number, Table.getKeyPart(key, 2)), pack);
                    target.commitWritesIfLarge();
                    return true;
                });
                target.put(copy.createKey(), copy.encode());
            }
        }
    }

    void scheduleSweep() {
        if (lastNumber > 0) {
            sweepAlarm.wakeAfter(SWEEP_DELAY_MILLIS);
        }
    }

    PackWriter startRoom(String writerName, Message.Heads heads) {
        return new PackWriter(writerName, heads, null);
    }

    void addPart(String writerName, HistoryPart part) {
        ByteWriter prefix = startRoomKey(part.roomId()).writeString(writerName);
        listRooms(
                        context.store(),
                        (part.startPosition() == 0 ? prefix : prefix.writeInt(part.startPosition())).toByteArray())
                .stream()
                .filter(room -> room.part != null)
                .forEach(this::deleteRoom);
        int byteCount = Math.max(MIN_PART_BYTES, part.encodedPack().length + part.expiry().length);
        if (partBytesByWriter.getOrDefault(writerName, 0) + byteCount > MAX_PART_BYTES_PER_WRITER) {
            return;
        }
        PackWriter writer = new PackWriter(
                writerName, new Message.Heads(part.roomId(), List.of()), new PartKey(part.startPosition(), byteCount));
        if (part.encodedPack().length > 0) {
            writer.addPack(part.encodedPack());
        }
        writer.storeExpiry(part.expiry());
        context.store()
                .put(
                        Table.BUNDLE_ROOMS.createKey(PACK_ROW, writer.room.number, MEMBERS_INDEX),
                        part.writeNames(new ByteWriter()).toByteArray());
        writer.finishRoom(true);
    }

    /** Returns the servers at larger sites that the parts of {@code roomId} name. */
    List<String> listMemberNames(RoomId roomId) {
        return listRooms(context.store(), startRoomKey(roomId).toByteArray()).stream()
                .flatMap(room -> Stream.ofNullable(
                        context.store().get(Table.BUNDLE_ROOMS.createKey(PACK_ROW, room.number, MEMBERS_INDEX))))
                .flatMap(value -> HistoryPart.readNames(new ByteReader(value)).stream())
                .distinct()
                .toList();
    }

    /** Imports and deletes the packs of {@code roomId} from all writers, in slices. It never fails. */
    CompletableFuture<Void> importRoom(RoomId roomId) {
        CompletableFuture<Void> future = runningImports.get(roomId);
        if (future == null) {
            future = new CompletableFuture<>();
            runningImports.put(roomId, future);
            importNextWriter(roomId);
        }
        return future;
    }

    private void importNextWriter(RoomId roomId) {
        // A part without a pack only names members, which a repeated join needs too.
        List<StagedRoom> rooms = listRooms(context.store(), startRoomKey(roomId).toByteArray()).stream()
                .filter(room -> room.part == null
                        || context.store().get(Table.BUNDLE_ROOMS.createKey(PACK_ROW, room.number, 0)) != null)
                .limit(1)
                .toList();
        if (rooms.isEmpty()) {
            requireNonNull(runningImports.remove(roomId)).complete(null);
        } else {
            context.scheduler().scheduleAction(0, new PackReader(rooms.getFirst())::runSlice);
        }
    }

    private void deleteUnneededRooms() {
        Map<String, Set<RoomId>> roomIdsByWriter = new HashMap<>();
        listRooms(context.store(), Table.BUNDLE_ROOMS.createKey(ROOM_ROW)).stream()
                .filter(room -> !roomIdsByWriter
                        .computeIfAbsent(room.writerName, invites.getBundles()::listInvitedRoomIds)
                        .contains(room.heads.roomId()))
                .forEach(this::deleteRoom);
    }

    private void deleteRoom(StagedRoom room) {
        if (Arrays.equals(context.store().get(room.createKey()), room.encode())) {
            context.store().delete(room.createKey());
            countPartBytes(room, -1);
        }
        deletePacks(context.store(), room.number, room.number + 1);
    }

    private void countPartBytes(StagedRoom room, int sign) {
        if (room.part != null) {
            partBytesByWriter.merge(room.writerName, sign * room.part.byteCount, Integer::sum);
        }
    }

    private static void deletePacks(KeyValueStore store, int startNumber, int endNumber) {
        store.listKeys(
                        Table.BUNDLE_ROOMS.createKey(PACK_ROW, startNumber),
                        Table.BUNDLE_ROOMS.createKey(PACK_ROW, endNumber),
                        Integer.MAX_VALUE)
                .forEach(store::delete);
    }

    private static List<StagedRoom> listRooms(KeyValueStore store, byte[] prefix) {
        List<StagedRoom> rooms = new ArrayList<>();
        store.scanPrefix(prefix, (key, value) -> rooms.add(StagedRoom.decode(key, value)));
        return rooms;
    }

    private static ByteWriter startRoomKey(RoomId roomId) {
        return Table.BUNDLE_ROOMS
                .startKey()
                .writeInt(ROOM_ROW)
                .writeBytes(roomId.createEventId().toBytes());
    }

    /** Stores the packs of one room of a bundle, or of one part. */
    final class PackWriter {
        private final BundleCipher cipher =
                BundleCipher.createForWriting(context.identity().certificate().key());
        private final StagedRoom room;
        private int packCount;

        private PackWriter(String writerName, Message.Heads heads, @Nullable PartKey part) {
            room = new StagedRoom(++lastNumber, writerName, cipher.getHeader(), heads, part);
        }

        void addPack(byte[] pack) {
            context.store()
                    .put(Table.BUNDLE_ROOMS.createKey(PACK_ROW, room.number, packCount++), cipher.encryptRecord(pack));
        }

        void storeExpiry(byte[] expiry) {
            context.store().put(Table.BUNDLE_ROOMS.createKey(PACK_ROW, room.number, EXPIRY_INDEX), expiry);
        }

        /** Replaces the packs of the writer's earlier bundle, unless this one is truncated or older. */
        void finishRoom(boolean isComplete) {
            byte[] value = context.store().get(room.createKey());
            StagedRoom former = value == null ? null : StagedRoom.decode(room.createKey(), value);
            if (!isComplete || (former != null && former.countEvents() > room.countEvents())) {
                deleteRoom(room);
                return;
            }
            if (former != null) {
                deleteRoom(former);
            }
            context.store().put(room.createKey(), room.encode());
            countPartBytes(room, 1);
            scheduleSweep();
        }
    }

    private final class PackReader {
        private final StagedRoom room;
        private final BundleCipher cipher;
        private @Nullable OfflinePackImport pack;
        private int packCount;

        PackReader(StagedRoom room) {
            this.room = room;
            cipher = BundleCipher.createForReading(context.identity().signingKey(), room.cipherHeader);
        }

        void runSlice() {
            if (pack == null || !pack.runSlice()) {
                pack = pack != null && pack.getFailure() != null ? null : readPack();
            }
            if (pack != null) {
                context.scheduler().scheduleAction(context.scheduler().getNow() + 1, this::runSlice);
                return;
            }
            Room imported = context.rooms().findRoom(room.heads.roomId());
            if (imported != null) {
                holdings.storeHeads(imported, room.writerName, room.heads.heads());
                byte[] expiry = context.store().get(Table.BUNDLE_ROOMS.createKey(PACK_ROW, room.number, EXPIRY_INDEX));
                if (expiry != null) {
                    eraser.get().applyExpiry(imported, room.writerName, expiry);
                }
            }
            deleteRoom(room);
            importNextWriter(room.heads.roomId());
        }

        /** Returns null after the last pack, if this server's key has been replaced, and for a part of a suspended writer. */
        private @Nullable OfflinePackImport readPack() {
            byte[] ciphertext = context.store().get(Table.BUNDLE_ROOMS.createKey(PACK_ROW, room.number, packCount++));
            byte[] bytes = ciphertext == null ? null : cipher.decryptRecord(ciphertext);
            if (bytes == null) {
                return null;
            }
            RoomReplica replica = replicator.openReplica(room.heads.roomId());
            if (room.part == null) {
                return new OfflinePackImport(replica, room.writerName, bytes);
            }
            // No operator has imported a part, so it has the budgets of a link.
            Peer writer = directory.getPeer(room.writerName);
            return replica.isSuspended(writer) ? null : new OfflinePackImport(replica, writer, bytes);
        }
    }
}
