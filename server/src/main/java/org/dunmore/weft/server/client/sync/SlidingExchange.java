package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.Response;

/** One sliding sync request. It selects rooms for a {@link SyncBatch}, and records which of them the client was sent. */
final class SlidingExchange implements SyncExchange {
    private static final RoomProgress UNSENT = new RoomProgress(SyncToken.INITIAL_NUMBER, 0, null);

    private final SyncServices services;
    private final SlidingConnections connections;
    private final SlidingResponse response;
    private final DeviceExtensions device;
    private final Viewer viewer;
    private final SyncUser user;
    private final SlidingRequest request;
    private final SlidingState state;
    private final Map<RoomId, RoomConfig> subscriptions;
    private final Map<String, Integer> listCounts = new LinkedHashMap<>();
    private final Map<Room, SyncOptions> optionsByRoom = new HashMap<>();

    /** The rooms whose changes are read with less than was sent, so that a request for more must resend them. */
    private final Map<RoomId, SlidingState.SentRoom> narrowedRooms = new HashMap<>();

    SlidingExchange(
            SyncServices services,
            SlidingConnections connections,
            SlidingResponse response,
            DeviceExtensions device,
            Viewer viewer,
            SlidingRequest request,
            SlidingState state) {
        this.services = services;
        this.connections = connections;
        this.response = response;
        this.device = device;
        this.viewer = viewer;
        this.request = request;
        this.state = state;
        user = services.registry().getUser(viewer.userId());
        subscriptions = state.applySubscriptions(request);
    }

    @Override
    public boolean isImmediate() {
        return state.listCounts() == null;
    }

    @Override
    public SyncScope selectScope(SyncToken since) {
        RoomList rooms = new RoomList(services, user, request.collectSpaceIds());
        Set<RoomId> inviteRoomIds = new HashSet<>(subscriptions.keySet());
        Map<Room, RoomConfig> configs = selectRooms(rooms, inviteRoomIds);
        // The client shows an invite or a knock until it gets the room, so the join arrives whatever the ranges.
        Map<RoomId, Integer> sentInvites = state.token().invites();
        for (RoomId roomId : sentInvites.keySet()) {
            Room room = services.timeline().rooms().findRoom(roomId);
            if (room != null && user.roomNumbers.contains(room.getNumber()) && isJoined(room)) {
                configs.computeIfAbsent(room, this::getDepartureConfig);
            }
        }
        Map<Integer, RoomProgress> progressByRoom = new LinkedHashMap<>();
        optionsByRoom.clear();
        configs.forEach((room, config) -> {
            SlidingState.SentRoom sent = state.sentRooms().get(room.getId());
            if (sent == null
                    || !sent.config().coversConfig(config)
                    || sent.isDirect() != rooms.isDirect(room.getId())) {
                optionsByRoom.put(room, SyncOptions.fromConfig(config, true));
                progressByRoom.put(room.getNumber(), getProgressForResend(since, room));
            }
        });
        for (int roomNumber : services.registry().listChangedRooms(user, since, false)) {
            Room room = requireNonNull(services.timeline().rooms().findRoom(roomNumber));
            if (mayHoldRoom(room.getId()) && !progressByRoom.containsKey(roomNumber)) {
                RoomProgress progress = services.registry().getProgress(since, viewer.userId(), room);
                boolean wasJoined = progress.cursor() != null;
                // A room that the user has left is in no list, but the client must learn of that.
                RoomConfig config = configs.getOrDefault(room, isJoined(room) ? null : getDepartureConfig(room));
                progressByRoom.put(roomNumber, progress);
                if (config != null) {
                    optionsByRoom.put(room, SyncOptions.fromConfig(config, !wasJoined));
                    SlidingState.SentRoom sent = state.sentRooms().get(room.getId());
                    if (sent != null && !config.coversConfig(sent.config())) {
                        narrowedRooms.put(
                                room.getId(),
                                new SlidingState.SentRoom(config, sent.isDirect(), sent.descriptionHash()));
                    }
                }
            }
        }
        return new SyncScope(
                since.replaceProgress(
                        request.hasAccountData() && !state.hasAccountData() ? 0 : since.streamPosition(),
                        progressByRoom,
                        sentInvites),
                SyncOptions.fromConfig(
                        new RoomConfig(
                                0,
                                Set.of(),
                                request.hasAccountData() ? Set.of(RoomConfig.Extension.ACCOUNT_DATA) : Set.of()),
                        false),
                new IntArrayList(progressByRoom.keySet()),
                optionsByRoom::get,
                roomId -> inviteRoomIds.contains(roomId)
                        || sentInvites.containsKey(roomId)
                        || mayHoldRoom(roomId)
                        || optionsByRoom.containsKey(services.timeline().rooms().findRoom(roomId)));
    }

    @Override
    public boolean readOtherSections() {
        return device.readSections() || !listCounts.equals(state.listCounts());
    }

    @Override
    public Response createResponse(SyncResponse sections, SyncToken token, boolean hasBacklog) {
        RoomList rooms = new RoomList(services, user, request.collectSpaceIds());
        Map<RoomId, SlidingState.SentRoom> sentRooms =
                sections.isEmpty() && narrowedRooms.isEmpty() ? state.sentRooms() : new HashMap<>(state.sentRooms());
        narrowedRooms.forEach(sentRooms::put);
        // The batch drops the invite of a joined room from its token, also if it has deferred that room.
        Map<RoomId, Integer> sentInvites = new HashMap<>(state.token().invites());
        sentInvites.keySet().removeAll(sections.closedRooms.keySet());
        Stream.concat(sections.joinedRooms.stream(), sections.leftRooms.stream())
                .map(RoomUpdate::toDelta)
                .forEach(delta -> {
                    SyncOptions options =
                            requireNonNull(optionsByRoom.get(delta.reader().getRoom()));
                    // Many redactions can fill the responses that precede the window.
                    boolean isInitial = options.resendsRoom() && delta.isWindow();
                    boolean isDirect = rooms.isDirect(delta.getRoomId());
                    long descriptionHash =
                            response.addRoom(delta, isInitial, isDirect, sentRooms.get(delta.getRoomId()));
                    if (isInitial || !options.resendsRoom()) {
                        sentInvites.remove(delta.getRoomId());
                        sentRooms.put(
                                delta.getRoomId(),
                                new SlidingState.SentRoom(requireNonNull(options.config()), isDirect, descriptionHash));
                    }
                });
        sentInvites.putAll(token.invites());
        sections.isRolledBack = isImmediate() && state.origin() == SlidingState.Origin.ROLLED_BACK;
        String position = connections.saveState(
                viewer,
                request.connectionId(),
                new SlidingState(
                        state.origin(),
                        token.replaceProgress(token.streamPosition(), token.pendingRooms(), sentInvites),
                        sentRooms,
                        subscriptions,
                        listCounts,
                        request.hasAccountData(),
                        device.getNextKeyCursor()));
        return response.finishResponse(position, listCounts, sections, device);
    }

    /** Returns the rooms in a range or a subscription. Adds each invite that passes a list's filter to {@code inviteRoomIds}. */
    private Map<Room, RoomConfig> selectRooms(RoomList rooms, Set<RoomId> inviteRoomIds) {
        Map<Room, RoomConfig> configs = new LinkedHashMap<>();
        subscriptions.forEach((roomId, config) -> {
            Room room = services.timeline().rooms().findRoom(roomId);
            if (room != null && user.roomNumbers.contains(room.getNumber())) {
                configs.put(room, config);
            }
        });
        List<RoomList.Entry> entries = request.lists().isEmpty() ? List.of() : rooms.listEntries();
        request.lists().forEach((name, list) -> {
            // Rooms that the earlier lists select alike share one merge.
            IdentityHashMap<RoomConfig, RoomConfig> mergedConfigs = new IdentityHashMap<>();
            BinaryOperator<RoomConfig> merger =
                    (earlier, added) -> mergedConfigs.computeIfAbsent(earlier, _ -> earlier.mergeConfig(added));
            int index = 0;
            for (RoomList.Entry entry : entries) {
                if (list.filter().acceptsRoom(rooms, entry)) {
                    if (entry.isInviteOrKnock()) {
                        inviteRoomIds.add(entry.roomId());
                    } else if (list.includesIndex(index)) {
                        configs.merge(requireNonNull(entry.room()), list.room(), merger);
                    }
                    index++;
                }
            }
            listCounts.put(name, index);
        });
        return configs;
    }

    private RoomProgress getProgressForResend(SyncToken since, Room room) {
        RoomProgress progress =
                mayHoldRoom(room.getId()) ? services.registry().getProgress(since, viewer.userId(), room) : UNSENT;
        RoomCursor cursor = progress.cursor();
        if (cursor == null) {
            return isJoined(room) ? progress : UNSENT;
        }
        return state.origin() == SlidingState.Origin.ROLLED_BACK
                        && !state.sentRooms().containsKey(room.getId())
                ? progress.withCursor(cursor.forgetState().startReplay())
                : progress;
    }

    private RoomConfig getDepartureConfig(Room room) {
        SlidingState.SentRoom sent = state.sentRooms().get(room.getId());
        return sent != null
                ? sent.config()
                : request.lists().values().stream()
                        .map(SlidingRequest.ListConfig::room)
                        .reduce(RoomConfig.EMPTY, RoomConfig::mergeConfig);
    }

    /** A connection without lists and subscriptions, such as one for encryption, follows no room. */
    private boolean mayHoldRoom(RoomId roomId) {
        return state.sentRooms().containsKey(roomId)
                || (state.origin() != SlidingState.Origin.NEW
                        && !(request.lists().isEmpty() && subscriptions.isEmpty()));
    }

    private boolean isJoined(Room room) {
        return room.getCurrentState().getMembership(viewer.userId()) == Membership.JOIN;
    }
}
