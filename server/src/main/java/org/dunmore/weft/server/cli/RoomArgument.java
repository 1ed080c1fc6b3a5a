package org.dunmore.weft.server.cli;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.config.ConfigException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The room and the server that a subcommand of {@code weft room} concerns. */
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class RoomArgument {
    @Mixin
    ConfigOption configOption;

    @Parameters(paramLabel = "ROOM_ID", index = "0")
    String roomId;

    /** Returns a client whose paths follow the room's path in Weft's own admin API. */
    JsonClient createAdminClient() {
        return appendRoomPath(JsonClient.forAdminApi(configOption.loadConfig()), "/rooms/");
    }

    JsonClient createSynapseClient() {
        return appendRoomPath(JsonClient.forSynapseApi(configOption.loadConfig()), "/v1/rooms/");
    }

    private JsonClient appendRoomPath(JsonClient client, String prefix) {
        try {
            return new JsonClient(client.baseUrl() + prefix + RoomId.parse(roomId), client.token());
        } catch (MalformedDataException e) {
            throw new ConfigException(
                    "invalid ROOM_ID: " + e.getMessage() + "; put it in single quotes, because a shell expands !", e);
        }
    }
}
