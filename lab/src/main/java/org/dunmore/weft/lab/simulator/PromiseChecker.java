package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.Seals;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import tools.jackson.databind.node.ObjectNode;

/** Checks the safety promises: at every append, at every start, and on demand. */
final class PromiseChecker {
    private record Confirmation(RoomId roomId, EventId eventId) {}

    /** What the first server to store an event derived from it. */
    private static final class KnownEvent {
        final ServerProcess firstHolder;
        final long writeCount;
        final boolean accepted;
        final byte[] stateDigest;
        boolean replicated;
        boolean hasHonestReplica;

        /** Whether its first holder has started with it. What survives a crash is durable from then on. */
        boolean reloaded;

        KnownEvent(ServerProcess firstHolder, boolean accepted, byte[] stateDigest) {
            this.firstHolder = firstHolder;
            this.accepted = accepted;
            this.stateDigest = stateDigest;
            writeCount = firstHolder.disk.getWriteCount();
        }
    }

    private record DeletedCopy(EventId removalId, Set<EventId> ownIds) {}

    private record ReplicaDigests(SimulatedServer server, byte[] stateDigest, byte[] historyDigest) {}

    boolean checksEvents = true;

    final ErasureChecker erasures = new ErasureChecker();

    private long contentBytes;
    private final Set<SimulatedServer> serversWithDiskLoss = new HashSet<>();
    private final Map<String, SimulatedServer> serversByName = new HashMap<>();
    private final Map<SimulatedServer, List<Confirmation>> confirmations = new HashMap<>();
    private final Map<List<Object>, DeletedCopy> deletedCopies = new HashMap<>();
    private final Map<EventId, KnownEvent> knownEvents = new HashMap<>();
    private final Map<List<EventId>, ReplicaDigests> digestsByTips = new HashMap<>();

    /** Checks what {@code process} starts with, and from then on every event that it stores. */
    void watchProcess(ServerProcess process) {
        SimulatedServer server = process.getServer();
        serversByName.put(server.getName(), server);
        for (Confirmation confirmation : confirmations.getOrDefault(server, List.of())) {
            requirePromise(
                    server.hasEvent(confirmation.roomId, confirmation.eventId), "P1: %s lost %s", server, confirmation);
        }
        if (!checksEvents) {
            return;
        }
        Map<RoomId, Integer> checkedLengths = new HashMap<>();
        RoomRegistry rooms = process.getNode().getRooms();
        for (Room room : rooms.getRooms()) {
            checkedLengths.put(room.getId(), room.getLength());
            checkTips(server, room);
            for (int position = 0; position < room.getLength(); position++) {
                KnownEvent known =
                        requireNonNull(knownEvents.get(room.getEvent(position).getId()));
                known.reloaded |= known.firstHolder.getServer().equals(server);
            }
        }
        rooms.addDeletionListener(room -> {
            checkedLengths.remove(room.getId());
            checkDeletion(server, room);
        });
        rooms.addAppendListener(room -> {
            Integer checkedLength = checkedLengths.put(room.getId(), room.getLength());
            for (int position = checkedLength == null ? 0 : checkedLength; position < room.getLength(); position++) {
                checkEvent(process, room, room.getEvent(position));
            }
        });
    }

    /**
     * P1: a server deletes own events only if it has left, and another honest server holds each. A copy that shows it as
     * joined must be from before its removal: it lacks that removal, and has no own event that the deleted copy lacked.
     */
    private void checkDeletion(SimulatedServer server, Room room) {
        Set<EventId> ownIds = IntStream.range(0, room.getLength())
                .mapToObj(room::getEvent)
                .filter(event -> room.getOrigin(event).getCertificate().name().equals(server.getName()))
                .map(StoredEvent::getId)
                .collect(Collectors.toSet());
        List<Object> key = List.of(server, room.getId());
        int removalPosition = room.getServers().findRemovalPosition(server.getName());
        if (room.getServers().isJoined(server.getName())) {
            DeletedCopy earlier = deletedCopies.get(key);
            requirePromise(
                    earlier != null && room.findPosition(earlier.removalId) < 0 && earlier.ownIds.containsAll(ownIds),
                    "P1: %s deleted the joined room %s",
                    server,
                    room.getId());
        } else if (removalPosition >= 0) {
            deletedCopies.put(
                    key, new DeletedCopy(room.getEvent(removalPosition).getId(), ownIds));
        }
        for (int position = 0; position < room.getLength(); position++) {
            StoredEvent event = room.getEvent(position);
            requirePromise(
                    !room.getOrigin(event).getCertificate().name().equals(server.getName())
                            || serversByName.values().stream()
                                    .anyMatch(other -> other.isHonest()
                                            && other.isRunning()
                                            && other.hasEvent(room.getId(), event.getId())),
                    "P1: %s deleted the last copy of %s",
                    server,
                    event.getId());
        }
        confirmations
                .getOrDefault(server, new ArrayList<>())
                .removeIf(confirmation -> confirmation.roomId.equals(room.getId()));
    }

    /** P6: servers with the same tips have the same state, and show the same events in the same order. */
    void checkConsistency(ServerProcess process, Room room) {
        SimulatedServer server = process.getServer();
        if (!server.isHonest()) {
            return;
        }
        checkTips(server, room);
        erasures.checkHiddenTexts(server, room);
        ReplicaDigests digests =
                new ReplicaDigests(server, room.getCurrentState().computeDigest(), computeHistoryDigest(process, room));
        if (!digestsByTips.containsKey(room.getTipIds())) {
            new CausalityChecker(room).checkUncontestedChanges();
        }
        ReplicaDigests first = digestsByTips.computeIfAbsent(room.getTipIds(), _ -> digests);
        requirePromise(
                Arrays.equals(digests.stateDigest, first.stateDigest),
                "P6: %s and %s differ in state",
                server,
                first.server);
        requirePromise(
                Arrays.equals(digests.historyDigest, first.historyDigest),
                "P6: %s and %s differ in history",
                server,
                first.server);
    }

    void recordConfirmation(ServerProcess process, Room room, int position) {
        confirmations
                .computeIfAbsent(process.getServer(), _ -> new ArrayList<>())
                .add(new Confirmation(room.getId(), room.getEvent(position).getId()));
    }

    /** Releases {@code server} from P1 for what it has confirmed so far. */
    void recordDiskLoss(SimulatedServer server) {
        confirmations.remove(server);
        serversWithDiskLoss.add(server);
    }

    boolean hasLostDisk(SimulatedServer server) {
        return serversWithDiskLoss.contains(server);
    }

    /** Returns whether an honest server other than the first holder has ever stored the event. */
    boolean isReplicated(EventId eventId) {
        return requireNonNull(knownEvents.get(eventId)).hasHonestReplica;
    }

    /** Returns the size of the content of all events that any server has stored. */
    long getContentBytes() {
        return contentBytes;
    }

    int getEventCount() {
        return knownEvents.size();
    }

    private void checkEvent(ServerProcess process, Room room, StoredEvent event) {
        SimulatedServer server = process.getServer();
        EventId id = event.getId();
        requirePromise(
                IntStream.of(event.getParentPositions()).allMatch(position -> position < event.getPosition()),
                "P2: %s stored %s before a parent",
                server,
                id);
        requirePromise(
                room.rebuildEvent(event).id().equals(id),
                "P2: %s stored other content or parents under %s",
                server,
                id);
        requirePromise(
                room.findPosition(id) == event.getPosition(), "P5: %s stored %s twice, or cannot find it", server, id);
        byte[] stateDigest =
                event.isState() ? room.getState(event.getFrontierBefore()).computeDigest() : new byte[0];
        KnownEvent known = knownEvents.get(id);
        if (known == null) {
            knownEvents.put(id, new KnownEvent(process, event.isAccepted(), stateDigest));
            contentBytes += event.getBody().content().length;
            checkFirstAppend(server, room, event);
            return;
        }
        SimulatedServer firstServer = known.firstHolder.getServer();
        requirePromise(
                known.accepted == event.isAccepted(),
                "P6: %s and %s differ in the verdict on %s",
                server,
                firstServer,
                id);
        requirePromise(
                Arrays.equals(known.stateDigest, stateDigest),
                "P6: %s and %s differ in the state before %s",
                server,
                firstServer,
                id);
        known.hasHonestReplica |= server.isHonest() && !server.equals(firstServer);
        if (!server.equals(firstServer) && !known.replicated) {
            known.replicated = true;
            requirePromise(
                    !firstServer.isHonest()
                            || !firstServer.equals(getOriginServer(room, event))
                            || known.reloaded
                            || known.firstHolder.disk.getDurableWriteCount() >= known.writeCount,
                    "P1: %s sent its event %s before it was durable",
                    firstServer,
                    id);
        }
    }

    private void checkFirstAppend(SimulatedServer server, Room room, StoredEvent event) {
        SimulatedServer origin = getOriginServer(room, event);
        requirePromise(
                event.isMerge() || event.getBody().sender().endsWith(":" + origin.getName()),
                "P5: %s stored %s, whose sender is not a user of %s",
                server,
                event.getId(),
                origin);
        if (origin.isHonest()) {
            requirePromise(
                    origin.equals(server), "P5: %s stored %s, which %s never wrote", server, event.getId(), origin);
            requirePromise(event.isAccepted(), "P2: %s wrote the unauthorized event %s", server, event.getId());
            checkAutomaticSeal(event);
            requirePromise(
                    event.isMerge() || room.getTipIds().size() == 1 || isFullFirstMemberEvent(event),
                    "P2: %s wrote %s without citing every tip",
                    server,
                    event.getId());
        }
    }

    /** A server that is not joined may not start its chain with a merge event, so its join cites only what fits. */
    private static boolean isFullFirstMemberEvent(StoredEvent event) {
        return event.getSequence() == 1
                && event.getBody().type().equals(EventTypes.MEMBER)
                && event.getParentPositions().length == Event.MAX_PARENTS;
    }

    /** The tips are the events that nothing cites, and each carries a signature that covers its chain. */
    private static void checkTips(SimulatedServer server, Room room) {
        BitSet cited = new BitSet();
        for (int position = 0; position < room.getLength(); position++) {
            IntStream.of(room.getEvent(position).getParentPositions()).forEach(cited::set);
        }
        List<EventId> tipIds = new ArrayList<>();
        for (int position = cited.nextClearBit(0);
                position < room.getLength();
                position = cited.nextClearBit(position + 1)) {
            StoredEvent tip = room.getEvent(position);
            requirePromise(tip.getSignature() != null, "P2: %s holds the unsigned tip %s", server, tip.getId());
            tipIds.add(tip.getId());
        }
        Collections.sort(tipIds);
        requirePromise(
                tipIds.equals(room.getTipIds()),
                "P4: %s reports tips %s, expected %s",
                server,
                room.getTipIds(),
                tipIds);
    }

    private byte[] computeHistoryDigest(ServerProcess process, Room room) {
        RoomView view = process.getView(room);
        while (view.getOrder().getBacklog() > 0) {
            view.getOrder().indexSlice();
        }
        ViewDependencies dependencies = view.createDependencies();
        BitSet served = new BitSet();
        ByteWriter history = new ByteWriter();
        for (int position : view.getOrder()
                .readPositions(HistoryOrder.NO_ANCHOR, false, 0, room.getLength(), room.getLength())
                .toIntArray()) {
            StoredEvent event = room.getEvent(position);
            requirePromise(
                    IntStream.of(event.getParentPositions()).allMatch(served::get),
                    "P2: %s serves %s before a parent",
                    process.getServer(),
                    event.getId());
            served.set(position);
            ShownEvent shown = view.showEvent(position, dependencies);
            if (shown != null) {
                event.getId().write(history.writeBoolean(isRedactedByStoredEvent(process, room, shown)));
            } else if (event.isAccepted() && !event.isMerge()) {
                checkHiddenEvent(room, event);
            }
        }
        requirePromise(
                served.cardinality() == room.getLength(), "P6: the history of %s omits events", process.getServer());
        return Sha256.hash(history.toByteArray());
    }

    /**
     * A proof in a pack erases an event before the erasure event arrives, which a removed server may not read. That is no
     * difference in history only while the proof is queued for an erasure event of this server. A server without a
     * joined user also hides an event that a member has reported as redacted.
     */
    private boolean isRedactedByStoredEvent(ServerProcess process, Room room, ShownEvent shown) {
        StoredEvent event = shown.event();
        StoredEvent redaction = shown.redaction();
        if (redaction == null || redaction.getPosition() != event.getPosition()) {
            return redaction != null;
        }
        if (event.getErasure() == null
                && process.getView(room).getReportedRedactions().hidesEvent(event)) {
            requirePromise(
                    !room.hasLocalMember() && erasures.hasRedaction(event.getId()),
                    "P6: %s hides %s for a report, although it is joined or no redaction exists",
                    process.getServer(),
                    event.getId());
            return false;
        }
        byte[] key = Table.UNPUBLISHED_PROOFS.createKey(room.getNumber(), event.getOriginIndex(), event.getPosition());
        return process.disk.get(key) == null;
    }

    /** P3: no fault gets a user of an honest server sealed automatically, even if the seal hides nothing or is lifted. */
    private void checkAutomaticSeal(StoredEvent event) {
        if (event.isState() && event.getType().equals(EventTypes.SEAL)) {
            EventBody body = event.getBody();
            ObjectNode content = Contents.parseContent(body);
            String stateKey = requireNonNull(body.stateKey());
            SimulatedServer target = serversByName.get(stateKey.substring(stateKey.lastIndexOf(':') + 1));
            requirePromise(
                    !content.has("automatic")
                            || !content.path(Seals.SEALED).booleanValue(false)
                            || (target != null && !target.isHonest()),
                    "P3: the automatic seal %s names %s, whose server is honest",
                    event.getId(),
                    stateKey);
        }
    }

    /** P3: only a moderator's own seal hides an event of an honest server. The workload seals no servers. */
    private void checkHiddenEvent(Room room, StoredEvent event) {
        StateEvent seal = room.getCurrentState().get(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + event.getSender());
        requirePromise(
                !getOriginServer(room, event).isHonest()
                        || event.getType().equals(EventTypes.REDACTION)
                        || (seal != null
                                && !Contents.parseContent(room.getEvent(seal.getPosition())
                                                .getBody())
                                        .has("automatic")),
                "P3: the honest event %s is hidden without a moderator's seal",
                event.getId());
    }

    private SimulatedServer getOriginServer(Room room, StoredEvent event) {
        return requireNonNull(
                serversByName.get(room.getOrigin(event).getCertificate().name()));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void requirePromise(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new AssertionError(String.format(format, arguments));
        }
    }
}
