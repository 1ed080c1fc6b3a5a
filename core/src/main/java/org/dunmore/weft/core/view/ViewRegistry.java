package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The {@link RoomView} of every room. Create it before {@code rooms} receives any event, at every start. */
public final class ViewRegistry {
    private final KeyValueStore store;
    private final HistoryOrder.Tables orderTables;
    private final Ancestry ancestry;
    private final Int2ObjectMap<RoomView> viewsByRoomNumber = new Int2ObjectOpenHashMap<>();
    private Consumer<Room> expiryListener = _ -> {};

    public ViewRegistry(KeyValueStore store, RoomRegistry rooms) {
        this.store = store;
        orderTables = new HistoryOrder.Tables(store, rooms.getCacheBudget());
        ancestry = new Ancestry(rooms.getCacheBudget());
        rooms.addDeletionListener(room -> viewsByRoomNumber.remove(room.getNumber()));
        rooms.addTypeListener(EventTypes.ERASURE, (room, _) -> getView(room).handleErasureEvent());
        rooms.addTypeListener(
                EventTypes.REDACTION, (room, event) -> getView(room).addRedaction(event));
        rooms.addRestrictionListener(room -> getView(room).handleRestrictionsChanged());
        rooms.addErasureListener((room, position, _) -> getView(room).handleErased(position));
        rooms.addTypeListener(
                EventTypes.ERASURE, (room, event) -> createIndexer(room).handleErasureEvent(event));
        rooms.addTypeListener(
                EventTypes.REDACTION, (room, event) -> createIndexer(room).handleRedaction(event));
        rooms.addErasureListener((room, position, _) -> createIndexer(room).retractIfHidden(room.getEvent(position)));
        rooms.addTypeListener(EventTypes.HISTORY_VISIBILITY, (room, event) -> {
            if (new VisibilitySettings(store, room)
                    .addSetting(event.getPosition())
                    .isRestricted()) {
                store.put(Table.RESTRICTED_ROOMS.createKey(room.getNumber()), new byte[0]);
                getView(room).markRestricted();
            }
        });
    }

    public RoomView getView(Room room) {
        return viewsByRoomNumber.computeIfAbsent(
                room.getNumber(), _ -> new RoomView(store, room, orderTables, ancestry, this::notifyExpiryChange));
    }

    /** Sets the callback for after a retention policy has added to a room's {@link Retractions}. */
    public void setExpiryListener(Consumer<Room> listener) {
        expiryListener = listener;
    }

    private ReplacementIndexer createIndexer(Room room) {
        return getView(room).createReplacementIndexer();
    }

    private void notifyExpiryChange(Room room) {
        expiryListener.accept(room);
    }
}
