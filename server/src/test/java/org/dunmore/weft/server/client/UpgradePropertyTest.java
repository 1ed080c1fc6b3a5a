package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The checker, which resolves both rooms by itself, judges random moderation on three sides of an upgrade, and afterwards in both rooms. */
@Tag("slow")
class UpgradePropertyTest extends UpgradeFixture {
    private static final List<String> VERSIONS =
            List.of(DEFAULT_VERSION, "12", "org.dunmore.weft.2", "org.dunmore.weft.1");

    private final List<User> moderators = List.of(creator, admin, moderator);
    private final List<User> users = List.of(creator, admin, moderator, member, guest);

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("weft.upgrade.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void concurrentRestrictionsAreRepeatedOnceOrReported(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        String oldId = createRoom(VERSIONS.get(seed % VERSIONS.size()), 150);
        federation.isolateServers();
        requestRandomChanges(random, oldId, 24);
        String newId = RoomUpgradeTest.upgradeRoom(creator, oldId);
        requestRandomChanges(random, newId, 4);
        federation.splitOff(random.nextBoolean() ? east : north);
        federation.runBackgroundWork();
        requestRandomChanges(random, oldId, 6);
        requestRandomChanges(random, newId, 4);
        ApiFixture.runOnLoop(List.of(west, east, north).get(random.nextInt(3))::restartServer);
        federation.healSplit();
        awaitRepetitionTimeout(newId);

        assertThat(runChecker(exportRecord(oldId, newId))).isEqualTo("0 violations\n");
    }

    @Test
    void checkerFindsALostBanAndARepetitionByAnotherUser() throws IOException {
        String oldId = createRoom(DEFAULT_VERSION, 150);
        federation.splitOff(east);
        moderator.changeMembership(oldId, "ban", member.id).assertOk();
        String newId = RoomUpgradeTest.upgradeRoom(creator, oldId);
        federation.healSplit();
        awaitMembership(newId, member, "ban");
        ObjectNode record = exportRecord(oldId, newId);
        ArrayNode events = record.withArrayProperty("new_room");
        ObjectNode ban = (ObjectNode) events.valueStream()
                .filter(event -> event.at("/content/membership").stringValue("").equals("ban"))
                .findFirst()
                .orElseThrow();

        ban.put("sender", creator.id);
        assertThat(runChecker(record)).contains("is forbidden or a duplicate");
        ban.put("state_key", guest.id);
        assertThat(runChecker(record)).contains("is neither repeated nor reported");
    }

    /** A server refuses a change for which its sender lacks the right. */
    private void requestRandomChanges(SplittableRandom random, String roomId, int count) {
        String statePath = "/rooms/" + roomId + "/state/";
        for (int step = 0; step < count; step++) {
            int senderIndex = random.nextInt(moderators.size());
            User sender = moderators.get(senderIndex);
            // Most changes spare the moderators, whose removal would cancel the rest of their side.
            String targetId = random.nextInt(4) == 0
                    ? users.get(random.nextInt(senderIndex + 1, users.size())).id
                    : List.of(member.id, guest.id, "@x:d.test", "@y:d.test").get(random.nextInt(4));
            ApiFixture.Reply reply = switch (random.nextInt(8)) {
                case 0, 1, 2, 3 ->
                    sender.changeMembership(
                            roomId, List.of("ban", "kick", "unban", "invite").get(random.nextInt(4)), targetId);
                case 4 ->
                    sender.put(
                            statePath + EventTypes.SEAL + "/user:" + targetId,
                            "{'sealed':%b}".formatted(random.nextInt(3) > 0));
                case 5 -> sender.put(statePath + TOPIC, "{'topic':'%d'}".formatted(step));
                default -> {
                    JsonNode levels =
                            sender.get(statePath + EventTypes.POWER_LEVELS).body();
                    levels.withObjectProperty("users").put(targetId, 25 * random.nextInt(-1, 3));
                    yield sender.put(statePath + EventTypes.POWER_LEVELS, levels.toString());
                }
            };
            assertThat(reply.status()).isLessThan(500);
        }
    }

    private ObjectNode exportRecord(String oldId, String newId) {
        ObjectNode record = Json.MAPPER.createObjectNode();
        ArrayNode reportedIds = record.putArray("reported_ids");
        listNotices(creator)
                .forEach(notice -> notice.at("/org.dunmore.weft.canceled_changes/event_ids")
                        .forEach(reportedIds::add));
        ApiFixture.runOnLoop(() -> {
            exportEvents(west.getRoom(oldId), record.putArray("old_room"));
            exportEvents(west.getRoom(newId), record.putArray("new_room"));
        });
        return record;
    }

    private static void exportEvents(Room room, ArrayNode events) {
        StateGraph graph = room.getStateGraph();
        for (int index = 0; index < graph.getCommittedEventCount(); index++) {
            StateEvent event = graph.getEvent(index);
            ObjectNode line = events.addObject()
                    .put("id", event.getId().toString())
                    .put("format", Event.CURRENT_FORMAT)
                    .put("timestamp", event.getTimestamp())
                    .put("sender", event.getSender())
                    .put("type", event.getType())
                    .put("state_key", event.getStateKey())
                    .set(
                            "content",
                            Contents.parseContent(
                                    room.getEvent(event.getPosition()).getBody()));
            IntStream.range(0, index)
                    .filter(other -> graph.includesEvent(event.getFrontierBefore(), graph.getEvent(other)))
                    .forEach(line.putArray("cited")::add);
        }
    }

    private static String runChecker(ObjectNode record) throws IOException {
        Process checker;
        try {
            checker = new ProcessBuilder("node", "../checker/test/compare-upgrade.js")
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException e) {
            return abort("skipped: needs Node.js: " + e.getMessage());
        }
        try (OutputStream input = checker.getOutputStream()) {
            input.write(record.toString().getBytes(UTF_8));
        }
        return new String(checker.getInputStream().readAllBytes(), UTF_8);
    }
}
