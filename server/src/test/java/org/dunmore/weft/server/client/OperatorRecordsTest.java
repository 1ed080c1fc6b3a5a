package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.account.AuditLog;
import org.dunmore.weft.server.moderation.StolenEvents;
import org.junit.jupiter.api.Test;

/** What depends on the clock in the audit log, and in the selection of a thief's events. */
class OperatorRecordsTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture stolenServer = new ApiFixture("b.test");

    @Test
    void sweepKeepsTheNewestEntries() {
        for (String name : List.of("first", "second", "third")) {
            server.nowMillis++;
            server.registerUser(name);
        }
        List<String> userIds = new ArrayList<>();

        ApiFixture.submitToLoop(() -> new AuditLog(server.context).deleteOldEntries(2))
                .join();

        ApiFixture.runOnLoop(() -> new AuditLog(server.context)
                .listEntries(0)
                .forEach(entry -> userIds.add(entry.get("user_id").stringValue())));
        assertThat(userIds).containsExactly("@second:a.test", "@third:a.test");
    }

    @Test
    void backdatedMessageIsStolenAndAWrongClockBeforeTheTheftTaintsNothing() {
        User owner = server.registerUser("owner");
        User chief = stolenServer.registerUser("chief");
        String roomId = owner.post("/createRoom", "{'preset':'public_chat'}").getString("room_id");
        stolenServer.pullFrom(server, roomId);
        chief.post("/rooms/" + roomId + "/join", "{}");
        long theftMillis = server.nowMillis + DAY_MILLIS;
        server.eventClockOffsetMillis = 400 * DAY_MILLIS;
        owner.sendText(roomId, "dated in the future");
        stolenServer.pullFrom(server, roomId);
        chief.sendText(roomId, "honest");
        server.eventClockOffsetMillis = 2 * DAY_MILLIS;
        owner.sendText(roomId, "after the theft");
        stolenServer.pullFrom(server, roomId);
        chief.sendText(roomId, "backdated");
        server.pullFrom(stolenServer, roomId);
        List<String> texts = new ArrayList<>();
        Room room = server.getRoom(roomId);

        ApiFixture.runOnLoop(() -> {
            StolenEvents events = new StolenEvents(
                    room,
                    certificate -> certificate.name().equals("b.test"),
                    theftMillis,
                    theftMillis + 2 * DAY_MILLIS);
            for (int position = 0; position < room.getLength(); position++) {
                if (events.scanEvent(position)) {
                    texts.add(Contents.parseContent(room.getEvent(position).getBody())
                            .path("body")
                            .asString());
                }
            }
        });

        assertThat(texts).containsExactly("backdated");
    }
}
