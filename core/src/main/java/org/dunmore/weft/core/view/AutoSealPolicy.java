package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.EvasionEvidence.Batch;
import org.dunmore.weft.core.view.EvasionEvidence.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this server seals a remote user whose events ignore a ban, kick or demotion that a local user wrote, and when
 * it lifts a provisional seal (docs/spec/history.md). Such events are normal after a split, so {@link EvasionEvidence} decides.
 */
public final class AutoSealPolicy {
    /** Limits the time that a poll takes from a catch-up. */
    private static final int MAX_EVENTS_PER_POLL = 4096;

    /** The limit on {@link Evasions#getWorkCount} for all rooms in one poll, which the last event may exceed. */
    private static final int MAX_WORK_PER_POLL = 50_000;

    /** The same limit for one task of a poll. */
    private static final int MAX_WORK_PER_SLICE = 1500;

    /** Limits the time that a poll spends on the search for provisional seals after a start. */
    private static final int MAX_INITIAL_ROOMS_PER_POLL = 16;

    /** Every pack of a backlog but the last has 256 events or 48 KiB of content, and so reaches one of these two values. */
    private static final int MIN_PACK_EVENT_COUNT = 256;

    private static final int MIN_PACK_CONTENT_BYTES = 48 << 10;

    private static final int MIN_BULK_EVENT_COUNT = 64;
    private static final int MIN_BULK_CONTENT_BYTES = 16 << 10;

    private final String serverName;
    private final ViewRegistry views;
    private final OriginProbe.Factory probeFactory;
    private final Int2ObjectMap<Watch> watchesByRoomNumber = new Int2ObjectOpenHashMap<>();
    private final SequencedSet<Room> roomsToCheck = new LinkedHashSet<>();
    private final ArrayDeque<Room> initialRooms;
    private final ArrayDeque<Room> remainingRooms = new ArrayDeque<>();
    private long pollIndex;
    private long remainingWork;

    /**
     * An event that this server should author.
     *
     * @param sealEventCount the number of stored events with the state key of {@code body} at the decision
     */
    public record Action(Room room, EventBody body, int sealEventCount) {
        Action(Room room, EventBody body) {
            this(room, body, countSealEvents(room, body));
        }

        /** Returns whether {@code body} would replace a seal event that has arrived since the decision. */
        public boolean isOutdated() {
            return countSealEvents(room, body) != sealEventCount;
        }

        private static int countSealEvents(Room room, EventBody body) {
            return room.getStateGraph()
                    .listEventsOfKey(EventTypes.SEAL, requireNonNull(body.stateKey()))
                    .size();
        }
    }

    private record SuspicionKey(StateEvent change, String serverName) {}

    /** The events of one server that ignore one state event. */
    private static final class Suspicion {
        final EvasionEvidence evidence;

        /** The latest such event of each user since the last verdict. */
        final Map<String, Integer> positionsByUser = new TreeMap<>();

        final Set<String> provisionallySealedUsers = new TreeSet<>();

        /** Whether a verdict was final. A new seal would show the void events, so a provisional one is kept instead. */
        boolean hasFinalVerdict;

        Suspicion(EvasionEvidence evidence) {
            this.evidence = evidence;
        }

        boolean isActive() {
            return evidence.isOffering() || !provisionallySealedUsers.isEmpty();
        }
    }

    public AutoSealPolicy(RoomRegistry rooms, ViewRegistry views, OriginProbe.Factory probeFactory) {
        this.serverName = rooms.getServerName();
        this.views = views;
        this.probeFactory = probeFactory;
        initialRooms = new ArrayDeque<>(rooms.getRooms());
        initialRooms.forEach(room -> watchesByRoomNumber.put(room.getNumber(), new Watch(room, room.getLength())));
        rooms.addAppendListener(roomsToCheck::add);
        rooms.addDeletionListener(room -> {
            watchesByRoomNumber.remove(room.getNumber());
            roomsToCheck.remove(room);
            initialRooms.remove(room);
            remainingRooms.removeIf(room::equals);
        });
    }

    /** Starts to examine the events and the answers that arrived since the last call. Call it about once a second. */
    public void startPoll() {
        pollIndex++;
        remainingWork = MAX_WORK_PER_POLL;
        for (int count = 0; count < MAX_INITIAL_ROOMS_PER_POLL && !initialRooms.isEmpty(); count++) {
            roomsToCheck.add(initialRooms.remove());
        }
        remainingRooms.addAll(roomsToCheck);
    }

    /** Returns whether {@link #pollActions} must be called again before {@link #startPoll}. */
    public boolean hasUnfinishedPoll() {
        return !remainingRooms.isEmpty();
    }

    /** Runs one slice of the poll. */
    public List<Action> pollActions() {
        long minRemainingWork = Math.max(0, remainingWork - MAX_WORK_PER_SLICE);
        List<Action> actions = new ArrayList<>();
        while (hasUnfinishedPoll()) {
            Room room = remainingRooms.element();
            Watch watch = watchesByRoomNumber.computeIfAbsent(room.getNumber(), _ -> new Watch(room, 0));
            boolean hadRemainingWork = remainingWork > 0;
            Batch batch = watch.scanEvents(minRemainingWork);
            if (batch == null) {
                break;
            }
            remainingRooms.remove();
            if (!watch.judgeSuspicions(batch, actions) && watch.scannedLength == room.getLength()) {
                roomsToCheck.remove(room);
            } else if (hadRemainingWork && remainingWork <= 0) {
                roomsToCheck.addLast(room);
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
        private final ProvisionalSeals provisionalSeals;
        private int scannedStateCount;
        private boolean hasPartialScan;
        private boolean hasSealEvent;

        // The scan of the current poll.
        private boolean isScanning;
        private boolean continuesScan;
        private int maxEndPosition;
        private int eventCount;
        private long contentBytes;

        /** Whether a local user has removed a remote one or changed the power levels. */
        private boolean hasLocalModeration;

        Watch(Room room, int scannedLength) {
            this.room = room;
            this.scannedLength = scannedLength;
            evasions = new Evasions(room, views, AutoSealPolicy.this::isLocal);
            provisionalSeals = new ProvisionalSeals(room, views, AutoSealPolicy.this::isLocal);
        }

        /** Returns null if the scan continues in the next slice, because only {@code minRemainingWork} is left. */
        @Nullable
        Batch scanEvents(long minRemainingWork) {
            scanStateEvents();
            if (hasSealEvent && provisionalSeals.updateSeals()) {
                provisionalSeals.streamSeals().forEach(this::watchSeal);
            }
            if (!hasLocalModeration && suspicions.isEmpty()) {
                scannedLength = room.getLength();
            }
            if (!isScanning) {
                isScanning = true;
                eventCount = 0;
                contentBytes = 0;
                continuesScan = hasPartialScan;
                maxEndPosition = scannedLength + MAX_EVENTS_PER_POLL;
            }
            while (scannedLength < Math.min(room.getLength(), maxEndPosition) && remainingWork > 0) {
                if (remainingWork <= minRemainingWork) {
                    return null;
                }
                StoredEvent event = room.getEvent(scannedLength++);
                if (event.getFrontierBefore() != room.getCurrentFrontier() && ++eventCount < MIN_PACK_EVENT_COUNT) {
                    contentBytes += event.getLocalPackedBody().getContentLength();
                }
                long startWork = evasions.getWorkCount();
                examineEvent(event);
                remainingWork -= 1 + evasions.getWorkCount() - startWork;
                hasPartialScan = scannedLength < room.getLength();
            }
            isScanning = false;
            if (continuesScan || hasPartialScan) {
                return Batch.PARTIAL;
            }
            if (eventCount >= MIN_PACK_EVENT_COUNT || contentBytes >= MIN_PACK_CONTENT_BYTES) {
                return Batch.FULL_PACK;
            }
            return eventCount >= MIN_BULK_EVENT_COUNT || contentBytes >= MIN_BULK_CONTENT_BYTES
                    ? Batch.BULK
                    : Batch.SMALL;
        }

        /** Returns whether a suspicion needs further polls. */
        boolean judgeSuspicions(Batch batch, List<Action> actions) {
            suspicions.forEach((key, suspicion) -> {
                Verdict verdict = suspicion.evidence.pollVerdict(pollIndex, batch);
                if (verdict != Verdict.NONE) {
                    sealUsers(suspicion, key.change, verdict, actions);
                } else if (scannedLength == room.getLength()
                        && suspicion.provisionallySealedUsers.removeIf(
                                userId -> liftSealIfQuiet(suspicion, key.change, userId, actions))) {
                    suspicion.evidence.clearProvisionalEvidence();
                }
            });
            return suspicions.values().stream().anyMatch(Suspicion::isActive);
        }

        private void sealUsers(Suspicion suspicion, StateEvent change, Verdict verdict, List<Action> actions) {
            suspicion.positionsByUser.forEach((userId, position) -> {
                StoredEvent event = room.getEvent(position);
                if (change.equals(findEvadedChange(event))
                        && !views.getView(room).isVoid(event)
                        && !views.getView(room).hasCoveringSeal(event)) {
                    // Without an authorized user the attempt fails, and the operator is warned.
                    String sender = requireNonNullElse(
                            provisionalSeals.findSender(change.getSender(), userId), change.getSender());
                    actions.add(new Action(
                            room, AutomaticSeals.createSeal(sender, userId, change, verdict == Verdict.FINAL)));
                }
            });
            suspicion.positionsByUser.clear();
            if (verdict == Verdict.FINAL) {
                suspicion.hasFinalVerdict = true;
                suspicion.provisionallySealedUsers.clear();
            }
        }

        /** Returns whether the seal of {@code userId} needs no further polls until the state changes. */
        private boolean liftSealIfQuiet(Suspicion suspicion, StateEvent change, String userId, List<Action> actions) {
            ProvisionalSeals.Seal seal = provisionalSeals.findSeal(userId);
            if (seal == null || !seal.change().equals(change)) {
                return true;
            }
            if (!suspicion.evidence.isQuiet(pollIndex, seal.liftCount())) {
                return false;
            }
            String sender = provisionalSeals.findLiftSender(seal);
            if (sender != null) {
                actions.add(new Action(room, AutomaticSeals.createLift(sender, userId, change)));
            }
            return true;
        }

        private void watchSeal(ProvisionalSeals.Seal seal) {
            if (provisionalSeals.findLiftSender(seal) != null) {
                Suspicion suspicion = getSuspicion(seal.change(), seal.userId());
                if (!suspicion.hasFinalVerdict && suspicion.provisionallySealedUsers.add(seal.userId())) {
                    suspicion.evidence.startOffer();
                }
            }
        }

        /** Reads the state graph, because a change that was overridden is in no lineage of the current state. */
        private void scanStateEvents() {
            StateGraph graph = room.getStateGraph();
            for (; scannedStateCount < graph.getCommittedEventCount(); scannedStateCount++) {
                StateEvent event = graph.getEvent(scannedStateCount);
                boolean isRemoval =
                        (event.getMembership() == Membership.BAN || event.getMembership() == Membership.LEAVE)
                                && !isLocal(event.getStateKey());
                boolean isLevelChange =
                        event.getType().equals(EventTypes.POWER_LEVELS) && event.getReplacedEvent() != null;
                hasLocalModeration |= (isRemoval || isLevelChange) && isLocal(event.getSender());
                hasSealEvent |= event.getType().equals(EventTypes.SEAL);
            }
        }

        /** Returns the local user's change that a remote user's {@code event} ignores, unless a moderator permits that. */
        private @Nullable StateEvent findEvadedChange(StoredEvent event) {
            StateEvent change = evasions.findIgnoredEvent(event);
            if (change == null || isLocal(event.getSender())) {
                return null;
            }
            StateEvent lift = findLift(event.getSender(), change);
            return lift == null || AutomaticSeals.isAutomatic(room, lift) ? change : null;
        }

        /** Returns the current seal event of {@code userId} if it is not in force and follows {@code change}, or null. */
        private @Nullable StateEvent findLift(String userId, StateEvent change) {
            StateEvent seal = findSeal(userId);
            return seal != null
                            && !Seals.isInForce(room, seal)
                            && room.getStateGraph().includesEvent(seal.getFrontierBefore(), change)
                    ? seal
                    : null;
        }

        private @Nullable StateEvent findSeal(String userId) {
            return room.getCurrentState().get(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + userId);
        }

        /** A void event matters only as long as it postpones the lift of a provisional seal. */
        private void examineEvent(StoredEvent event) {
            if (!event.isAccepted() || event.isMerge() || event.getFrontierBefore() == room.getCurrentFrontier()) {
                return;
            }
            String userId = event.getSender();
            if (hasSealEvent && views.getView(room).isVoid(event)) {
                for (Suspicion suspicion : suspicions.values()) {
                    if (suspicion.provisionallySealedUsers.contains(userId)) {
                        suspicion.evidence.recordEvent(event.getPosition());
                    }
                }
                return;
            }
            StateEvent change = findEvadedChange(event);
            if (change != null) {
                Suspicion suspicion = getSuspicion(change, userId);
                suspicion.positionsByUser.put(userId, event.getPosition());
                suspicion.evidence.recordEvent(event.getPosition());
            }
        }

        private Suspicion getSuspicion(StateEvent change, String userId) {
            return suspicions.computeIfAbsent(
                    new SuspicionKey(change, Identifiers.getServerName(userId)),
                    key -> new Suspicion(new EvasionEvidence(
                            room,
                            change,
                            probeFactory.createProbe(room.getId(), change.getPosition(), key.serverName))));
        }
    }
}
