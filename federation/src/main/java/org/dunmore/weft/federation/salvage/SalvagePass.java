package org.dunmore.weft.federation.salvage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.PendingRestrictions;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.graph.SalvagedExpiry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.reconcile.OfflinePackImport;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One pass over the {@link SalvagedEvents} of a room. It imports those whose ancestors the room holds, as it would a peer's. */
final class SalvagePass {
    private static final Logger LOG = LoggerFactory.getLogger(SalvagePass.class);

    final RoomId roomId;

    /** The servers of the senders and members that the remaining events name. */
    final Set<String> namedServers = new HashSet<>();

    /** For each local sender of a remaining accepted event, whether the first one proves an earlier join. */
    private final Map<String, Boolean> provesJoinBySender = new LinkedHashMap<>();

    int remainingCount;

    /** What the remaining events forbid. */
    final PendingRestrictions restrictions;

    /** The remaining accepted state events and redactions. */
    final List<SalvagedEvent> restrictingEvents = new ArrayList<>();

    /** Whether an event remained while the room lacked its create event, so that {@link #restrictions} is incomplete. */
    boolean lackedRoom;

    /** Whether a stub remains whose content an archive may still return. */
    boolean awaitsArchive;

    /** The last event that retention had hidden, if it remains. */
    @Nullable
    EventId lastExpiredId;

    final AbandonedRestrictions abandonedRestrictions;
    boolean hasAbandonedEvents;

    final StubResolver stubs;

    private final NodeContext context;
    private final Replicator replicator;
    private final @Nullable EventReissuer reissuer;
    private final @Nullable SalvagedExpiry expiry;
    private byte @Nullable [] key;
    private @Nullable OfflinePackImport runningImport;
    private boolean hasReissued;

    /** Whether the row at {@link #key} is processed again once {@link #stubs} has fetched its contents. */
    private boolean isSuspended;

    /** With a {@code reissuer}, only abandoned events remain, and those from the first row on that awaits an archive. */
    SalvagePass(
            NodeContext context,
            Replicator replicator,
            RoomId roomId,
            @Nullable EventReissuer reissuer,
            StubResolver stubs) {
        this.stubs = stubs;
        this.context = context;
        this.replicator = replicator;
        this.roomId = roomId;
        this.reissuer = reissuer;
        restrictions = new PendingRestrictions(context.getServerName());
        abandonedRestrictions = new AbandonedRestrictions(context.getServerName());
        expiry = SalvagedExpiry.findExpiry(context.store(), roomId);
    }

    /** Returns the local users who were joined before their first remaining event. */
    List<String> listJoinedSenders() {
        return provesJoinBySender.entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether work remains. */
    boolean runSlice() {
        if (runningImport != null) {
            if (!runningImport.runSlice()) {
                if (runningImport.getFailure() != null) {
                    LOG.warn("cannot import salvaged events of {}: {}", roomId, runningImport.getFailure());
                }
                runningImport = null;
                processChunk(requireNonNull(key), false);
            }
            return true;
        }
        if (!isSuspended) {
            key = SalvagedEvents.findNextKey(context.store(), roomId, key);
        }
        if (key != null) {
            processChunk(key, true);
        } else if (reissuer != null && hasReissued) {
            reissuer.reportLoss();
        }
        return key != null;
    }

    private void processChunk(byte[] chunkKey, boolean mayImport) {
        Room room = context.rooms().findRoom(roomId);
        List<SalvagedEvent> storedEvents = SalvagedEvents.readChunk(context.store(), chunkKey);
        List<String> userIds = room == null || storedEvents.stream().noneMatch(SalvagedEvent::lacksSender)
                ? List.of()
                : IntStream.range(0, room.getStateGraph().getCommittedEventCount())
                        .mapToObj(room.getStateGraph()::getEvent)
                        .map(StateEvent::getSender)
                        .distinct()
                        .toList();
        List<SalvagedEvent> events = storedEvents.stream()
                .map(stubs::resolveStub)
                .map(event -> room != null && event.lacksSender()
                        ? UnknownParents.resolveSender(event, room, userIds)
                        : UnknownParents.resolveParents(event, room))
                .toList();
        SalvagedChunk chunk = SalvagedChunk.compareWithRoom(
                events, room, context.identity().certificate().key());
        if (mayImport && !isSuspended && chunk.absentEvents().stream().anyMatch(stubs::awaitsArchive)) {
            stubs.startFetches(storedEvents);
            isSuspended = true;
            return;
        }
        isSuspended = false;
        if (mayImport && !chunk.readyEvents().isEmpty()) {
            runningImport = new OfflinePackImport(
                    replicator.openReplica(roomId),
                    context.getServerName(),
                    PackCodec.encode(chunk.createPack(context.identity())));
        } else if (reissuer != null
                && !awaitsArchive
                && chunk.absentEvents().stream().noneMatch(stubs::awaitsArchive)) {
            hasReissued |= !chunk.absentEvents().stream().allMatch(SalvagedEvent::isAbandoned);
            List<EventId> unsentIds = chunk.absentEvents().stream()
                    .map(salvaged -> salvaged.event().id())
                    .filter(id -> EventReissuer.findCopyId(context.store(), requireNonNull(room), id) == null)
                    .toList();
            List<SalvagedEvent> abandonedEvents = chunk.absentEvents().stream()
                    .flatMap(salvaged -> Stream.ofNullable(reissuer.reissueEvent(salvaged)))
                    .toList();
            EventReissuer.stateReplacements(context, requireNonNull(room), unsentIds);
            keepEventsWithoutSender(chunk.absentEvents());
            abandonedEvents.forEach(salvaged -> recordRemaining(salvaged, room));
            SalvagedEvents.writeChunk(context.store(), chunkKey, abandonedEvents);
        } else {
            chunk.absentEvents().forEach(salvaged -> recordRemaining(salvaged, room));
            if (chunk.absentEvents().size() < events.size()) {
                SalvagedEvents.writeChunk(context.store(), chunkKey, chunk.absentEvents());
            }
        }
    }

    /** No user can send these events of this server again, so they stay readable under an ID that no room has. */
    private void keepEventsWithoutSender(List<SalvagedEvent> events) {
        List<SalvagedEvent> keptEvents = events.stream()
                .filter(salvaged -> salvaged.lacksSender()
                        && salvaged.stub() == null
                        && salvaged.event()
                                .origin()
                                .equals(context.identity().certificate().key()))
                .toList();
        if (!keptEvents.isEmpty()) {
            RoomId substituteId = new RoomId(keptEvents.getFirst().event().id());
            SalvagedEvents.appendChunk(context.store(), substituteId, keptEvents);
            new DamageReport(
                            context.scheduler().getWallMillis(),
                            DamageReport.Outcome.LOST,
                            roomId.toString(),
                            "had " + keptEvents.size()
                                    + " events whose senders no server knows. Read them with GET /_weft/admin/v1/rooms/"
                                    + substituteId + "/salvaged")
                    .writeTo(context.store());
        }
    }

    private void recordRemaining(SalvagedEvent salvaged, @Nullable Room room) {
        EventBody body = salvaged.event().body();
        if (salvaged.isAbandoned()) {
            hasAbandonedEvents = true;
            abandonedRestrictions.addEvent(salvaged);
            return;
        }
        if (expiry != null && expiry.lastExpiredId().equals(salvaged.event().id())) {
            lastExpiredId = expiry.lastExpiredId();
        }
        remainingCount++;
        awaitsArchive |= stubs.awaitsArchive(salvaged);
        lackedRoom |= room == null;
        if (salvaged.isAccepted()) {
            restrictions.addEvent(body, room);
            if (Identifiers.isUserOfServer(body.sender(), context.getServerName())) {
                provesJoinBySender.putIfAbsent(body.sender(), EventReissuer.provesJoin(body));
            }
            if (body.isState() || body.type().equals(EventTypes.REDACTION)) {
                restrictingEvents.add(salvaged);
            }
        }
        Stream.of(body.sender(), Objects.requireNonNullElse(body.stateKey(), ""))
                .filter(Identifiers::isUserId)
                .forEach(userId -> namedServers.add(Identifiers.getServerName(userId)));
    }
}
