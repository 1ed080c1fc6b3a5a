package org.dunmore.weft.federation.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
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
    private static final long REVIEW_DELAY_MILLIS = 500;

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Function<Room, RoomView> views;
    private final ProofSigner signer;
    private final Alarm alarm;

    private final SequencedSet<Room> changedRooms = new LinkedHashSet<>();

    /** The rooms that have originals, and have yet to recover. */
    private final Set<Room> waitingRooms = new LinkedHashSet<>();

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

    /** Call it when an original, a copy or the row that links them may have returned. */
    void requestReview(Room room) {
        changedRooms.add(room);
        alarm.wakeAfter(REVIEW_DELAY_MILLIS);
    }

    private boolean runSlice() {
        changedRooms.removeIf(Room::isDeleted);
        waitingRooms.removeIf(Room::isDeleted);
        Room room = changedRooms.isEmpty()
                ? waitingRooms.stream().filter(this::hasRecovered).findFirst().orElse(null)
                : changedRooms.removeFirst();
        if (room == null) {
            if (!waitingRooms.isEmpty()) {
                alarm.wakeAfter(REVIEW_DELAY_MILLIS);
            }
            return false;
        }
        List<StateEvent> originals = listOriginals(room);
        if (originals.isEmpty() || hasRecovered(room)) {
            waitingRooms.remove(room);
            originals.forEach(original -> repeatLastChange(room, original));
        } else {
            waitingRooms.add(room);
        }
        originals.forEach(original -> eraseUnlessCurrent(room, original));
        return true;
    }

    /** A change that has yet to return may replace the one that would be sent again. */
    private boolean hasRecovered(Room room) {
        return !gateway.getRecovery().isRecovering(room.getId()) && !gateway.hasPendingEvents(room.getId());
    }

    /** Returns the member events last, because a join needs the join rule. */
    private List<StateEvent> listOriginals(Room room) {
        StateGraph graph = room.getStateGraph();
        return IntStream.range(0, graph.getCommittedEventCount())
                .mapToObj(graph::getEvent)
                .filter(event -> EventReissuer.findCopyId(context.store(), room, event.getId()) != null)
                .sorted(Comparator.comparing(event -> event.getType().equals(EventTypes.MEMBER)))
                .toList();
    }

    /** The state keeps the text of an original that wins, unless the copy has lost it. */
    private void eraseUnlessCurrent(Room room, StateEvent event) {
        StoredEvent original = room.getEvent(event.getPosition());
        EventId copyId = EventReissuer.findCopyId(context.store(), room, original.getId());
        if (copyId != null
                && original.getErasureProof() == null
                && signer.maySign(room, original)
                && (!event.equals(room.getCurrentState().get(event.getType(), event.getStateKey()))
                        || copyId.equals(original.getId())
                        || !views.apply(room).isShownInFull(room.findPosition(copyId)))) {
            signer.eraseOwnEvent(room, original);
        }
    }

    private void repeatLastChange(Room room, StateEvent original) {
        StateEvent winner = room.getCurrentState().get(original.getType(), original.getStateKey());
        // Power levels are deltas, so their last event does not stand for the earlier ones.
        if (original.getType().equals(EventTypes.POWER_LEVELS)) {
            return;
        }
        EventId copyId = EventReissuer.findCopyId(context.store(), room, original.getId());
        List<StateEvent> changes = listConcurrentChanges(room, original, copyId);
        if (changes.isEmpty()) {
            return;
        }
        StateEvent last = changes.getLast();
        if (last.equals(winner) || (original.equals(winner) && last.getId().equals(copyId))) {
            return;
        }
        if (winner != null && winner.getMembership() == Membership.BAN && last.getMembership() != Membership.BAN) {
            changes.reversed().stream()
                    .filter(change -> change.getReplacedEvent() != null
                            && change.getReplacedEvent().getMembership() == Membership.BAN)
                    .findFirst()
                    .filter(unban -> !unban.equals(last))
                    .ifPresent(unban -> repeatEvent(room, unban));
        }
        repeatEvent(room, last);
    }

    /**
     * Returns the events of the key of {@code original} on the branch of its copy, in order. It is empty if the key has another
     * concurrent event, or one that follows both.
     */
    private List<StateEvent> listConcurrentChanges(Room room, StateEvent original, @Nullable EventId copyId) {
        StateGraph graph = room.getStateGraph();
        List<StateEvent> concurrentEvents = graph.listEventsOfKey(original.getType(), original.getStateKey()).stream()
                .filter(event -> !graph.includesEvent(original.getFrontierAfter(), event))
                .toList();
        if (concurrentEvents.stream().noneMatch(event -> event.getId().equals(copyId))) {
            return List.of();
        }
        StateEvent last = concurrentEvents.getLast();
        return !graph.includesEvent(last.getFrontierBefore(), original)
                        && concurrentEvents.stream()
                                .allMatch(event -> graph.includesEvent(last.getFrontierAfter(), event))
                ? concurrentEvents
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
}
