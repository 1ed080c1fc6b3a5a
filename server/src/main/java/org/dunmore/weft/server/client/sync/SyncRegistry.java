package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.MembershipIndex;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.dunmore.weft.server.client.unread.MessageBlock;
import org.dunmore.weft.server.client.unread.MessageIndex;
import org.dunmore.weft.server.client.unread.UnreadCount;
import org.dunmore.weft.server.client.unread.UnreadCounter;
import org.dunmore.weft.server.client.unread.UnreadSnapshot;
import org.dunmore.weft.server.feed.ChangeLog;
import org.jspecify.annotations.Nullable;

/** The users and rooms that /sync has served since the start. It routes each change to the requests that wait for it. */
final class SyncRegistry {
    /** The delay of a membership update in a catch-up, which would otherwise resolve the state after each pack. */
    private static final int CATCH_UP_UPDATE_MILLIS = 200;

    private static final int ROOMS_PER_RECORDING = 64;
    private static final int RECORDING_DELAY_MILLIS = 1000;

    private final ServerContext context;
    private final ViewRegistry views;
    private final UserDataSource userData;
    private final WorkQueue workQueue;
    private final MembershipIndex memberships;
    private final ChangeLog changeLog;
    private final UnreadCounter unreadCounter;
    private final UserRooms userRooms;
    private final LostJoins lostJoins;
    private final DeletedMemberships deletedMemberships;
    private final SizedCache<MessageBlock> messageBlocks;
    private final Map<String, SyncUser> usersById = new HashMap<>();
    private final Int2ObjectMap<SyncRoom> roomsByNumber = new Int2ObjectOpenHashMap<>();

    private final RoomTypes roomTypes;

    /** The joined users who have synced since the start. */
    private final Int2ObjectMap<Set<SyncUser>> subscribersByRoomNumber = new Int2ObjectOpenHashMap<>();

    /** Changes whenever a user who had no remote invite may have one. */
    private int inviteVersion;

    private boolean membershipUpdateQueued;

    SyncRegistry(ServerContext context, ViewRegistry views, UserDataSource userData, WorkQueue workQueue) {
        this.context = context;
        this.views = views;
        this.userData = userData;
        this.workQueue = workQueue;
        messageBlocks = context.rooms().getCacheBudget().addCache(MessageIndex.createCache());
        changeLog = context.feed().getChangeLog();
        unreadCounter = new UnreadCounter(context.store(), context.commitGate(), workQueue, userData);
        roomTypes = new RoomTypes(context);
        userRooms = new UserRooms(context.store());
        lostJoins = new LostJoins(context, userRooms);
        lostJoins.startRecording();
        deletedMemberships = new DeletedMemberships(context.store());
        context.gateway()
                .getReplicatedStore()
                .addListener(Table.USER_ROOMS, key -> handleMembershipChange(userRooms.handleReturnedRow(key)));
        MessageIndex.recordUpgradeLengths(context.store(), context.rooms());
        memberships = new MembershipIndex(context.rooms(), this::handleMembershipChange);
        context.feed().addLiveListener(this::handleAppend);
        context.rooms().addDeletionListener(this::removeRoom);
        context.rooms().addRestrictionListener(room -> {
            if (room.replacesDeletedCopy()) {
                handleRoomChange(room);
            }
        });
        context.rooms()
                .addTypeListener(
                        EventTypes.REDACTION,
                        (room, event) -> getRoom(room.getNumber()).messages().handleRedaction(event));
        for (String type : MessageIndex.MESSAGE_TYPES) {
            context.rooms()
                    .addReturnedEventListener(
                            type,
                            (room, event) ->
                                    getRoom(room.getNumber()).messages().handleReturnedMessage(event));
        }
        context.rooms().addErasureListener((room, position, formerBody) -> {
            SyncRoom syncRoom = getRoom(room.getNumber());
            syncRoom.messages().handleErasure(position, formerBody);
            searchRetractions(syncRoom);
        });
        context.gateway().addInviteListener(this::handleMembershipChange);
        views.setExpiryListener(room -> searchRetractions(getRoom(room.getNumber())));
    }

    ChangeLog getChangeLog() {
        return changeLog;
    }

    SyncUser getUser(String userId) {
        SyncUser user = usersById.get(userId);
        if (user == null) {
            user = new SyncUser(userId, context.eventLoop(), context.time(), userData.getStreamPosition());
            usersById.put(userId, user);
            // A client may list a room from whose state resolution has since removed the user's member event.
            for (Room room : context.rooms().getRooms()) {
                if (room.getStateGraph().namesUser(userId)) {
                    user.roomNumbers.add(room.getNumber());
                }
            }
        }
        return user;
    }

    /** Returns false for a room that was deleted after a token or a running request listed it. */
    boolean hasRoom(int roomNumber) {
        return context.rooms().findRoom(roomNumber) != null;
    }

    SyncRoom getRoom(int roomNumber) {
        SyncRoom room = roomsByNumber.get(roomNumber);
        if (room == null) {
            var view = views.getView(requireNonNull(context.rooms().findRoom(roomNumber)));
            room = new SyncRoom(
                    view,
                    new MessageIndex(
                            context.store(),
                            messageBlocks,
                            view,
                            context.rooms().getServerName()));
            roomsByNumber.put(roomNumber, room);
        }
        return room;
    }

    /** Returns the counts so far of the joined user of {@code reader}. If they are partial, the user is woken once they are complete. */
    UnreadSnapshot countUnread(SyncUser user, RoomReader reader, int endPosition, UnreadCounter.Budget budget) {
        UnreadCount count = user.unreadCounts.computeIfAbsent(
                reader.getRoom().getNumber(),
                (int roomNumber) -> unreadCounter.loadCount(getRoom(roomNumber).messages(), user.userId));
        return unreadCounter.advanceCount(count, reader.access(), endPosition, budget, user::wakeWaiters);
    }

    /** Returns the {@code type} of the create event of {@code room}, or an empty string. */
    String getRoomType(Room room) {
        return roomTypes.getType(room);
    }

    /** Returns whether {@code user} was joined to the room at the last {@link #updateMemberships}. */
    boolean isSubscribed(SyncUser user, int roomNumber) {
        return subscribersByRoomNumber.getOrDefault(roomNumber, Set.of()).contains(user);
    }

    /** Updates the rooms, subscriptions and local invites of {@code user}, if a member event has changed. */
    void updateMemberships(SyncUser user) {
        memberships.updateIndex();
        if (!user.hasMembershipChange) {
            return;
        }
        user.hasMembershipChange = false;
        user.invitedRooms.clear();
        memberships.getRooms(user.userId).forEach(room -> user.roomNumbers.add(room.getNumber()));
        for (int roomNumber : user.roomNumbers) {
            Room room = requireNonNull(context.rooms().findRoom(roomNumber));
            Set<SyncUser> subscribers =
                    subscribersByRoomNumber.computeIfAbsent(roomNumber, (int _) -> new HashSet<>(2));
            Membership membership = room.getCurrentState().getMembership(user.userId);

            if (membership == Membership.JOIN) {
                subscribers.add(user);
            } else {
                subscribers.remove(user);
                user.unreadCounts.remove(roomNumber);
            }
            if (membership == Membership.INVITE || membership == Membership.KNOCK) {
                user.invitedRooms.add(room);
            }
        }
        recordRooms(user);
    }

    /** Adds {@code room} to the {@link UserRooms} of {@code user}, unless the user was never present in it. */
    void recordRoom(SyncUser user, Room room) {
        if (!user.recordedRoomNumbers.contains(room.getNumber()) && wasPresent(user.userId, room)) {
            user.recordedRoomNumbers.add(room.getNumber());
            // An earlier release recorded no joins.
            if (!userRooms.isJoined(user.userId, room.getId())
                    && room.getCurrentState().getMembership(user.userId) == Membership.JOIN
                    && !context.gateway().getRecovery().mayLackEvents(room.getId())) {
                userRooms.setJoined(user.userId, room.getId(), true);
            }
            userRooms.addRoom(user.userId, room.getId());
        }
    }

    /** Records many rooms after the response, which records those that it shows. An earlier release may have shown the others. */
    private void recordRooms(SyncUser user) {
        int[] roomNumbers = user.roomNumbers
                .intStream()
                .filter(roomNumber -> !user.recordedRoomNumbers.contains(roomNumber))
                .toArray();
        if (roomNumbers.length <= ROOMS_PER_RECORDING) {
            recordRooms(user, Arrays.stream(roomNumbers).iterator());
        } else if (!user.isRecordingRooms) {
            user.isRecordingRooms = true;
            PrimitiveIterator.OfInt iterator = Arrays.stream(roomNumbers).iterator();
            Runnable job = () -> {
                var _ = workQueue
                        .runSlices(() ->
                                context.commitGate().isStorageAvailable() && recordRooms(user, iterator) ? null : user)
                        .whenComplete((_, _) -> user.isRecordingRooms = false);
            };
            var _ = context.eventLoop().schedule(job, RECORDING_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Returns whether rooms remain. */
    private boolean recordRooms(SyncUser user, PrimitiveIterator.OfInt roomNumbers) {
        for (int count = 0; count < ROOMS_PER_RECORDING && roomNumbers.hasNext(); count++) {
            Room room = context.rooms().findRoom(roomNumbers.nextInt());
            if (room != null) {
                recordRoom(user, room);
            }
        }
        return roomNumbers.hasNext();
    }

    /** Returns whether the user has or had a join, an invite or a knock. One who was only banned must not learn of the room. */
    private static boolean wasPresent(String userId, Room room) {
        return Stream.iterate(
                        room.getCurrentState().get(EventTypes.MEMBER, userId),
                        Objects::nonNull,
                        StateEvent::getReplacedEvent)
                .anyMatch(
                        event -> event.getMembership() != Membership.LEAVE && event.getMembership() != Membership.BAN);
    }

    /** Returns the numbers of the rooms that may have an update for {@code token}, or of all the user's rooms. */
    IntList listChangedRooms(SyncUser user, SyncToken token, boolean includesUnchanged) {
        IntList roomNumbers = new IntArrayList(token.pendingRooms().keySet());
        roomNumbers.removeIf((int roomNumber) -> !hasRoom(roomNumber));
        IntConsumer collector = roomNumber -> {
            if (user.roomNumbers.contains(roomNumber)
                    && (includesUnchanged
                            || changeLog.getLatestVersion(roomNumber).lastNumber() > token.changeNumber())
                    && !token.pendingRooms().containsKey(roomNumber)) {
                roomNumbers.add(roomNumber);
            }
        };
        if (includesUnchanged || user.roomNumbers.size() < changeLog.getLastNumber() - token.changeNumber()) {
            user.roomNumbers.forEach(collector);
        } else {
            changeLog.forEachChangedRoom(token.changeNumber(), collector);
        }
        return roomNumbers;
    }

    /** Returns how far the client of {@code userId} with {@code token} has read {@code room}. */
    RoomProgress getProgress(SyncToken token, String userId, Room room) {
        RoomProgress pending = token.pendingRooms().get(room.getNumber());
        if (pending != null) {
            return pending;
        }
        ChangeLog.RoomVersion version = changeLog.getVersion(room.getNumber(), token.changeNumber());
        StateEvent member = version.length() == 0
                ? null
                : room.getStateGraph().getStateEvent(version.frontier(), EventTypes.MEMBER, userId);
        boolean wasJoined = member != null && member.getMembership() == Membership.JOIN;
        return new RoomProgress(
                token.changeNumber(), token.streamPosition(), wasJoined ? RoomCursor.fromVersion(version) : null);
    }

    List<RoomGateway.RemoteInvite> getRemoteInvites(SyncUser user) {
        List<RoomGateway.RemoteInvite> invites = user.inviteFreeVersion == inviteVersion
                ? List.of()
                : context.gateway().getInvites(user.userId);
        if (invites.isEmpty()) {
            user.inviteFreeVersion = inviteVersion;
        }
        return invites;
    }

    DeletedMemberships getDeletedMemberships() {
        return deletedMemberships;
    }

    LostJoins getLostJoins() {
        return lostJoins;
    }

    UserRooms getUserRooms() {
        return userRooms;
    }

    /** Returns whether the recovery is still asking the reachable servers, or is fetching lost events of {@code roomId}. */
    boolean isRoomReturning(RoomId roomId) {
        RecoveryGate recovery = context.gateway().getRecovery();
        return !recovery.isReady(null) || recovery.isIncomplete(roomId);
    }

    /** Returns false while the recovery, for a limited time, compares the room with the reachable servers. */
    boolean isServing(RoomId roomId) {
        return context.gateway().getRecovery().isServing(roomId);
    }

    /** Returns whether this disk holds events of {@code roomId} that have yet to be imported. A full disk pauses that. */
    boolean awaitsImport(RoomId roomId) {
        return context.gateway().getRecovery().isSalvaging(roomId)
                || (!context.commitGate().isStorageAvailable()
                        && !context.gateway().getServerLog().isRoomReady(roomId));
    }

    void wakeUser(String userId) {
        SyncUser user = usersById.get(userId);
        if (user != null) {
            user.wakeWaiters();
        }
    }

    void handleAccountData(String userId, @Nullable RoomId roomId) {
        Room room = roomId == null ? null : context.rooms().findRoom(roomId);
        if (room != null && room.getStateGraph().namesUser(userId)) {
            handleRoomChange(room);
        }
        boolean changesRules =
                roomId == null && userData.getPushRules(userId).getStreamPosition() == userData.getStreamPosition();
        // A client may hold counts from before this start.
        SyncUser user = changesRules ? getUser(userId) : usersById.get(userId);
        if (user != null && roomId == null) {
            user.streamPosition = userData.getStreamPosition();
            if (changesRules) {
                user.roomNumbers
                        .intStream()
                        .filter(this::hasRoom)
                        .forEach(roomNumber ->
                                handleRoomChange(getRoom(roomNumber).view().getRoom()));
            }
            user.wakeWaiters();
        }
    }

    /** Records new events, receipts or account data of {@code room}, and wakes its members. */
    void handleRoomChange(Room room) {
        recordChange(room, changeLog.getLatestVersion(room.getNumber()).retractionCount());
    }

    /** Continues the search for the retractions of {@code room}, and records new ones as a change. */
    Retractions searchRetractions(SyncRoom room) {
        Retractions retractions = room.view().getRetractions();
        // Two slices complete the first search after a start, if it finds nothing.
        for (int sliceCount = 0; sliceCount < 2 && retractions.isSearchPending(); sliceCount++) {
            retractions.searchSlice();
        }
        room.messages().getRedactedMessages().reviewSlice();
        int recordedCount =
                changeLog.getLatestVersion(room.view().getRoom().getNumber()).retractionCount();
        if (recordedCount != retractions.getCount()) {
            room.messages()
                    .handleRetractions(IntStream.range(recordedCount, retractions.getCount())
                            .mapToObj(retractions::getRetraction)
                            .toList());
            recordChange(room.view().getRoom(), retractions.getCount());
        }
        return retractions;
    }

    private void recordChange(Room room, int retractionCount) {
        changeLog.recordChange(room, retractionCount);
        wakeSubscribers(room);
    }

    private void wakeSubscribers(Room room) {
        subscribersByRoomNumber.getOrDefault(room.getNumber(), Set.of()).forEach(user -> user.handleRoomChange(room));
    }

    /** Wakes the room's members, and later the users whose membership the new events changed. */
    private void handleAppend(Room room) {
        wakeSubscribers(room);
        if (memberships.isStale() && !membershipUpdateQueued && !usersById.isEmpty()) {
            membershipUpdateQueued = true;
            Runnable update = () -> {
                membershipUpdateQueued = false;
                memberships.updateIndex();
            };
            if (context.gateway().getCatchUpState() == RoomGateway.CatchUpState.NONE) {
                workQueue.addLiveTask(update);
            } else {
                var _ = context.eventLoop()
                        .schedule(() -> workQueue.addLiveTask(update), CATCH_UP_UPDATE_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    private void removeRoom(Room room) {
        roomsByNumber.remove(room.getNumber());
        subscribersByRoomNumber.remove(room.getNumber());
        deletedMemberships.addRoom(
                room,
                context.serverName(),
                changeLog.getLatestVersion(room.getNumber()).lastNumber());
        changeLog.removeRoom(room);
        // The copy may have hidden an invite that another server reports.
        inviteVersion++;
        for (SyncUser user : usersById.values()) {
            if (user.roomNumbers.remove(room.getNumber())) {
                user.invitedRooms.remove(room);
                user.unreadCounts.remove(room.getNumber());
                handleMembershipChange(user.userId);
            }
        }
    }

    private void handleMembershipChange(String userId) {
        // The gateway hides invites to a room while a local user is joined, so any local leave may reveal one.
        inviteVersion++;
        SyncUser user = usersById.get(userId);
        if (user != null) {
            user.hasMembershipChange = true;
            user.wakeWaiters();
        }
    }
}
