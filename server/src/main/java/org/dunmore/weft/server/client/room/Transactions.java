package org.dunmore.weft.server.client.room;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.jspecify.annotations.Nullable;

/**
 * Transaction IDs of sends. Both entries are written in the task that appends the event, so they commit with it
 * (journal/transaction-ids.md).
 */
public final class Transactions {
    static final String CREATION_ENDPOINT = "createRoom";

    private final KeyValueStore store;

    private final RecoveryGate recovery;

    /** Only a restore and a rebuild write them, while the server is stopped. */
    private final boolean hasSalvagedRows;

    public Transactions(ServerContext context) {
        store = context.store();
        recovery = context.gateway().getRecovery();
        hasSalvagedRows = store.streamKeys(Table.SALVAGED_TRANSACTIONS.createKey())
                .findAny()
                .isPresent();
        context.rooms()
                .addDeletionListener(room ->
                        store.streamKeys(startSalvagedKey(room).toByteArray()).forEach(store::delete));
        moveLegacyCreations(context);
    }

    /** Returns the transaction ID with which {@code deviceId} of its sender sent an event, or null. */
    public @Nullable String findTransactionId(String deviceId, Room room, int position) {
        byte[] value = store.get(Table.EVENT_TRANSACTIONS.createKey(room.getNumber(), position));
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        return reader.readTrustedString().equals(deviceId) ? reader.readTrustedString() : null;
    }

    /** Returns the log position of the event that {@code transaction} created in {@code room}, or -1. */
    int findPosition(Room room, Transaction transaction) {
        byte[] value = store.get(createKey(room.getNumber(), transaction));
        if (value != null) {
            return new ByteReader(value).readVarint();
        }
        byte[] eventId = !hasSalvagedRows
                ? null
                : store.get(startSalvagedKey(room)
                        .writeVarint(transaction.session().deviceNumber())
                        .writeString(transaction.endpoint())
                        .writeString(transaction.id())
                        .toByteArray());
        return eventId == null ? -1 : room.findPosition(EventId.read(new ByteReader(eventId)));
    }

    private static ByteWriter startSalvagedKey(Room room) {
        ByteWriter key = Table.SALVAGED_TRANSACTIONS.startKey();
        room.getId().write(key);
        return key;
    }

    /** Returns the event of {@code transaction} that came back after a data loss, or else the new one from {@code author}. */
    StoredEvent runTransaction(Room room, Transaction transaction, byte[] requestBody, Supplier<StoredEvent> author) {
        // The device number does not survive a loss. The body keeps a new device that reuses both IDs from losing a
        // message.
        byte[] request = new ByteWriter(256)
                .writeString(room.getId().toString())
                .writeString(transaction.session().userId())
                .writeString(transaction.session().deviceId())
                .writeString(transaction.endpoint())
                .writeString(transaction.id())
                .writeBytes(requestBody)
                .toByteArray();
        StoredEvent event = recovery.findRecoveredEvent(room, request);
        if (event == null) {
            event = author.get();
            recovery.recordTransaction(room, request, event);
        }
        storeTransaction(room, transaction, event.getPosition());
        return event;
    }

    /** Returns the ID of the room that the device created with {@code transactionId}, or null. */
    @Nullable
    String findCreatedRoomId(Session session, String transactionId) {
        byte[] value = store.get(createCreationKey(session.userId(), session.deviceNumber(), transactionId));
        if (value == null) {
            value = store.get(startLegacyCreationKey(session.deviceNumber())
                    .writeString(transactionId)
                    .toByteArray());
        }
        return value == null ? null : new ByteReader(value).readTrustedString();
    }

    void storeCreatedRoom(Session session, String transactionId, Room room) {
        store.put(
                createCreationKey(session.userId(), session.deviceNumber(), transactionId),
                new ByteWriter(64).writeString(room.getId().toString()).toByteArray());
    }

    /** Moves the creations of data format 7 into the server log. A restore can return them, so each start does. */
    private void moveLegacyCreations(ServerContext context) {
        Iterable<byte[]> keys = () -> Stream.iterate(
                        findNextKey(Table.TRANSACTIONS.createKey()), Objects::nonNull, this::skipToNextCreation)
                .iterator();
        var _ = SlicedLoop.runActions(context, keys, key -> {
            if (context.commitGate().isStorageAvailable()) {
                moveLegacyCreation(context.rooms(), key);
            }
        });
    }

    /** Returns the next key that is a creation, follows its device's creations, or is the first of its device. */
    private byte @Nullable [] skipToNextCreation(byte[] key) {
        long deviceNumber = readDeviceNumber(key);
        byte[] prefix = startLegacyCreationKey(deviceNumber).toByteArray();
        if (Arrays.compareUnsigned(key, prefix) < 0) {
            return findNextKey(prefix);
        }
        return findNextKey(
                hasPrefix(key, prefix)
                        ? Arrays.copyOf(key, key.length + 1)
                        : KeyValueStore.createEndKey(
                                startDeviceKey(deviceNumber).toByteArray()));
    }

    private void moveLegacyCreation(RoomRegistry rooms, byte[] key) {
        long deviceNumber = readDeviceNumber(key);
        byte[] prefix = startLegacyCreationKey(deviceNumber).toByteArray();
        byte[] value = hasPrefix(key, prefix) ? store.get(key) : null;
        Room room = value == null ? null : rooms.findRoom(RoomId.parse(new ByteReader(value).readTrustedString()));
        if (value != null && room != null && room.getLength() > 0) {
            String transactionId = new ByteReader(key, prefix.length, key.length).readTrustedString();
            store.put(createCreationKey(room.getEvent(0).getSender(), deviceNumber, transactionId), value);
            store.delete(key);
        }
    }

    private byte @Nullable [] findNextKey(byte[] startKey) {
        List<byte[]> keys = store.listKeys(startKey, KeyValueStore.createEndKey(Table.TRANSACTIONS.createKey()), 1);
        return keys.isEmpty() ? null : keys.getFirst();
    }

    private static boolean hasPrefix(byte[] key, byte[] prefix) {
        return Arrays.mismatch(key, prefix) == prefix.length;
    }

    private static long readDeviceNumber(byte[] key) {
        return new ByteReader(key, 1, key.length).readVarlong();
    }

    private static ByteWriter startDeviceKey(long deviceNumber) {
        return Table.TRANSACTIONS.startKey().writeVarint(deviceNumber);
    }

    /** Data format 7 stored a creation as a send with room number 0. No send has this endpoint. */
    private static ByteWriter startLegacyCreationKey(long deviceNumber) {
        return startDeviceKey(deviceNumber).writeVarint(0).writeString(CREATION_ENDPOINT);
    }

    private void storeTransaction(Room room, Transaction transaction, int position) {
        store.put(
                createKey(room.getNumber(), transaction),
                new ByteWriter(5).writeVarint(position).toByteArray());
        store.put(
                Table.EVENT_TRANSACTIONS.createKey(room.getNumber(), position),
                new ByteWriter(64)
                        .writeString(transaction.session().deviceId())
                        .writeString(transaction.id())
                        .toByteArray());
    }

    private static byte[] createCreationKey(String userId, long deviceNumber, String transactionId) {
        return Table.CREATED_ROOMS
                .startKey()
                .writeString(userId)
                .writeVarint(deviceNumber)
                .writeString(transactionId)
                .toByteArray();
    }

    private static byte[] createKey(int roomNumber, Transaction transaction) {
        return startDeviceKey(transaction.session().deviceNumber())
                .writeVarint(roomNumber)
                .writeString(transaction.endpoint())
                .writeString(transaction.id())
                .toByteArray();
    }

    /**
     * A request that may be repeated.
     *
     * @param endpoint the path between the room ID and the transaction ID, which is part of the ID's scope
     */
    record Transaction(Session session, String endpoint, String id) {}
}
