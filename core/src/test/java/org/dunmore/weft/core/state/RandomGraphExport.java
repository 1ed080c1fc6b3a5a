package org.dunmore.weft.core.state;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Prints a {@link RandomHistory} of a ranked room for each seed from the first argument to below the second, one JSON line
 * each, for a comparison with the checker. An event names other events by their positions in {@code events}.
 * With a third argument such as {@code WEFT_3}, it prints a {@link RegisterHistory} of that version instead.
 */
public final class RandomGraphExport {
    private RandomGraphExport() {}

    public static void main(String[] arguments) {
        for (int seed = Integer.parseInt(arguments[0]); seed < Integer.parseInt(arguments[1]); seed++) {
            System.out.println(
                    arguments.length > 2
                            ? exportRegisterHistory(RoomVersion.valueOf(arguments[2]), seed)
                            : exportGraph(seed));
        }
    }

    static ObjectNode exportGraph(int seed) {
        RandomHistory generator = new RandomHistory(RoomVersion.WEFT_1, seed);
        List<ReferenceEvent> history = generator.history;
        ObjectNode graph = Json.MAPPER.createObjectNode().put("seed", seed);
        ArrayNode events = graph.putArray("events");
        for (ReferenceEvent event : history) {
            ObjectNode line = events.addObject()
                    .put("id", event.event.id().toString())
                    .put("format", event.event.format())
                    .put("timestamp", event.event.timestamp())
                    .put("sender", event.sender)
                    .put("type", event.type)
                    .put("state_key", event.stateKey)
                    .put("accepted", event.isAuthorized)
                    .set("content", event.content);
            event.parents.stream().mapToInt(history::indexOf).forEach(line.putArray("cited")::add);
            event.stateBefore.values().stream()
                    .mapToInt(history::indexOf)
                    .sorted()
                    .forEach(line.putArray("state_before")::add);
            generator.streamCanceledPositions(event).forEach(line.putArray("canceled_before")::add);
        }
        return graph;
    }

    /** Exports a {@link ModerationHistory} with forks after its heal, in which lost power levels have witnesses. */
    static ObjectNode exportModeratedGraph(int seed) {
        ModerationHistory history = new ModerationHistory(RoomVersion.WEFT_1, seed, 3, seed % 2 == 0);
        history.setLevel(ModerationHistory.USERS.getLast(), 25L * (seed % 5));
        ModerationHistory.USERS.stream().skip(1).forEach(userId -> history.appendForks(userId, 6));
        history.setLevel(ModerationHistory.USERS.getLast(), 0);
        return exportStateGraph(seed, history.graph, history.bodies);
    }

    static ObjectNode exportWitnessedSplit(int seed) {
        TestRoom room = WitnessedSplit.createRoom(seed);
        return exportStateGraph(seed, room.graph, room.bodies);
    }

    static ObjectNode exportDeputySplit(int seed) {
        TestRoom room = DeputySplit.createRoom(seed);
        return exportStateGraph(seed, room.graph, room.bodies);
    }

    /** The last event follows all others, so that the whole history is resolved. */
    static ObjectNode exportRegisterHistory(RoomVersion version, int seed) {
        RegisterHistory history = RegisterHistory.createMixedHistory(version, seed, 120);
        history.appendAfterAll(RegisterChange.setTopic(RegisterChange.CREATOR));
        return exportStateGraph(
                seed,
                history.graph,
                history.nodes.stream().map(node -> node.event().body()).toList());
    }

    private static ObjectNode exportStateGraph(int seed, StateGraph stateGraph, List<EventBody> bodies) {
        ObjectNode graph = Json.MAPPER.createObjectNode().put("seed", seed);
        ArrayNode events = graph.putArray("events");
        for (int index = 0; index < bodies.size(); index++) {
            StateEvent event = stateGraph.getEvent(index);
            RoomState before = stateGraph.getState(event.getFrontierBefore());
            ObjectNode line = events.addObject()
                    .put("id", event.getId().toString())
                    .put("format", Event.CURRENT_FORMAT)
                    .put("timestamp", event.getTimestamp())
                    .put("sender", event.getSender())
                    .put("type", event.getType())
                    .put("state_key", event.getStateKey())
                    .put("accepted", true)
                    .set("content", Json.MAPPER.readTree(bodies.get(index).content()));
            IntStream.range(0, index)
                    .filter(other -> stateGraph.includesEvent(event.getFrontierBefore(), stateGraph.getEvent(other)))
                    .forEach(line.putArray("cited")::add);
            before.eventIndexes.toList().intStream().forEach(line.putArray("state_before")::add);
            if (stateGraph.getRoomVersion().hasRegisters()) {
                line.set("levels_before", RegisterHistory.createLevelsDocument(before));
            } else {
                before.marks.canceled().toList().intStream().forEach(line.putArray("canceled_before")::add);
            }
        }
        return graph;
    }
}
