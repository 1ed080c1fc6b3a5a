package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * In random splits of three servers, /sync gives a lagging client no event that /event, /state and a client without lag all
 * lack. That client syncs after each event that its server stores.
 */
@Tag("slow")
class SyncLagPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("weft.lag.seeds", 150);
    private static final int STEP_COUNT = 80;

    private final List<TestServer> servers =
            Stream.of("a.test", "b.test", "c.test").map(TestServer::new).toList();
    private final TestServer home = servers.getFirst();
    private final TestUser reader = home.getUser("reader");
    private final TestUser creator = servers.getLast().getUser("creator");
    private final List<TestUser> moderators =
            servers.stream().map(server -> server.getUser("moderator")).toList();
    private final RoomId room = creator.createRoom(moderators.toArray(TestUser[]::new));
    private final Set<String> promptEventIds = new HashSet<>();
    private final List<String> tokens = new ArrayList<>();
    private SyncClient promptClient;

    static IntStream listSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void lagRevealsNothing(int seed) {
        Random random = new Random(seed);
        setLevels(random, 1);
        TestServer.healServers(room, servers.toArray(TestServer[]::new));
        reader.joinRoom(room);
        if (random.nextInt(4) > 0) {
            TestServer.healServers(room, servers.toArray(TestServer[]::new));
        }
        promptClient = new SyncClient(reader, room);
        promptEventIds.addAll(TestUser.listIds(reader.readHistory(room)));
        tokens.add(promptClient.token);
        for (int step = 0; step < STEP_COUNT; step++) {
            TestServer server = servers.get(random.nextInt(servers.size()));
            if (random.nextInt(6) == 0) {
                pullEventByEvent(server, servers.get(random.nextInt(servers.size())));
            } else {
                boolean wasJoined = isReaderJoined();
                sendRandomEvent(server.getUser("moderator"), random);
                syncPromptClient(wasJoined);
            }
            if (step % 4 == 0) {
                checkLaggingClient(tokens.get(random.nextInt(tokens.size())), random.nextBoolean());
                tokens.add(promptClient.token);
            }
        }
    }

    private void sendRandomEvent(TestUser moderator, Random random) {
        try {
            switch (random.nextInt(20)) {
                case 0 -> moderator.setMembership(room, reader, "ban");
                case 1, 2 -> moderator.setMembership(room, reader, "leave");
                case 3 -> reader.setMembership(room, reader, "leave");
                case 4 -> reader.joinRoom(room);
                case 5 -> moderator.setMembership(room, reader, "invite");
                case 6 -> setLevels(random, 0);
                case 7 ->
                    moderator.setState(
                            room,
                            EventTypes.JOIN_RULES,
                            "",
                            random.nextBoolean() ? "{'join_rule':'public'}" : "{'join_rule':'invite'}");
                case 8 -> moderator.setState(room, "org.example.note", "key" + random.nextInt(3), "{}");
                case 9 -> redactOwnMessage(moderator, random);
                default -> moderator.sendText(room, "text");
            }
        } catch (UnauthorizedException e) {
            assertThat(e).hasMessageNotContaining("create");
        }
    }

    private void redactOwnMessage(TestUser moderator, Random random) {
        List<JsonNode> messages = moderator.readHistory(room).stream()
                .filter(event -> event.get("sender").stringValue().equals(moderator.id())
                        && event.get("content").has("body"))
                .toList();
        if (!messages.isEmpty()) {
            moderator.redactEvent(room, EventId.parse(TestUser.listIds(messages).get(random.nextInt(messages.size()))));
        }
    }

    /** Each moderator gets the level 50 times a random number from {@code minFactor} to 2. */
    private void setLevels(Random random, int minFactor) {
        List<String> entries = moderators.stream()
                .map(moderator -> "'" + moderator.id() + "':" + 50 * random.nextInt(minFactor, 3))
                .toList();
        creator.setState(room, EventTypes.POWER_LEVELS, "", "{'users':{" + String.join(",", entries) + "}}");
    }

    private void pullEventByEvent(TestServer target, TestServer source) {
        for (int position = 0; position < source.getRoom(room).getLength(); position++) {
            EventId eventId = source.getRoom(room).getEvent(position).getId();
            if (target.getRoom(room).findPosition(eventId) < 0) {
                boolean wasJoined = isReaderJoined();
                target.pullPrefix(source, room, position + 1);
                syncPromptClient(wasJoined);
            }
        }
    }

    private void syncPromptClient(boolean wasJoined) {
        while (promptClient.syncOnce()) {
            if (!wasJoined) {
                checkResponse(promptClient.lastRoom);
            }
            promptEventIds.addAll(promptClient.lastRoom.findValuesAsString("event_id"));
        }
    }

    private void checkLaggingClient(String token, boolean usesStateAfter) {
        SyncClient client = new SyncClient(reader, room, "&use_state_after=" + usesStateAfter);
        client.token = token;
        while (client.syncOnce()) {
            checkResponse(client.lastRoom);
        }
    }

    /** Checks every event of a room's section, also those in {@code redacted_because}. */
    private void checkResponse(JsonNode section) {
        for (JsonNode parent : section.findParents("event_id")) {
            checkEvent(parent);
            parent.at("/unsigned/redacted_because").asOptional().ifPresent(this::checkEvent);
        }
    }

    private void checkEvent(JsonNode event) {
        String eventId = event.get("event_id").stringValue();
        if (!event.get("unsigned").has("org.dunmore.weft.synthetic")
                && !promptEventIds.contains(eventId)
                && reader.get(room, "/event/" + eventId).status() != 200) {
            assertThat(TestUser.listIds(reader.get(room, "/state").assertOk()))
                    .as("the events that may explain %s", event)
                    .contains(eventId);
        }
    }

    private boolean isReaderJoined() {
        return home.getRoom(room).getCurrentState().getMembership(reader.id()) == Membership.JOIN;
    }
}
