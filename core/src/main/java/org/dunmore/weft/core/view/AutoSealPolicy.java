package org.dunmore.weft.core.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;

/**
 * Decides when this server seals a user whom one of its users banned, and when it lifts such a seal (docs/history.md).
 */
public final class AutoSealPolicy {
    /** How long the banned user's server has to take in the ban. */
    public static final long GRACE_MILLIS = 60_000;

    /**
     * While this many events are known to be on their way, the messages that arrive may be from before the hand-over,
     * and a seal would void the rest of them.
     */
    public static final int MIN_CATCH_UP_EVENT_COUNT = 256;

    /** A peer can claim a backlog that it never delivers. */
    public static final long MAX_DEFERRAL_MILLIS = 600_000;

    private static final String AUTOMATIC = "automatic";
    private static final byte[] SEAL_CONTENT = Json.MAPPER.writeValueAsBytes(
            Json.MAPPER.createObjectNode().put(Seals.SEALED, true).put(AUTOMATIC, true));
    private static final byte[] LIFT_CONTENT = "{}".getBytes(UTF_8);

    private final String serverName;
    private final Transfers transfers;
    private final Int2ObjectMap<Watch> watchesByRoomNumber = new Int2ObjectOpenHashMap<>();
    private final Set<Room> roomsToCheck = new LinkedHashSet<>();
    private long lastPollMillis;

    /** What federation knows. */
    public interface Transfers {
        /** Returns when this server handed {@code ban} to the banned user's server directly, or -1. */
        long getHandOverMillis(Room room, StateEvent ban);

        /** Returns how many events peers have announced and not yet delivered. */
        int getPendingEventCount(Room room);
    }

    /** An event that this server should author. */
    public record Action(Room room, EventBody body) {}

    public AutoSealPolicy(RoomRegistry rooms, Transfers transfers) {
        this.serverName = rooms.getServerName();
        this.transfers = transfers;
        rooms.getRooms().forEach(room -> watchesByRoomNumber.put(room.getNumber(), new Watch(room, room.getLength())));
        rooms.addAppendListener(roomsToCheck::add);
    }

    /** Examines the events that arrived since the last call. Call it about once a second, with a monotonic time. */
    public List<Action> poll(long nowMillis) {
        List<Action> actions = new ArrayList<>();
        for (Room room : List.copyOf(roomsToCheck)) {
            Watch watch = watchesByRoomNumber.computeIfAbsent(room.getNumber(), _ -> new Watch(room, 0));
            watch.updateState(actions);
            watch.findEvasions(nowMillis);
            watch.sealEvaders(nowMillis, actions);
            if (watch.evasionMillisByUser.isEmpty()) {
                roomsToCheck.remove(room);
            }
        }
        lastPollMillis = nowMillis;
        return actions;
    }

    private boolean isLocal(String userId) {
        return Identifiers.getServerName(userId).equals(serverName);
    }

    private final class Watch {
        final Map<String, Long> evasionMillisByUser = new TreeMap<>();
        private final Room room;

        /** The bans of remote users by local users that have no seal after them, in force or lifted. */
        private final Map<String, StateEvent> unsealedBansByUser = new HashMap<>();

        private RoomState state = RoomState.EMPTY;
        private int scannedLength;

        Watch(Room room, int scannedLength) {
            this.room = room;
            this.scannedLength = scannedLength;
        }

        void updateState(List<Action> actions) {
            Set<String> changedUsers = new LinkedHashSet<>();
            RoomState oldState = state;
            state = room.getCurrentState();
            state.forEachDifference(oldState, (oldEvent, newEvent) -> {
                StateEvent changed = requireNonNull(newEvent == null ? oldEvent : newEvent);
                if (changed.type().equals(EventTypes.MEMBER)) {
                    changedUsers.add(changed.stateKey());
                } else if (changed.type().equals(EventTypes.SEAL)
                        && changed.stateKey().startsWith(StateChange.USER_SEAL_PREFIX)) {
                    changedUsers.add(changed.stateKey().substring(StateChange.USER_SEAL_PREFIX.length()));
                }
            });
            changedUsers.forEach(userId -> updateUser(userId, actions));
        }

        void findEvasions(long nowMillis) {
            Set<String> serverNames = unsealedBansByUser.keySet().stream()
                    .map(Identifiers::getServerName)
                    .collect(Collectors.toSet());
            for (int position = scannedLength;
                    position < room.getLength() && !unsealedBansByUser.isEmpty();
                    position++) {
                StoredEvent event = room.getEvent(position);
                StateEvent ban = serverNames.contains(
                                        room.getOrigin(event).getCertificate().name())
                                && event.isAccepted()
                        ? unsealedBansByUser.get(event.getSender())
                        : null;
                if (ban != null
                        && position > ban.position()
                        && !room.getStateGraph().includesEvent(event.getFrontierBefore(), ban)) {
                    long handOverMillis = transfers.getHandOverMillis(room, ban);
                    // The event arrived after the last poll.
                    if (handOverMillis >= 0 && lastPollMillis - handOverMillis >= GRACE_MILLIS) {
                        evasionMillisByUser.putIfAbsent(ban.stateKey(), nowMillis);
                    }
                }
            }
            scannedLength = room.getLength();
        }

        void sealEvaders(long nowMillis, List<Action> actions) {
            for (String userId : List.copyOf(evasionMillisByUser.keySet())) {
                if (transfers.getPendingEventCount(room) < MIN_CATCH_UP_EVENT_COUNT
                        || nowMillis - requireNonNull(evasionMillisByUser.get(userId)) >= MAX_DEFERRAL_MILLIS) {
                    actions.add(createAction(
                            requireNonNull(unsealedBansByUser.get(userId)).sender(), userId, SEAL_CONTENT));
                    evasionMillisByUser.remove(userId);
                }
            }
        }

        private void updateUser(String userId, List<Action> actions) {
            StateEvent member = state.get(EventTypes.MEMBER, userId);
            StateEvent seal = state.get(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + userId);
            unsealedBansByUser.remove(userId);
            evasionMillisByUser.remove(userId);
            if (member != null && member.membership() == Membership.BAN) {
                boolean isDecided = seal != null
                        && (Seals.hasFlag(room, seal, Seals.SEALED)
                                || room.getStateGraph().includesEvent(seal.getFrontierBefore(), member));
                if (isLocal(member.sender()) && !isLocal(userId) && !isDecided) {
                    unsealedBansByUser.put(userId, member);
                }
            } else if (seal != null && isLocal(seal.sender()) && Seals.hasFlag(room, seal, AUTOMATIC)) {
                actions.add(createAction(seal.sender(), userId, LIFT_CONTENT));
            }
        }

        private Action createAction(String sender, String userId, byte[] content) {
            return new Action(
                    room, new EventBody(sender, EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + userId, content));
        }
    }
}
