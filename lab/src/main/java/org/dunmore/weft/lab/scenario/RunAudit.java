package org.dunmore.weft.lab.scenario;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.lab.load.Accounts;
import org.dunmore.weft.lab.load.EventTable;
import org.dunmore.weft.lab.load.RecordFile;
import org.dunmore.weft.lab.load.ResponseBody;
import org.dunmore.weft.lab.load.Tasks;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/**
 * Reads summaries, histories, states and exports back into this host's run record. The record is complete for the rooms
 * of this host's honest servers, so that all hosts can run the checker at once.
 */
final class RunAudit {
    private static final int SECOND_EXPORT_ROOM_INTERVAL = 10;
    private static final int PAGE_EVENT_COUNT = 1000;
    private static final int MAX_CONCURRENT_READS = 16;

    record Replica(int room, int server) {}

    private enum Resource {
        EXPORT,
        HISTORY,
        SUMMARY
    }

    /** The first of {@code servers} that holds the room is read. */
    private record Read(Resource resource, int room, List<Integer> servers) {}

    private final RunContext context;
    private final EventTable table;
    private final Path directory;
    private final Set<Replica> absentReplicas = ConcurrentHashMap.newKeySet();
    private final Set<Replica> exportedReplicas = ConcurrentHashMap.newKeySet();

    RunAudit(RunContext context, EventTable table, Path directory) {
        this.context = context;
        this.table = table;
        this.directory = directory;
    }

    /** Returns a message for each read that a server failed. */
    List<String> recordRooms(List<List<List<Integer>>> roomGroups) throws IOException {
        Collection<String> problems = new ConcurrentLinkedQueue<>();
        try (RecordFile summaries = new RecordFile(directory, "summaries");
                RecordFile histories = new RecordFile(directory, "histories");
                RecordFile states = new RecordFile(directory, "states")) {
            Tasks.processItems(listReads(roomGroups), MAX_CONCURRENT_READS, read -> {
                try {
                    readFirstReplica(read, summaries, histories, states);
                } catch (IOException | CompletionException exception) {
                    problems.add(read + " failed: " + exception);
                }
            });
        }
        return List.copyOf(problems);
    }

    /** Returns {@code roomGroups} without the groups whose servers all lost the room with their disks. Every host must call it. */
    List<List<List<Integer>>> removeLostGroups(List<List<List<Integer>>> roomGroups, Set<Integer> replacedDisks)
            throws IOException {
        Set<Replica> absent = Set.copyOf(context.hosts().gatherElements(absentReplicas, Replica[].class));
        return IntStream.range(0, roomGroups.size())
                .mapToObj(room -> roomGroups.get(room).stream()
                        .filter(group -> !group.stream()
                                .allMatch(server ->
                                        replacedDisks.contains(server) && absent.contains(new Replica(room, server))))
                        .toList())
                .toList();
    }

    private List<Read> listReads(List<List<List<Integer>>> roomGroups) {
        Accounts accounts = context.accounts();
        Set<Integer> localServers = Set.copyOf(accounts.listHonestLocalServers());
        List<Read> reads = new ArrayList<>();
        for (DigestComparison.Group group : DigestComparison.listGroups(roomGroups)) {
            if (!Collections.disjoint(
                    localServers, context.getRooms().get(group.room()).servers())) {
                reads.addAll(listGroupReads(group.room(), group.servers(), accounts::isLocal));
            }
        }
        reads.sort(Comparator.comparing(Read::resource));
        return reads;
    }

    /** Histories come from a group's first, last and middle server, which are usually on different sides of a cut. */
    private static List<Read> listGroupReads(int room, List<Integer> servers, IntPredicate isLocal) {
        List<Integer> localFirst = servers.stream()
                .sorted(Comparator.comparing(server -> !isLocal.test(server)))
                .toList();
        List<Read> reads = new ArrayList<>(List.of(new Read(Resource.EXPORT, room, localFirst)));
        int lastServer = servers.getLast();
        if (room % SECOND_EXPORT_ROOM_INTERVAL == 0
                && isLocal.test(lastServer)
                && localFirst.getFirst() != lastServer) {
            reads.add(new Read(Resource.EXPORT, room, List.of(lastServer)));
        }
        Stream.of(servers.getFirst(), servers.get((servers.size() - 1) / 2), lastServer)
                .distinct()
                .filter(isLocal::test)
                .forEach(server -> reads.add(new Read(Resource.HISTORY, room, List.of(server))));
        servers.stream()
                .filter(server -> isLocal.test(server) || server.equals(servers.getFirst()))
                .forEach(server -> reads.add(new Read(Resource.SUMMARY, room, List.of(server))));
        return reads;
    }

    private void readFirstReplica(Read read, RecordFile summaries, RecordFile histories, RecordFile states)
            throws IOException, InterruptedException {
        String roomId = context.accounts().getRoomId(read.room);
        for (int server : read.servers) {
            Replica replica = new Replica(read.room, server);
            Optional<JsonNode> summary =
                    context.admin().findSummary(context.accounts().getServer(server), roomId);
            if (summary.isEmpty()) {
                absentReplicas.add(replica);
                continue;
            }
            switch (read.resource) {
                case EXPORT -> copyExport(replica, roomId);
                case HISTORY -> {
                    MatrixClient reader = context.accounts().getReader(server);
                    writeEvents(histories, replica, readHistory(reader, roomId));
                    writeEvents(states, replica, readState(reader, roomId));
                }
                case SUMMARY ->
                    summaries.writeRecord(Map.of("server", server, "room", read.room, "summary", summary.get()));
            }
            return;
        }
    }

    private void copyExport(Replica replica, String roomId) throws IOException, InterruptedException {
        if (exportedReplicas.add(replica)) {
            try (InputStream lines =
                            context.admin().openExport(context.accounts().getServer(replica.server), roomId);
                    RecordFile file =
                            new RecordFile(directory.resolve("exports"), replica.room + "-" + replica.server)) {
                file.copyLines(lines);
            }
        }
    }

    private static void writeEvents(RecordFile file, Replica replica, List<EventTable.Entry> events) {
        IntList indexes = IntArrayList.toList(events.stream().mapToInt(EventTable.Entry::index));
        file.writeRecord(Map.of(
                "server",
                replica.server,
                "room",
                replica.room,
                "event_index_deltas",
                RecordFile.encodeDeltas(indexes)));
    }

    private List<EventTable.Entry> readHistory(MatrixClient reader, String roomId) throws IOException {
        List<EventTable.Entry> events = new ArrayList<>();
        Set<String> tokens = new HashSet<>();
        String from = null;
        do {
            byte[] json =
                    reader.getEarlierMessages(roomId, from, PAGE_EVENT_COUNT).join();
            from = null;
            ResponseBody body = new ResponseBody(json);
            try (JsonParser parser = body.createParser()) {
                parser.nextToken();
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    parser.nextToken();
                    switch (name) {
                        case "chunk" -> events.addAll(table.readEvents(parser, body));
                        case "end" -> from = parser.getValueAsString();
                        default -> parser.skipChildren();
                    }
                }
            }
            if (from != null && !tokens.add(from)) {
                throw new IOException("/messages returned the token " + from + " twice");
            }
        } while (from != null);
        return events.reversed();
    }

    private List<EventTable.Entry> readState(MatrixClient reader, String roomId) {
        ResponseBody body = new ResponseBody(reader.getRoomState(roomId).join());
        try (JsonParser parser = body.createParser()) {
            parser.nextToken();
            return table.readEvents(parser, body);
        }
    }
}
