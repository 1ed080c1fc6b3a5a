package org.dunmore.weft.server.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.LogSalvage;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.receipt.ReceiptCopies;
import org.dunmore.weft.federation.salvage.SalvagedEvents;
import tools.jackson.databind.node.ObjectNode;

/** Converts the rows of the tables that declare {@link Table.Restore#SALVAGE}, for a rebuild or a restore. */
record StoreSalvage(KeyValueStore source, KeyValueStore target, ServerIdentity identity) {
    /** With fewer heads than its prefix has, a receipt covers fewer events. */
    private static final int MAX_HEAD_COUNT = 64;

    /** The latest ones are kept. */
    private static final int MAX_TRANSACTIONS_PER_ROOM = 65_536;

    private record ReceiptRow(byte[] key, ObjectNode receipt) {
        int getLogPosition() {
            return receipt.path("log_position").intValue();
        }

        int getLastOrderedPosition() {
            return receipt.path("order_length").intValue(0) - 1;
        }
    }

    /** Returns the number of events that {@code target} lacked. */
    long salvageRows(long wallMillis) {
        // A receipt that still awaits its event is overwritten by a later one with its key.
        source.copyTable(Table.SALVAGED_RECEIPTS, target);
        source.scanPrefix(Table.RECEIPTS.createKey(), (key, value) -> {
            if (!hasLaterSalvagedReceipt(key, value)) {
                target.put(createSalvagedKey(key), value);
                target.commitWritesIfLarge();
            }
            return true;
        });
        Map<Integer, Set<Long>> devicesByRoomNumber = new HashMap<>();
        source.streamKeys(Table.TRANSACTIONS.createKey()).forEach(key -> {
            ByteReader reader = new ByteReader(key, 1, key.length);
            long deviceNumber = reader.readVarlong();
            devicesByRoomNumber
                    .computeIfAbsent(reader.readVarint(), _ -> new HashSet<>())
                    .add(deviceNumber);
        });
        return SalvagedEvents.salvageEvents(source, target, identity, wallMillis, (roomId, log) -> {
            addEventIdsToReceipts(roomId, log);
            ReceiptCopies.salvageReceipts(source, log.getRoomNumber(), roomId, target);
            salvageTransactions(roomId, log, devicesByRoomNumber.getOrDefault(log.getRoomNumber(), Set.of()));
        });
    }

    /** Replaces the room number and the position of each send in {@link Table#TRANSACTIONS} with IDs. */
    private void salvageTransactions(RoomId roomId, LogSalvage log, Set<Long> deviceNumbers) {
        NavigableMap<Integer, byte[]> keysByPosition = new TreeMap<>();
        for (long deviceNumber : deviceNumbers) {
            byte[] prefix = Table.TRANSACTIONS
                    .startKey()
                    .writeVarint(deviceNumber)
                    .writeVarint(log.getRoomNumber())
                    .toByteArray();
            source.scanPrefix(prefix, (key, value) -> {
                // Data format 7 also stored the creations of rooms here, with a room ID as the value.
                ByteReader reader = new ByteReader(value);
                int position = reader.readVarint();
                if (reader.getRemaining() == 0 && !Arrays.equals(target.get(key), value)) {
                    ByteWriter salvagedKey = Table.SALVAGED_TRANSACTIONS.startKey();
                    roomId.write(salvagedKey);
                    salvagedKey.writeVarint(deviceNumber).writeBytes(key, prefix.length, key.length - prefix.length);
                    keysByPosition.put(position, salvagedKey.toByteArray());
                }
                if (keysByPosition.size() > MAX_TRANSACTIONS_PER_ROOM) {
                    keysByPosition.pollFirstEntry();
                }
                return true;
            });
        }
        keysByPosition.forEach((position, key) -> {
            target.put(key, log.getId(position).toBytes());
            target.commitWritesIfLarge();
        });
    }

    /** Adds to each local user's receipt the event IDs that identify its positions in another order of the room's log. */
    private void addEventIdsToReceipts(RoomId roomId, LogSalvage log) {
        List<ReceiptRow> rows = new ArrayList<>();
        for (ByteWriter prefix :
                List.of(Table.RECEIPTS.startKey(), Table.RECEIPTS.startKey().writeString("archive"))) {
            source.scanPrefix(prefix.writeString(roomId.toString()).toByteArray(), (key, value) -> {
                ObjectNode receipt = (ObjectNode) Json.MAPPER.readTree(value);
                return !Identifiers.isUserOfServer(
                                receipt.path("user_id").asString(),
                                identity.certificate().name())
                        || hasLaterSalvagedReceipt(key, value)
                        || rows.add(new ReceiptRow(key, receipt));
            });
        }
        Set<Integer> positions = new HashSet<>();
        rows.forEach(row -> positions.addAll(List.of(row.getLogPosition(), row.getLastOrderedPosition())));
        Map<Integer, List<EventId>> headsByPosition = log.computePrefixHeads(positions, MAX_HEAD_COUNT);
        for (ReceiptRow row : rows) {
            Map.of("log_heads", row.getLogPosition(), "order_heads", row.getLastOrderedPosition())
                    .forEach((name, position) -> headsByPosition
                            .getOrDefault(position, List.of())
                            .forEach(id -> row.receipt.withArrayProperty(name).add(id.toString())));
            int anchorPosition = row.receipt.path("anchor_position").intValue(row.getLogPosition());
            if (anchorPosition >= 0) {
                row.receipt.put("anchor_id", log.getId(anchorPosition).toString());
            }
            target.put(createSalvagedKey(row.key), Json.MAPPER.writeValueAsBytes(row.receipt));
            target.commitWritesIfLarge();
        }
    }

    /** A restored store has the backup's receipts, and the later ones that its next start imports. */
    private boolean hasLaterSalvagedReceipt(byte[] receiptKey, byte[] receipt) {
        byte[] salvaged = source.get(createSalvagedKey(receiptKey));
        return salvaged != null && readTimestamp(salvaged) > readTimestamp(receipt);
    }

    private static long readTimestamp(byte[] receipt) {
        return Json.MAPPER.readTree(receipt).path("ts").longValue(0);
    }

    private static byte[] createSalvagedKey(byte[] receiptKey) {
        return Table.SALVAGED_RECEIPTS
                .startKey()
                .writeBytes(receiptKey, 1, receiptKey.length - 1)
                .toByteArray();
    }
}
