package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this server seals a remote user whose events ignore a ban, kick or demotion that a local user wrote
 * (docs/history.md). Such events are normal after a split, so the user's server first gets two offers.
 */
public final class AutoSealPolicy {
    /** The contact time for an offer, plus {@link #TIMEOUT_MILLIS_PER_EVENT} for each event of the room. */
    public static final long BASE_TIMEOUT_MILLIS = 600_000;

    /** An event of 50 bytes at 16 kbit/s. No backlog has more events than the room. */
    private static final long TIMEOUT_MILLIS_PER_EVENT = 25;

    private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

    /** The contact time for a second offer if the first timed out. */
    private static final long RETRY_TIMEOUT_MILLIS = 15_000;

    /** Limits the time that a poll takes from a catch-up. */
    private static final int MAX_EVENTS_PER_POLL = 4096;

    private final String serverName;
    private final ViewRegistry views;
    private final Gateway gateway;
    private final Int2ObjectMap<Watch> watchesByRoomNumber = new Int2ObjectOpenHashMap<>();
    private final Set<Room> roomsToCheck = new LinkedHashSet<>();

    /** The service of federation that the policy needs. */
    @FunctionalInterface
    public interface Gateway {
        /**
         * Completes with true when {@code serverName} holds the event at {@code position} and this server holds all that
         * it wrote before that, or with false after {@code timeoutMillis} of direct contact.
         */
        CompletableFuture<Boolean> offerEvent(RoomId roomId, int position, String serverName, long timeoutMillis);
    }

    /** An event that this server should author. */
    public record Action(Room room, EventBody body) {}

    private record SuspicionKey(int ignoredPosition, String serverName) {}

    /** The events of one server that ignore one state event. */
    private static final class Suspicion {
        /** The latest such event of each user since the first offer ended. */
        final Map<String, Integer> positionsByUser = new TreeMap<>();

        /** The offer in progress. */
        @Nullable
        CompletableFuture<Boolean> future;

        /** The length of the log when the first offer ended. */
        int offerLength = Integer.MAX_VALUE;

        boolean timedOut;
    }

    public AutoSealPolicy(RoomRegistry rooms, ViewRegistry views, Gateway gateway) {
        this.serverName = rooms.getServerName();
        this.views = views;
        this.gateway = gateway;
        rooms.getRooms().forEach(room -> watchesByRoomNumber.put(room.getNumber(), new Watch(room, room.getLength())));
        rooms.addAppendListener(roomsToCheck::add);
    }

    /** Examines the events that arrived and the offers that ended since the last call. Call it about once a second. */
    public List<Action> pollActions() {
        List<Action> actions = new ArrayList<>();
        for (Room room : List.copyOf(roomsToCheck)) {
            Watch watch = watchesByRoomNumber.computeIfAbsent(room.getNumber(), _ -> new Watch(room, 0));
            watch.scanEvents();
            if (!watch.finishOffers(actions) && watch.scannedLength == room.getLength()) {
                roomsToCheck.remove(room);
            }
        }
        return actions;
    }

    private boolean isLocal(String userId) {
        return Identifiers.getServerName(userId).equals(serverName);
    }

    private final class Watch {
        int scannedLength;
        private final Room room;
        private final Evasions evasions;
        private final Map<SuspicionKey, Suspicion> suspicions = new LinkedHashMap<>();
        private RoomState state = RoomState.EMPTY;

        /** Whether a local user has removed a remote one or changed the power levels. If not, no event is examined. */
        private boolean hasLocalModeration;

        Watch(Room room, int scannedLength) {
            this.room = room;
            this.scannedLength = scannedLength;
            evasions = new Evasions(room);
        }

        void scanEvents() {
            if (!hasLocalModeration) {
                RoomState oldState = state;
                state = room.getCurrentState();
                state.forEachDifference(oldState, this::recordChange);
            }
            if (!hasLocalModeration) {
                scannedLength = room.getLength();
                return;
            }
            state = RoomState.EMPTY;
            int endPosition = Math.min(room.getLength(), scannedLength + MAX_EVENTS_PER_POLL);
            for (; scannedLength < endPosition; scannedLength++) {
                StoredEvent event = room.getEvent(scannedLength);
                StateEvent ignored = findUnsealedEvasion(event);
                if (ignored != null) {
                    recordEvasion(event, ignored);
                }
            }
        }

        /** Returns whether an offer is still in progress. */
        boolean finishOffers(List<Action> actions) {
            suspicions.forEach((key, suspicion) -> {
                if (suspicion.future == null || !suspicion.future.isDone()) {
                    return;
                }
                suspicion.timedOut = !suspicion.future.join();
                suspicion.future = null;
                suspicion.offerLength = room.getLength();
                suspicion.positionsByUser.forEach((userId, position) -> {
                    StateEvent ignored = findUnsealedEvasion(room.getEvent(position));
                    if (ignored != null && ignored.getPosition() == key.ignoredPosition) {
                        actions.add(new Action(room, Seals.createAutomaticSeal(userId, ignored)));
                    }
                });
                suspicion.positionsByUser.clear();
            });
            return suspicions.values().stream().anyMatch(suspicion -> suspicion.future != null);
        }

        private void recordChange(@Nullable StateEvent oldEvent, @Nullable StateEvent newEvent) {
            for (StateEvent event = newEvent;
                    event != null && !event.equals(oldEvent);
                    event = event.getReplacedEvent()) {
                boolean isRemoval =
                        (event.getMembership() == Membership.BAN || event.getMembership() == Membership.LEAVE)
                                && !isLocal(event.getStateKey());
                boolean isLevelChange =
                        event.getType().equals(EventTypes.POWER_LEVELS) && event.getReplacedEvent() != null;
                hasLocalModeration |= (isRemoval || isLevelChange) && isLocal(event.getSender());
            }
        }

        /** Returns the local user's change that a remote user's {@code event} ignores, unless a seal has decided that. */
        private @Nullable StateEvent findUnsealedEvasion(StoredEvent event) {
            StateEvent ignored = evasions.findIgnoredEvent(event);
            if (ignored == null || !isLocal(ignored.getSender()) || isLocal(event.getSender())) {
                return null;
            }
            StateEvent seal =
                    room.getCurrentState().get(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + event.getSender());
            boolean isLifted = seal != null
                    && !Seals.isInForce(room, seal)
                    && room.getStateGraph().includesEvent(seal.getFrontierBefore(), ignored);
            return isLifted || views.getView(room).isVoid(event) ? null : ignored;
        }

        private void recordEvasion(StoredEvent event, StateEvent ignored) {
            SuspicionKey key = new SuspicionKey(ignored.getPosition(), Identifiers.getServerName(event.getSender()));
            Suspicion suspicion = suspicions.get(key);
            if (suspicion == null) {
                suspicion = new Suspicion();
                suspicions.put(key, suspicion);
            } else if (event.getPosition() >= suspicion.offerLength) {
                suspicion.positionsByUser.put(event.getSender(), event.getPosition());
            } else {
                return;
            }
            if (suspicion.future == null) {
                long timeoutMillis = suspicion.timedOut
                        ? RETRY_TIMEOUT_MILLIS
                        : Math.min(
                                MAX_TIMEOUT_MILLIS, BASE_TIMEOUT_MILLIS + TIMEOUT_MILLIS_PER_EVENT * room.getLength());
                suspicion.future = gateway.offerEvent(room.getId(), key.ignoredPosition, key.serverName, timeoutMillis);
            }
        }
    }
}
