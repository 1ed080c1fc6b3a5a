package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** Repairs what a failed append or a scrub may have left in a store that has no {@link Table#STORE_REPAIRED} key. */
public final class StoreRepair {
    private static final byte[] MESSAGE_REMNANT = "{}".getBytes(UTF_8);

    private final KeyValueStore store;
    private final Room room;

    private StoreRepair(KeyValueStore store, Room room) {
        this.store = store;
        this.room = room;
    }

    /** Call it before any {@link RoomRegistry} loads {@code store}. */
    public static void repairOnce(KeyValueStore store, ServerIdentity identity) {
        byte[] key = Table.STORE_REPAIRED.createKey();
        if (store.get(key) == null) {
            for (Room room : new RoomRegistry(store, identity, () -> 0).getRooms()) {
                StoreRepair repair = new StoreRepair(store, room);
                repair.deleteWritesOfFailedAppends();
                repair.restoreRemnants();
            }
            store.put(key, new byte[0]);
        }
    }

    /** An append stores an origin, a sample and a long text before the row that they belong to. */
    private void deleteWritesOfFailedAppends() {
        List<Origin> origins = room.getChains().getOrigins();
        for (int index = origins.size() - 1;
                index >= 0 && origins.get(index).getBranches().isEmpty();
                index--) {
            store.delete(Table.ORIGINS.createKey(room.getNumber(), index));
        }
        new IndexCheck(store, room).listWrongSamples().forEach(store::delete);
        for (byte[] key : listKeys(Table.LONG_TEXTS)) {
            int position = Table.getKeyPart(key, 1);
            if (position >= room.getLength()
                    || room.getEvent(position).getPackedBody().textLength() <= TextStore.MAX_SHORT_TEXT_BYTES) {
                store.delete(key);
            }
        }
    }

    /** Only a state event of type {@code m.room.message} has a remnant in a text block, where a scrub may have zeroed it. */
    private void restoreRemnants() {
        int firstBlockPosition = room.getTexts().findBlockAfter(-1);
        boolean restored = false;
        for (int position = firstBlockPosition; position < room.getLength(); position++) {
            StoredEvent event = room.getEvent(position);
            if (event.isState() && event.getType().equals(EventTypes.MESSAGE) && event.getErasure() != null) {
                restored |= restoreRemnant(event);
            }
        }
        if (restored) {
            // A pack that was built from the damaged row is invalid. Missing packs are encoded on demand.
            listKeys(Table.PACK_RANGES).forEach(store::delete);
            listKeys(Table.PACKS).forEach(store::delete);
        }
    }

    /** Returns whether the row changed. */
    private boolean restoreRemnant(StoredEvent event) {
        EventBody stored = event.getBody();
        // An empty remnant is right for content that was not valid JSON, and wrong if a later proof made it from the
        // zeros.
        boolean intact = stored.content().length == 0
                ? room.rebuildEvent(event).id().equals(event.getId())
                : !Arrays.equals(stored.content(), new byte[MESSAGE_REMNANT.length]);
        if (!intact) {
            EventBody body =
                    new EventBody(stored.sender(), stored.type(), stored.stateKey(), MESSAGE_REMNANT, stored.erasure());
            room.getLog().eraseRow(event.getPosition(), PackedBody.fromBody(body));
        }
        return !intact;
    }

    private List<byte[]> listKeys(Table table) {
        return store.listKeys(
                table.createKey(room.getNumber()), table.createKey(room.getNumber() + 1), Integer.MAX_VALUE);
    }
}
