package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.RunContext.convertToSeconds;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.dunmore.weft.lab.cluster.IndexRanges;
import org.dunmore.weft.lab.load.Accounts;
import org.dunmore.weft.lab.load.Gap;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.dunmore.weft.lab.scenario.ConvergenceWaiter.ServerResult;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The figures of one {@code await_convergence} step. Times are on the run clock. */
record AwaitReport(
        HealReport heal,
        long clockStartMicros,
        ConvergenceWaiter.Result servers,
        long clientsEndMicros,
        List<HostFigures> hosts) {

    private static final int MAX_SLOWEST_ROOM_COUNT = 40;

    record HostFigures(UsageMeter.Usage usage, Gap gap, CrossingBytes.Counts bytes) {}

    double getSeconds() {
        return convertToSeconds(servers.endMicros() - clockStartMicros);
    }

    ObjectNode formatJson(Accounts accounts) {
        Gap gap = heal.gap();
        long missingEventCount = gap.missingEventCount();
        long contactBytes =
                hosts.stream().mapToLong(host -> host.bytes.contactBytes()).sum();
        long auditEndMicros = servers.serverResults().stream()
                .mapToLong(ServerResult::auditEndMicros)
                .reduce(servers.endMicros(), Math::max);
        ObjectNode json = MatrixClient.createObject()
                .put("step", heal.stepIndex())
                .put("seconds", getSeconds())
                .put("audit_seconds", convertToSeconds(auditEndMicros - clockStartMicros))
                .put("small_rooms_seconds", convertToSeconds(servers.smallRoomsEndMicros() - clockStartMicros))
                .put("client_catch_up_seconds", convertToSeconds(clientsEndMicros - clockStartMicros))
                .put("missing_events", missingEventCount)
                .put("body_bytes", gap.bodyBytes())
                .put("body_bytes_compressed", gap.compressedBodyBytes());
        heal.putFigures(json);
        if (contactBytes > 0) {
            double permittedBytes = gap.getPermittedBytes();
            json.put(
                            "cut_bytes",
                            hosts.stream()
                                    .mapToLong(host -> host.bytes.cutBytes())
                                    .sum())
                    .put("cut_bytes_all_contacts", contactBytes)
                    .put("cut_bytes_permitted", Math.round(permittedBytes));
            if (missingEventCount > 0) {
                json.put("cut_bytes_over_permitted", RunReport.roundValue(contactBytes / permittedBytes))
                        .put(
                                "bytes_per_missing_event",
                                RunReport.roundValue((double) contactBytes / missingEventCount));
            }
        }
        RunReport.putUsage(json, hosts.stream().map(HostFigures::usage).toList());
        ObjectNode serverSeconds = json.putObject("server_seconds");
        servers.serverResults()
                .forEach(result -> serverSeconds.put(Integer.toString(result.server()), getSeconds(result)));
        addSlowestRooms(json.putArray("slowest_rooms"), accounts);
        return json;
    }

    private double getSeconds(ServerResult result) {
        return convertToSeconds(result.endMicros() - clockStartMicros);
    }

    private void addSlowestRooms(ArrayNode array, Accounts accounts) {
        Map<Integer, List<ServerResult>> resultsByRoom = servers.serverResults().stream()
                .filter(result -> result.lastMissingRoom() != EventProbe.NO_ROOM)
                .sorted(Comparator.comparingLong(ServerResult::endMicros).reversed())
                .collect(Collectors.groupingBy(ServerResult::lastMissingRoom, LinkedHashMap::new, Collectors.toList()));
        resultsByRoom.values().stream().limit(MAX_SLOWEST_ROOM_COUNT).forEach(results -> {
            ServerResult slowest = results.getFirst();
            Population.Room room = accounts.getPopulation().rooms().get(slowest.lastMissingRoom());
            array.addObject()
                    .put("room", room.index())
                    .put("room_id", accounts.getRoomId(room.index()))
                    .put("members", IndexRanges.formatIndexes(new TreeSet<>(room.servers())))
                    .put("slowest_server", slowest.server())
                    .put("seconds", getSeconds(slowest))
                    .put("server_count", results.size());
        });
    }
}
