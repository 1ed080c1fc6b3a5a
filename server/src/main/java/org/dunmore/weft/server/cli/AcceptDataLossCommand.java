package org.dunmore.weft.server.cli;

import java.util.Map;
import org.dunmore.weft.server.config.ServerConfig;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

@Command(
        name = "accept-data-loss",
        description = "Stops waiting for the servers that may hold data which this one has lost.")
final class AcceptDataLossCommand extends DataCommand {
    @Override
    String executeCommand(ServerConfig config) {
        JsonNode serverNames = JsonClient.forAdminApi(config)
                .post("/data_loss/accept", Map.of())
                .path("servers");
        return "The server no longer waits for " + (serverNames.isEmpty() ? "other servers" : serverNames)
                + ". Logins that have not returned now end, and their user IDs can be registered."
                + " What a server returns later is still merged";
    }
}
