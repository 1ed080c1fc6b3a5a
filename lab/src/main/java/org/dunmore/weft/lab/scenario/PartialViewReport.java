package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.RunContext.convertToSeconds;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.lab.load.PartialViewClients.Result;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** When each of the scenario's {@code clients} showed the newest messages after one await. */
record PartialViewReport(AwaitReport await, List<Result> results) {
    List<String> describeTimeouts() {
        List<Integer> users = results.stream()
                .filter(result -> result.shownMicros() == null)
                .map(Result::user)
                .toList();
        return users.isEmpty()
                ? List.of()
                : List.of("step %d timed out: %d clients do not show a room's newest message, such as that of user %d"
                        .formatted(await.heal().stepIndex(), users.size(), users.getFirst()));
    }

    ObjectNode formatJson() {
        Map<Integer, Long> endMicrosByServer = new HashMap<>();
        await.servers().serverResults().forEach(server -> endMicrosByServer.put(server.server(), server.endMicros()));
        ObjectNode json = MatrixClient.createObject().put("step", await.heal().stepIndex());
        ArrayNode clients = json.arrayNode();
        double maxSeconds = 0;
        double maxDelaySeconds = 0;
        for (Result result : results) {
            ObjectNode client =
                    clients.addObject().put("server", result.server()).put("user", result.user());
            Long shownMicros = result.shownMicros();
            if (shownMicros != null) {
                long endMicros = endMicrosByServer.getOrDefault(result.server(), await.clockStartMicros());
                double seconds = convertToSeconds(Math.max(0, shownMicros - await.clockStartMicros()));
                double delaySeconds = convertToSeconds(Math.max(0, shownMicros - endMicros));
                client.put("seconds", seconds).put("seconds_after_server", delaySeconds);
                maxSeconds = Math.max(maxSeconds, seconds);
                maxDelaySeconds = Math.max(maxDelaySeconds, delaySeconds);
            }
        }
        return json.put("max_seconds", maxSeconds)
                .put("max_seconds_after_server", maxDelaySeconds)
                .set("clients", clients);
    }
}
