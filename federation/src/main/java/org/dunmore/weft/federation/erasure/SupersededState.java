package org.dunmore.weft.federation.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.recovery.EventReissuer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Handles a state event that returns after {@link EventReissuer} has sent it again. The original is concurrent with each change
 * that followed its copy, and can win. The last such change of a local user is then sent again, and the original is erased.
 */
final class SupersededState {
    private static final long POLL_MILLIS = 1000;

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Function<Room, RoomView> views;
    private final ProofSigner signer;
    private final Alarm alarm;

    /** The positions of the originals whose room has yet to recover. */
    private final Map<Room, Set<Integer>> positionsByRoom = new LinkedHashMap<>();

    SupersededState(
            NodeContext context,
            RoomGateway gateway,
            Function<Room, RoomView> views,
            ProofSigner signer,
            BackgroundJobs jobs) {
        this.context = context;
        this.gateway = gateway;
        this.views = views;
        this.signer = signer;
        BackgroundJobs.Job job = this::runSlice;
        alarm = new Alarm(context.scheduler(), () -> jobs.addJob(job));
    }

    /** Requires {@link EventReissuer#findCopyId} to return an ID for {@code original}. */
    void addOriginal(Room room, StoredEvent original) {
        eraseUnlessCurrent(room, original);
        positionsByRoom.computeIfAbsent(room, _ -> new HashSet<>()).add(original.getPosition());
        alarm.wakeAfter(POLL_MILLIS);
    }

    private boolean runSlice() {
        positionsByRoom.keySet().removeIf(Room::isDeleted);
        // A change that has yet to return may replace the one that would be sent again.
        Room room = positionsByRoom.keySet().stream()
                .filter(candidate -> !gateway.getRecovery().isRecovering(candidate.getId())
                        && !gateway.hasPendingEvents(candidate.getId()))
                .findFirst()
                .orElse(null);
        if (room == null) {
            if (!positionsByRoom.isEmpty()) {
                alarm.wakeAfter(POLL_MILLIS);
            }
            return false;
        }
        // A join needs the join rule.
        List<StoredEvent> originals = requireNonNull(positionsByRoom.remove(room)).stream()
                .sorted()
                .map(room::getEvent)
                .sorted(Comparator.comparing(event -> event.getType().equals(EventTypes.MEMBER)))
                .toList();
        originals.forEach(original -> repeatLastChange(room, original));
        originals.forEach(original -> eraseUnlessCurrent(room, room.getEvent(original.getPosition())));
        return true;
    }

    /** The state keeps the text of an original that wins, unless the copy has lost it. */
    private void eraseUnlessCurrent(Room room, StoredEvent original) {
        EventId copyId = EventReissuer.findCopyId(context.store(), room, original.getId());
        if (copyId != null
                && original.getErasureProof() == null
                && signer.maySign(room, original)
                && (findIfCurrent(room, original) == null
                        || copyId.equals(original.getId())
                        || !views.apply(room).isShownInFull(room.findPosition(copyId)))) {
            signer.eraseOwnEvent(room, original);
        }
    }

    private void repeatLastChange(Room room, StoredEvent original) {
        StateEvent winner = findIfCurrent(room, original);
        // Power levels are deltas, so their last event does not stand for the earlier ones.
        if (winner == null || winner.getType().equals(EventTypes.POWER_LEVELS)) {
            return;
        }
        List<StateEvent> changes = listLaterChanges(room, winner);
        if (changes.isEmpty()) {
            return;
        }
        StateEvent last = changes.getLast();
        if (winner.getMembership() == Membership.BAN && last.getMembership() != Membership.BAN) {
            changes.reversed().stream()
                    .filter(change -> change.getReplacedEvent() != null
                            && change.getReplacedEvent().getMembership() == Membership.BAN)
                    .findFirst()
                    .filter(unban -> !unban.equals(last))
                    .ifPresent(unban -> repeatEvent(room, unban));
        }
        repeatEvent(room, last);
    }

    /** Returns the events that have replaced the copy of {@code winner}, in order. It is empty if the key has any other concurrent event. */
    private List<StateEvent> listLaterChanges(Room room, StateEvent winner) {
        StateGraph graph = room.getStateGraph();
        EventId copyId = EventReissuer.findCopyId(context.store(), room, winner.getId());
        List<StateEvent> concurrentEvents = graph.listEventsOfKey(winner.getType(), winner.getStateKey()).stream()
                .filter(event -> !graph.includesEvent(winner.getFrontierAfter(), event))
                .toList();
        StateEvent copy = concurrentEvents.stream()
                .filter(event -> event.getId().equals(copyId))
                .findFirst()
                .orElse(null);
        if (copy == null) {
            return List.of();
        }
        StateEvent last = concurrentEvents.getLast();
        return concurrentEvents.stream().allMatch(event -> graph.includesEvent(last.getFrontierAfter(), event))
                ? concurrentEvents.stream()
                        .filter(event -> graph.includesEvent(event.getFrontierBefore(), copy))
                        .toList()
                : List.of();
    }

    private void repeatEvent(Room room, StateEvent change) {
        if (!Identifiers.isUserOfServer(change.getSender(), context.getServerName())) {
            return;
        }
        EventBody body = room.getEvent(change.getPosition()).getBody();
        byte[] content = body.erasure() != null || views.apply(room).isShownInFull(change.getPosition())
                ? body.content()
                : body.eraseContent(null).content();
        try {
            context.rooms()
                    .authorEvent(
                            room,
                            new EventBody(
                                    body.sender(),
                                    body.type(),
                                    body.stateKey(),
                                    content.length == 0 ? "{}".getBytes(UTF_8) : content));
        } catch (UnauthorizedException _) {
            // The sender has lost the right since, so the original stays in effect.
        }
    }

    private static @Nullable StateEvent findIfCurrent(Room room, StoredEvent event) {
        StateEvent current = room.getCurrentState()
                .get(event.getType(), requireNonNull(event.getLocalBody().stateKey()));
        return current != null && current.getPosition() == event.getPosition() ? current : null;
    }
}
