package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.IndexCheck;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.PackCodec;

/** Compares what a store derives from the rows of one room with those rows: chain heads, indexes and stored packs. */
record IndexVerifier(KeyValueStore store, Room room) {
    /** Throws {@link MalformedDataException}. */
    void verifyIndexes() {
        verifyBranches();
        IndexCheck check = new IndexCheck(store, room);
        requireMatch(check.listWrongSamples().isEmpty(), "branch index");
        requireMatch(check.hasCompleteIdIndex(), "ID index");
        for (byte[] key : store.listKeys(
                Table.PACK_RANGES.createKey(room.getNumber()),
                Table.PACK_RANGES.createKey(room.getNumber() + 1),
                Integer.MAX_VALUE)) {
            verifyPack(Table.getKeyPart(key, 1), new ByteReader(requireNonNull(store.get(key))));
        }
    }

    private void verifyBranches() {
        for (int index = 0; index < room.getChains().getBranchCount(); index++) {
            Branch branch = room.getChains().getBranch(index);
            requireMatch(
                    branch.getHeadPosition() < room.getLength()
                            && room.getEvent(branch.getHeadPosition()).getId().equals(branch.getHeadId()),
                    "head of branch " + index);
        }
    }

    private void verifyPack(int startPosition, ByteReader description) {
        String name = "stored pack at position " + startPosition;
        LogRange range = LogRange.read(description);
        description.readBoolean();
        int byteCount = description.readVarint();
        byte[] prefix = store.get(Table.PACKS.createKey(room.getNumber(), startPosition));
        requireMatch(prefix != null && range.getEndPosition() <= room.getLength(), name);
        ByteWriter bytes = new ByteWriter(byteCount).writeBytes(requireNonNull(prefix));
        if (bytes.size() < byteCount) {
            bytes.writeBytes(room.getTextBlock(startPosition));
        }
        List<Pack.Entry> entries = PackCodec.decode(bytes.toByteArray()).entries();
        requireMatch(entries.size() == range.getEventCount(), name);
        for (int index = 0; index < entries.size(); index++) {
            requireMatch(matchesRow(entries.get(index), room.getEvent(startPosition + index)), name);
        }
    }

    private static boolean matchesRow(Pack.Entry entry, StoredEvent row) {
        // The former content of an erased event is valid too, and a backup must not fail for it.
        boolean erasedLater = row.getErasure() != null && entry.packedBody().erasure() == null;
        return entry.sequence() == row.getSequence()
                && entry.timestamp() == row.getTimestamp()
                && (erasedLater
                        || Arrays.equals(
                                entry.packedBody().toBody().content(),
                                row.getBody().content()));
    }

    private void requireMatch(boolean matches, String name) {
        if (!matches) {
            throw new MalformedDataException("the " + name + " of room " + room.getId() + " does not match its events");
        }
    }
}
