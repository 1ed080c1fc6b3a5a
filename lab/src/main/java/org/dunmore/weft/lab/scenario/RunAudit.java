package org.dunmore.weft.lab.scenario;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.cluster.ServerEndpoint;
import org.dunmore.weft.lab.load.EventTable;
import org.dunmore.weft.lab.load.RecordFile;
import org.dunmore.weft.lab.load.ResponseBody;
import org.dunmore.weft.lab.load.Tasks;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/** Reads summaries, histories, states and exports back from this host's servers into the run record. */
final class RunAudit {
    private static final int HISTORY_SERVER_COUNT = 3;
    private static final int SECOND_EXPORT_ROOM_INTERVAL = 10;
    private static final int PAGE_EVENT_COUNT = 1000;
    private static final int MAX_CONCURRENT_READS = 16;

    record Replica(int room, int server) {}

    private record Read(int room, int server, boolean includesHistory, boolean includesExport) {}

    private final RunContext context;
    private final EventTable table;
    private final Path directory;
    private final Collection<Replica> absentReplicas = new ConcurrentLinkedQueue<>();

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
                ServerEndpoint server = context.accounts().getServer(read.server);
                String roomId = context.accounts().getRoomId(read.room);
                try {
                    Optional<JsonNode> summary = context.admin().findSummary(server, roomId);
                    if (summary.isEmpty()) {
                        absentReplicas.add(new Replica(read.room, read.server));
                        return;
                    }
                    summaries.writeRecord(Map.of("server", read.server, "room", read.room, "summary", summary.get()));
                    if (read.includesHistory) {
                        MatrixClient reader = context.accounts().getReader(read.server);
                        writeEvents(histories, read, readHistory(reader, roomId));
                        writeEvents(states, read, readState(reader, roomId));
                    }
                    if (read.includesExport) {
                        try (InputStream lines = context.admin().openExport(server, roomId);
                                RecordFile file =
                                        new RecordFile(directory.resolve("exports"), read.room + "-" + read.server)) {
                            file.copyLines(lines);
                        }
                    }
                } catch (IOException | CompletionException exception) {
                    problems.add("reading room " + read.room + " from server " + read.server + " failed: " + exception);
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

    /** Histories come from a group's first, last and middle server, which are usually on different sides of a cut. */
    private List<Read> listReads(List<List<List<Integer>>> roomGroups) {
        List<Read> reads = new ArrayList<>();
        for (DigestComparison.Group group : DigestComparison.listGroups(roomGroups)) {
            int lastIndex = group.servers().size() - 1;
            for (int index = 0; index <= lastIndex; index++) {
                boolean includesHistory =
                        index == 0 || index == lastIndex || index == lastIndex / (HISTORY_SERVER_COUNT - 1);
                boolean includesExport =
                        index == 0 || (index == lastIndex && group.room() % SECOND_EXPORT_ROOM_INTERVAL == 0);
                reads.add(new Read(group.room(), group.servers().get(index), includesHistory, includesExport));
            }
        }
        reads.removeIf(read -> !context.accounts().isLocal(read.server));
        return reads;
    }

    private static void writeEvents(RecordFile file, Read read, List<EventTable.Entry> events) {
        IntList indexes = IntArrayList.toList(events.stream().mapToInt(EventTable.Entry::index));
        file.writeRecord(Map.of(
                "server", read.server, "room", read.room, "event_index_deltas", RecordFile.encodeDeltas(indexes)));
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
