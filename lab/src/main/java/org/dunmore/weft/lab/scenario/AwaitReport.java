package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.RunContext.convertToSeconds;

import java.util.List;
import org.dunmore.weft.lab.load.Gap;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.node.ObjectNode;

/** The figures of one {@code await_convergence} step. Times are on the run clock. */
record AwaitReport(
        HealReport heal,
        long clockStartMicros,
        ConvergenceWaiter.Result servers,
        long clientsEndMicros,
        List<HostFigures> hosts) {

    record HostFigures(UsageMeter.Usage usage, Gap gap, CrossingBytes.Counts bytes) {}

    double getSeconds() {
        return convertToSeconds(servers.endMicros() - clockStartMicros);
    }

    ObjectNode formatJson() {
        Gap gap = heal.gap();
        long missingEventCount = gap.missingEventCount();
        long contactBytes =
                hosts.stream().mapToLong(host -> host.bytes.contactBytes()).sum();
        ObjectNode json = MatrixClient.createObject()
                .put("step", heal.stepIndex())
                .put("seconds", getSeconds())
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
        servers.serverEndMicros()
                .forEach((server, micros) ->
                        serverSeconds.put(server.toString(), convertToSeconds(micros - clockStartMicros)));
        return json;
    }
}
