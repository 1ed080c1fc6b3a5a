package org.dunmore.weft.server.client.levels;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Contents;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Finds and describes the state changes of local users that a merge has left without effect. */
public final class LostChanges {
    private static final int MAX_DESCRIBED_ENTRIES = 5;

    private final Room room;
    private final RoomState state;

    public LostChanges(Room room) {
        this.room = room;
        state = room.getCurrentState();
    }

    /**
     * Returns, in the order of the log, the events of users of {@code serverName} that may have lost their effect since the room had
     * {@code olderFrontier} and {@code olderEventCount} state events.
     */
    public List<StateEvent> listCandidates(String serverName, int olderFrontier, int olderEventCount) {
        Set<StateEvent> events = new TreeSet<>(Comparator.comparingInt(StateEvent::getIndex));
        Consumer<@Nullable StateEvent> collector = event -> {
            if (event != null && Identifiers.isUserOfServer(event.getSender(), serverName)) {
                events.add(event);
            }
        };
        RoomState older = room.getState(olderFrontier);
        state.listNewlyCanceled(older).forEach(collector);
        if (older.size() > 0) {
            state.forEachDifference(older, (oldEvent, _) -> collector.accept(oldEvent));
            older.listLevelWinners(state).forEach(collector);
        }
        StateGraph graph = room.getStateGraph();
        IntStream.range(olderEventCount, graph.getCommittedEventCount())
                .mapToObj(graph::getEvent)
                .forEach(collector);
        return List.copyOf(events);
    }

    /** Returns a sentence about what {@code event} has lost, or null if it has its effect or a later event has replaced it. */
    public @Nullable String describeLoss(StateEvent event) {
        String change = MergedLevels.isLevelsKey(event.getType(), event.getStateKey())
                ? describeLostEntries(event)
                : describeLostEvent(event);
        if (change == null) {
            return null;
        }
        return "Your " + change
                + (state.isCanceled(event)
                        ? " was canceled: a change that was made at the same time does not permit it."
                        : " was overridden by a different change that was made at the same time.");
    }

    private @Nullable String describeLostEvent(StateEvent event) {
        StateEvent winner = state.get(event.getType(), event.getStateKey());
        if (isReplacedBy(event, winner) && !state.isCanceled(event)) {
            return null;
        }
        if (event.getType().equals(EventTypes.MEMBER)) {
            return describeLostMembership(event);
        }
        ObjectNode content = readContent(event);
        if (winner != null && content.equals(readContent(winner))) {
            return null;
        }
        return event.getType().equals(EventTypes.SEAL) && content.has("automatic") ? null : describeSetting(event);
    }

    public static String describeSetting(StateEvent event) {
        return event.getType().equals(EventTypes.SEAL)
                ? "change of the seal of " + event.getStateKey()
                : ("change of " + event.getType() + " " + event.getStateKey()).strip();
    }

    /** Returns null if the room has the membership that {@code event}, which can be of another room, has set. */
    public @Nullable String describeLostMembership(StateEvent event) {
        String target = event.getStateKey();
        Membership current = state.getMembership(target);
        StateEvent replaced = event.getReplacedEvent();
        Membership previous = replaced == null ? Membership.NONE : replaced.getMembership();
        if (current == event.getMembership()) {
            return null;
        }
        return switch (event.getMembership()) {
            case BAN -> "ban of " + target;
            case INVITE -> current == Membership.JOIN ? null : "invite of " + target;
            case JOIN -> previous == Membership.JOIN ? null : "join";
            case LEAVE -> {
                if (previous == Membership.BAN) {
                    yield current == Membership.BAN ? "unban of " + target : null;
                }
                yield current == Membership.JOIN || current == Membership.INVITE ? "removal of " + target : null;
            }
            case KNOCK, NONE -> null;
        };
    }

    private @Nullable String describeLostEntries(StateEvent event) {
        List<String> descriptions = new ArrayList<>();
        boolean isCanceled = state.isCanceled(event);
        state.visitReplacedEntries(event, (entry, winner) -> {
            if (isCanceled || !isReplacedBy(event, winner)) {
                descriptions.add(describeEntry(entry.name(), entry.level()));
            }
        });
        return descriptions.isEmpty() ? null : describeEntries(descriptions);
    }

    public static String describeEntry(String name, @Nullable Long level) {
        return name + " to " + Objects.toString(level, "the default");
    }

    public static String describeEntries(List<String> descriptions) {
        return descriptions.stream()
                .limit(MAX_DESCRIBED_ENTRIES)
                .collect(Collectors.joining(
                        ", ",
                        "change of the power levels (",
                        descriptions.size() > MAX_DESCRIBED_ENTRIES ? ", and more)" : ")"));
    }

    private boolean isReplacedBy(StateEvent event, @Nullable StateEvent winner) {
        return winner != null && room.getStateGraph().includesEvent(winner.getFrontierAfter(), event);
    }

    private ObjectNode readContent(StateEvent event) {
        return Contents.parseContent(room.getEvent(event.getPosition()).getBody());
    }
}
