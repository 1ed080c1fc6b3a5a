package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.lab.load.Observer;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.SendLedger;
import org.dunmore.weft.lab.load.SyncClients;
import org.dunmore.weft.lab.load.Tasks;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.json.JsonMapper;

/** Runs one {@code await_convergence} step. Every host must make the same calls. */
final class ConvergenceWaiter {
    /** An event that all servers of a room's group must serve. A group is named by its first server. */
    record Target(int room, int group, String eventId, long confirmedMicros) {}

    /** An event on which another target of the same room and group depends. */
    record Ancestor(int group, String eventId) {}

    /**
     * When one server served its targets.
     *
     * @param auditEndMicros when it had also answered for the targets that others imply
     * @param smallRoomsEndMicros the same for the rooms of classes that no step fills
     * @param lastMissingRoom the room that was incomplete for longest, or {@link EventProbe#NO_ROOM}
     * @param problem empty unless the deadline passed
     */
    record ServerResult(
            int server,
            long endMicros,
            long auditEndMicros,
            long smallRoomsEndMicros,
            int lastMissingRoom,
            String problem) {}

    /** @param problems empty unless the deadline passed */
    record Result(long endMicros, long smallRoomsEndMicros, List<ServerResult> serverResults, List<String> problems) {}

    /**
     * @param boundaryMicros events confirmed before this time are awaited
     * @param replacedDisks the servers that may have lost events that they confirmed
     */
    record Goal(Topology topology, long boundaryMicros, Set<Integer> replacedDisks, long deadlineMicros) {}

    private final RunContext context;
    private final SendLedger ledger;
    private final SyncClients syncClients;
    private final Goal goal;
    private final List<List<List<Integer>>> roomGroups;
    private final Set<String> filledClasses;
    private final List<Integer> localServers;

    /** The first server of a server's group, by room and server. */
    private final List<Map<Integer, Integer>> groupOfServer = new ArrayList<>();

    private Map<Integer, List<EventProbe.ExpectedEvent>> expectedEvents = Map.of();

    ConvergenceWaiter(RunContext context, SendLedger ledger, SyncClients syncClients, Goal goal) {
        this.context = context;
        this.ledger = ledger;
        this.syncClients = syncClients;
        this.goal = goal;
        roomGroups = context.findRoomGroups(goal.topology);
        for (List<List<Integer>> groups : roomGroups) {
            Map<Integer, Integer> groupOf = new HashMap<>();
            groups.forEach(group -> group.forEach(server -> groupOf.put(server, group.getFirst())));
            groupOfServer.add(groupOf);
        }
        filledClasses = context.scenario().findFilledClasses();
        localServers = context.accounts().listHonestLocalServers().stream()
                .filter(goal.topology::isRunning)
                .toList();
    }

    /** Waits until the servers serve each origin's last events, and with {@code compareDigests} are also equal. */
    Result awaitServers(boolean compareDigests) throws IOException {
        Result result = summarizeResults(probeServers(!compareDigests));
        if (!result.problems.isEmpty()) {
            return result;
        }
        if (compareDigests) {
            DigestComparison.Result comparison = DigestComparison.awaitEqualDigests(
                    context, DigestComparison.listGroups(roomGroups), goal.deadlineMicros);
            long endMicros = comparison.roundCount() == 1
                    ? result.endMicros
                    : context.hosts().awaitBarrier();
            return new Result(endMicros, result.smallRoomsEndMicros, result.serverResults, comparison.differences());
        }
        if (context.getRooms().stream().noneMatch(this::hasUnreachableOrigins)) {
            return result;
        }
        // Observers tell what a group holds of an unreachable origin, and they may have lagged behind their servers.
        List<String> problems = awaitClients();
        List<ServerResult> secondResults = probeServers(true);
        if (!problems.isEmpty()) {
            return new Result(
                    context.hosts().awaitBarrier(), result.smallRoomsEndMicros, result.serverResults, problems);
        }
        return secondResults.stream().anyMatch(second -> second.lastMissingRoom != EventProbe.NO_ROOM)
                ? summarizeResults(secondResults)
                : result;
    }

    /** Waits until the observers have received the awaited events through {@code /sync}, and describes those who have not. */
    List<String> awaitClients() throws IOException {
        List<String> problems = new ArrayList<>();
        expectedEvents.forEach((server, events) -> {
            Observer observer = syncClients.getObserver(server);
            for (EventProbe.ExpectedEvent event : events) {
                while (observer.isContinuous(event.room())
                        && !observer.hasReceived(event.id())
                        && !mayBeSetupEvent(server, event)) {
                    if (context.clock().getMicros() > goal.deadlineMicros) {
                        problems.add("server %d has not delivered %s in room %d through /sync"
                                .formatted(server, event.id(), event.room()));
                        return;
                    }
                    context.clock().sleepMillis(EventProbe.POLL_INTERVAL_MILLIS);
                }
            }
        });
        return context.hosts().gatherElements(problems, String[].class);
    }

    /** The last event of an unreachable origin can be a state event from before the observer's first window. */
    private boolean mayBeSetupEvent(int server, EventProbe.ExpectedEvent event) {
        return event.confirmedMicros() == 0
                && context.accounts()
                        .getReader(server)
                        .getEvent(event.roomId(), event.id().toString())
                        .thenApply(json -> JsonMapper.shared().readTree(json).has("state_key"))
                        .exceptionally(_ -> false)
                        .join();
    }

    /** Digests must be read right after the end of the probes, so they need {@code usesAncestry} to be false. */
    private List<ServerResult> probeServers(boolean usesAncestry) throws IOException {
        List<SendLedger.Confirmation> lastEvents = ledger.findLastEvents(goal.boundaryMicros);
        Set<Target> targets =
                new LinkedHashSet<>(context.hosts().gatherElements(collectTargets(lastEvents), Target[].class));
        Set<Ancestor> ancestors = usesAncestry
                ? Set.copyOf(context.hosts().gatherElements(findAncestors(targets, lastEvents), Ancestor[].class))
                : Set.of();
        Map<Integer, List<EventProbe.ExpectedEvent>> eventsByServer = new TreeMap<>();
        localServers.forEach(server -> eventsByServer.put(server, new ArrayList<>()));
        for (Target target : targets) {
            EventProbe.ExpectedEvent event = new EventProbe.ExpectedEvent(
                    target.room,
                    context.accounts().getRoomId(target.room),
                    EventId.parse(target.eventId),
                    target.confirmedMicros);
            Map<Integer, Integer> groupOf = groupOfServer.get(target.room);
            eventsByServer.forEach((server, events) -> {
                if (groupOf.getOrDefault(server, -1) == target.group) {
                    events.add(event);
                }
            });
        }
        expectedEvents = eventsByServer;
        List<ServerResult> results = Tasks.mapItems(
                eventsByServer.entrySet(),
                Integer.MAX_VALUE,
                entry -> probeServer(entry.getKey(), entry.getValue(), ancestors));
        return context.hosts().gatherElements(results, ServerResult[].class);
    }

    /** By P2, a message depends on all that the observer of its origin had received before its first request. */
    private List<Ancestor> findAncestors(Set<Target> targets, List<SendLedger.Confirmation> lastEvents) {
        Map<List<Integer>, Set<EventId>> candidatesByRoomAndGroup = new HashMap<>();
        for (Target target : targets) {
            candidatesByRoomAndGroup
                    .computeIfAbsent(List.of(target.room, target.group), _ -> new HashSet<>())
                    .add(EventId.parse(target.eventId));
        }
        List<Ancestor> ancestors = new ArrayList<>();
        for (SendLedger.Confirmation event : lastEvents.stream()
                .sorted(Comparator.comparingLong(SendLedger.Confirmation::sentMicros)
                        .reversed())
                .toList()) {
            int group = groupOfServer.get(event.room()).getOrDefault(event.origin(), -1);
            Set<EventId> candidates = candidatesByRoomAndGroup.getOrDefault(List.of(event.room(), group), Set.of());
            if (candidates.contains(event.id())) {
                for (EventId id : syncClients
                        .getObserver(event.origin())
                        .findEarlierEvents(event.room(), event.shownCount(), candidates)) {
                    candidates.remove(id);
                    ancestors.add(new Ancestor(group, id.toString()));
                }
            }
        }
        return ancestors;
    }

    /** A group holds the last events of its own servers. Of any other origin it holds what its observers received. */
    private Set<Target> collectTargets(List<SendLedger.Confirmation> lastEvents) {
        Set<Target> targets = new LinkedHashSet<>();
        for (SendLedger.Confirmation event : lastEvents) {
            Integer group = groupOfServer.get(event.room()).get(event.origin());
            if (group != null) {
                targets.add(new Target(event.room(), group, event.id().toString(), event.confirmedMicros()));
            }
        }
        for (Population.Room room :
                context.getRooms().stream().filter(this::hasUnreachableOrigins).toList()) {
            for (List<Integer> group : roomGroups.get(room.index())) {
                Set<Integer> origins = findUnreachableOrigins(room, group);
                for (int server :
                        group.stream().filter(context.accounts()::isLocal).toList()) {
                    for (EventId id : syncClients
                            .getObserver(server)
                            .findLastEvents(room.index(), origins, goal.boundaryMicros)) {
                        targets.add(new Target(room.index(), group.getFirst(), id.toString(), 0));
                    }
                }
            }
        }
        return targets;
    }

    private boolean hasUnreachableOrigins(Population.Room room) {
        return roomGroups.get(room.index()).stream()
                .anyMatch(group -> !findUnreachableOrigins(room, group).isEmpty());
    }

    private Set<Integer> findUnreachableOrigins(Population.Room room, List<Integer> group) {
        Set<Integer> members = Set.copyOf(group);
        return room.servers().stream()
                .filter(context.scenario().population()::isHonest)
                .filter(server -> !members.contains(server) || goal.replacedDisks.contains(server))
                .collect(Collectors.toSet());
    }

    private ServerResult probeServer(int server, List<EventProbe.ExpectedEvent> events, Set<Ancestor> ancestors) {
        MatrixClient reader = context.accounts().getReader(server);
        Map<Boolean, List<EventProbe.ExpectedEvent>> eventsByIsLarge = events.stream()
                .collect(Collectors.partitioningBy(event -> filledClasses.contains(
                        context.getRooms().get(event.room()).className())));
        List<EventProbe.Result> results = Tasks.mapItems(
                List.of(false, true),
                2,
                isLarge -> EventProbe.awaitEvents(
                        requireNonNull(eventsByIsLarge.get(isLarge)),
                        event -> ancestors.contains(new Ancestor(
                                requireNonNull(groupOfServer.get(event.room()).get(server)),
                                event.id().toString())),
                        syncClients.getObserver(server)::hasReceived,
                        event -> reader.getEvent(event.roomId(), event.id().toString()),
                        context.clock(),
                        goal.deadlineMicros));
        EventProbe.Result small = results.getFirst();
        EventProbe.Result large = results.getLast();
        String problem = results.stream()
                .flatMap(result -> result.missingEvents().stream())
                .findFirst()
                .map(event -> "server %d does not serve %s in room %d".formatted(server, event.id(), event.room()))
                .orElse("");
        return new ServerResult(
                server,
                Math.max(small.endMicros(), large.endMicros()),
                Math.max(small.auditEndMicros(), large.auditEndMicros()),
                small.endMicros(),
                results.stream()
                        .filter(result -> result.lastMissingRoom() != EventProbe.NO_ROOM)
                        .max(Comparator.comparingLong(EventProbe.Result::endMicros))
                        .map(EventProbe.Result::lastMissingRoom)
                        .orElse(EventProbe.NO_ROOM),
                problem);
    }

    private Result summarizeResults(List<ServerResult> results) {
        long nowMicros = context.clock().getMicros();
        return new Result(
                results.stream().mapToLong(ServerResult::endMicros).max().orElse(nowMicros),
                results.stream()
                        .mapToLong(ServerResult::smallRoomsEndMicros)
                        .max()
                        .orElse(nowMicros),
                results,
                results.stream()
                        .map(ServerResult::problem)
                        .filter(problem -> !problem.isEmpty())
                        .toList());
    }
}
