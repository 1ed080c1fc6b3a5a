package org.dunmore.weft.server.client.room;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.http.FairScheduler;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The rooms in this server's directory. Each room's listing is cached until the room gets another event. */
final class PublishedRooms {
    static final int MAX_TEXT_LENGTH = 255;
    static final List<String> SEARCHED_PROPERTIES = List.of("name", "topic", "canonical_alias");

    private final ServerContext context;
    private final Function<Room, RoomView> views;
    private final ReplicatedTable table;
    private final NavigableMap<String, Entry> entriesByRoomId = new TreeMap<>();

    /** @param searchText the searched properties, one on each line */
    record Listing(
            int roomLength,
            int joinedCount,
            boolean federated,
            @Nullable String roomType,
            String searchText,
            ObjectNode json) {}

    PublishedRooms(ServerContext context, Function<Room, RoomView> views) {
        this.context = context;
        this.views = views;
        table = new ReplicatedTable(context, Table.PUBLISHED_ROOMS);
        table.forEachLocal(
                row -> entriesByRoomId.computeIfAbsent(row.get("room_id").stringValue(), Entry::new));
        table.addReturnListener(key ->
                entriesByRoomId.compute(key[0], (roomId, _) -> table.containsLocal(key) ? new Entry(roomId) : null));
    }

    boolean isPublished(RoomId roomId) {
        return entriesByRoomId.containsKey(roomId.toString());
    }

    /** Like {@link #isPublished}, but throws a 503 if the server log can still return the room's entry. */
    boolean isPublishedOrRetry(RoomId roomId) {
        return table.findOrRetry(roomId.toString()) != null;
    }

    void setPublished(RoomId roomId, boolean isPublished) {
        String key = roomId.toString();
        if (isPublished) {
            table.put(JsonFields.createObject().put("room_id", key), key);
            entriesByRoomId.computeIfAbsent(key, Entry::new);
        } else {
            table.delete(key);
            entriesByRoomId.remove(key);
        }
    }

    /** Updates the cache in short tasks of {@code executor}, so that the next {@link #selectListings} is quick. */
    CompletableFuture<Void> refreshListings(Executor executor) {
        return refreshSlice("", executor);
    }

    /** Returns the matching listings, those with the most members first. Throws a 503 while entries or their rooms can return. */
    List<Listing> selectListings(Predicate<Listing> predicate) {
        table.requireCurrentLists();
        if (entriesByRoomId.values().stream().anyMatch(Entry::awaitsRoom)) {
            throw ClientErrors.createCatchingUpError("rooms", "retry later");
        }
        return entriesByRoomId.values().stream()
                .map(Entry::findListing)
                .filter(Objects::nonNull)
                .filter(predicate)
                .sorted(Comparator.comparingInt(listing -> -listing.joinedCount))
                .toList();
    }

    private CompletableFuture<Void> refreshSlice(String previousRoomId, Executor executor) {
        long startNanos = System.nanoTime();
        for (Entry entry : entriesByRoomId.tailMap(previousRoomId, false).values()) {
            var _ = entry.findListing();
            if (System.nanoTime() - startNanos > FairScheduler.SLICE_NANOS) {
                return CompletableFuture.completedFuture(entry.roomId.toString())
                        .thenComposeAsync(roomId -> refreshSlice(roomId, executor), executor);
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    Listing createListing(Room room) {
        int[] joinedCount = {0};
        room.getCurrentState().forEach(event -> joinedCount[0] += event.getMembership() == Membership.JOIN ? 1 : 0);
        String roomType = findText(room, EventTypes.CREATE, "type");
        ObjectNode json = JsonFields.createObject()
                .put("room_id", room.getId().toString())
                .put("num_joined_members", joinedCount[0])
                .put("join_rule", truncateText(room.getCurrentState().getJoinRule()))
                .put("world_readable", RoomAccess.isWorldReadable(room))
                .put("room_type", roomType)
                .put("name", findText(room, "m.room.name", "name"))
                .put("topic", findText(room, "m.room.topic", "topic"))
                .put("avatar_url", findText(room, "m.room.avatar", "url"))
                .put("canonical_alias", findText(room, Aliases.CANONICAL_ALIAS_TYPE, "alias"))
                .removeNulls();
        String searchText = SEARCHED_PROPERTIES.stream()
                .map(name -> json.path(name).stringValue(""))
                .collect(Collectors.joining("\n"));
        return new Listing(
                room.getLength(), joinedCount[0], room.getServers().isFederated(), roomType, searchText, json);
    }

    private @Nullable String findText(Room room, String type, String property) {
        StateEvent event = room.getCurrentState().get(type, "");
        if (event == null) {
            return null;
        }
        RoomView view = views.apply(room);
        ShownEvent shown = view.showContent(event.getPosition(), view.createDependencies());
        String text = shown.redaction() != null
                ? ""
                : Contents.parseContent(shown.body()).path(property).stringValue("");
        return text.isEmpty() ? null : truncateText(text);
    }

    private static String truncateText(String text) {
        return text.length() > MAX_TEXT_LENGTH
                ? text.substring(0, text.offsetByCodePoints(MAX_TEXT_LENGTH + 1, -1))
                : text;
    }

    private final class Entry {
        final RoomId roomId;
        private @Nullable Listing listing;

        Entry(String roomId) {
            this.roomId = RoomId.parse(roomId);
        }

        boolean awaitsRoom() {
            return context.rooms().findRoom(roomId) == null
                    && context.gateway().getRecovery().mayLackEvents(roomId);
        }

        /** Returns null while this server has no member in the room. */
        @Nullable
        Listing findListing() {
            Room room = context.rooms().findRoom(roomId);
            if (room == null || !room.getServers().isJoined(context.serverName())) {
                listing = null;
            } else if (listing == null || listing.roomLength != room.getLength()) {
                listing = createListing(room);
            }
            return listing;
        }
    }
}
