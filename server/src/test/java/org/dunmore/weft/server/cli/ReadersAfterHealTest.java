package org.dunmore.weft.server.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The readers that north reports for the messages of a split. */
@Tag("slow")
class ReadersAfterHealTest extends FederationFixture {
    @Test
    void userWhoJoinsInASplitIsAReaderOfTheOtherSidesMessage() throws Exception {
        addSouth();
        JsonClient carol = federation.registerUser("south", "carol");
        federation.stopServer("north");
        TrainingRun.joinRoom(carol, roomId, "south");
        federation.stopServer("south");
        federation.startServer("north");
        String concurrentId = sendMessage(alice, "concurrent");
        federation.startServer("south");
        awaitEqualRooms();
        String laterId = sendMessage(alice, "later");
        awaitEqualRooms();

        sendReceipt(carol, "m.read", laterId);

        waitUntil(() -> countReaders(laterId) == 1);
        assertThat(countReaders(concurrentId)).isEqualTo(1);
    }

    @Test
    void dismissedMessagesOfFiveSidesHaveNoReader() throws Exception {
        JsonClient reader = federation.registerUser("north", "reader");
        TrainingRun.joinRoom(reader, roomId, "north");
        Map<String, JsonClient> writersByServer = new LinkedHashMap<>(Map.of("north", alice));
        for (String serverName : List.of("camp1", "camp2", "camp3", "camp4")) {
            federation.addServer(serverName);
            JsonClient writer = federation.registerUser(serverName, "writer");
            TrainingRun.joinRoom(writer, roomId, "north");
            writersByServer.put(serverName, writer);
        }
        awaitConvergence(writersByServer.keySet());
        writersByServer.keySet().forEach(federation::stopServer);
        List<String> dismissedIds = new ArrayList<>();
        writersByServer.forEach((serverName, writer) -> {
            federation.startServer(serverName);
            dismissedIds.add(sendMessage(writer, serverName));
            federation.stopServer(serverName);
        });
        writersByServer.keySet().forEach(federation::startServer);
        awaitConvergence(writersByServer.keySet());
        dismissedIds.forEach(eventId -> sendReceipt(reader, "m.read.private", eventId));
        String laterId = sendMessage(alice, "later");
        awaitConvergence(writersByServer.keySet());

        sendReceipt(reader, "m.read", laterId);

        waitUntil(() -> countReaders(laterId) == 1);
        assertThat(dismissedIds.stream().map(this::countReaders)).containsOnly(0);
        JsonClient remoteWriter = requireNonNull(writersByServer.get("camp1"));
        waitUntil(() -> countReaders("camp1", remoteWriter, laterId) == 1);
        assertThat(dismissedIds.stream().map(eventId -> countReaders("camp1", remoteWriter, eventId)))
                .containsOnly(0);
    }

    private void awaitConvergence(Iterable<String> serverNames) throws InterruptedException {
        for (int round = 0; round < 2; round++) {
            for (String serverName : serverNames) {
                waitUntil(() -> getSummary(serverName).equals(getSummary("north")));
            }
        }
    }

    private String sendMessage(JsonClient sender, String body) {
        return sender.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/" + body,
                        Map.of("msgtype", "m.text", "body", body))
                .path("event_id")
                .asString();
    }

    private void sendReceipt(JsonClient reader, String type, String eventId) {
        reader.post(
                "/rooms/" + roomId + "/receipt/" + type + "/" + eventId,
                Map.of("org.dunmore.weft.arrival_order", true));
    }

    private int countReaders(String eventId) {
        return countReaders("north", alice, eventId);
    }

    private int countReaders(String serverName, JsonClient user, String eventId) {
        String index = user.get("/rooms/" + roomId + "/event/" + eventId)
                .at("/unsigned/org.dunmore.weft.arrival_index")
                .asString();
        return JsonClient.forAddress(
                        ServerConfig.load(federation.getConfigFile(serverName))
                                .client()
                                .listen(),
                        "/_weft/client/v1",
                        user.token())
                .get("/rooms/" + roomId + "/readers?indexes=" + index)
                .path(index)
                .path("count")
                .asInt(0);
    }
}
