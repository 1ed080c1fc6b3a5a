package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** A client that merges its responses equals a fresh one, after any splits, restores, wipes, leaves and rejoins. */
@Tag("slow")
class ResumedClientPropertyTest extends TwoServerRoom {
    private static final int SEED_COUNT = Integer.getInteger("weft.view.seeds", 60);
    private static final String LAZY_FILTER = TestUser.encodeFilter("{'room':{'state':{'lazy_load_members':true}}}");

    private final List<EventId> messageIds = new ArrayList<>();
    private final List<MemoryStore> backups = new ArrayList<>(List.of(new MemoryStore()));

    static IntStream listSeeds() {
        // In these two, a concurrent removal and a profile change move the end of the join at which a client stopped.
        return IntStream.concat(IntStream.of(243, 454), IntStream.range(0, SEED_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void mergedResponsesEqualAFreshClient(int seed) {
        Random random = new Random(seed);
        creator.setLevel(room, bob, 50);
        if (random.nextBoolean()) {
            creator.setState(room, EventTypes.HISTORY_VISIBILITY, "", "{'history_visibility':'joined'}");
        }
        healServers();
        List<SyncClient> clients = new ArrayList<>();
        for (String query :
                List.of("", "", "&use_state_after=true", LAZY_FILTER, LAZY_FILTER + "&use_state_after=true")) {
            clients.add(new SyncClient(alice, room, query));
        }
        clients.getFirst().ignoresKnownEvents = true;
        for (int step = 0; step < 150; step++) {
            if (random.nextInt(3) == 0) {
                clients.get(random.nextInt(clients.size())).syncOnce();
            } else {
                runStep(random);
            }
        }
        healServers();
        creator.setMembership(room, alice, "leave");
        alice.joinRoom(room);
        healServers();

        for (SyncClient client : clients) {
            client.catchUp();
            assertThat(client.section).isEqualTo("join");
            assertStateIsCurrent(client, clients.indexOf(client) < 3);
            assertNoRemovedTextIsHeld(client);
        }
    }

    private void runStep(Random random) {
        try {
            switch (random.nextInt(20)) {
                case 0, 1 -> healServers();
                case 2 -> backups.add(west.copyStore());
                case 3 -> west.restartServer(west.store);
                case 4 -> {
                    // The client's events must survive on the other server.
                    east.pullFrom(west, room);
                    west.restartServer(
                            backups.get(random.nextInt(backups.size())).copy());
                    west.pullPrefix(east, room, selectPrefixLength(random));
                    west.wallMillis = Math.max(west.wallMillis, east.wallMillis);
                }
                case 5 -> alice.setMembership(room, alice, "leave");
                case 6, 7 -> alice.joinRoom(room);
                case 8 -> bob.setMembership(room, random.nextBoolean() ? alice : carol, "leave");
                case 9 -> creator.setMembership(room, random.nextBoolean() ? bob : carol, "leave");
                case 10 -> (random.nextBoolean() ? bob : carol).joinRoom(room);
                case 11, 12, 13 ->
                    (random.nextBoolean() ? bob : creator)
                            .setState(room, "org.example.note", "key" + random.nextInt(20), "{}");
                case 14, 15 ->
                    bob.redactEvent(
                            room,
                            messageIds.isEmpty() ? EventId.ZERO : messageIds.get(random.nextInt(messageIds.size())));
                case 16 -> bob.sendTexts(room, "bulk", random.nextInt(6) == 0 ? 1100 : 15);
                default -> messageIds.add(bob.sendText(room, "text" + messageIds.size()));
            }
        } catch (UnauthorizedException e) {
            assertThat(e).hasMessageNotContaining("create");
        }
    }

    private int selectPrefixLength(Random random) {
        Room source = east.getRoom(room);
        int position = random.nextInt(source.getLength());
        while (!source.getEvent(position).isCutPoint()) {
            position++;
        }
        return position + 1;
    }

    /** A client that loads members lazily may lack a member, but holds no outdated one. */
    private void assertStateIsCurrent(SyncClient client, boolean hasAllMembers) {
        List<String> currentIds = TestUser.listIds(alice.get(room, "/state").assertOk());
        assertThat(client.stateByKey.values())
                .filteredOn(event -> !event.get("unsigned").has("org.dunmore.weft.synthetic"))
                .extracting(event -> event.get("event_id").stringValue())
                .isSubsetOf(currentIds);
        if (hasAllMembers) {
            client.assertStateIsCurrent();
        }
    }

    private void assertNoRemovedTextIsHeld(SyncClient client) {
        Map<String, JsonNode> latestCopies = new HashMap<>();
        client.timeline.forEach(event -> latestCopies.put(event.get("event_id").stringValue(), event));
        for (EventId messageId : messageIds) {
            JsonNode held = latestCopies.get(messageId.toString());
            TestUser.Reply served = alice.get(room, "/event/" + messageId);
            if (held != null
                    && served.status() == 200
                    && served.body().get("content").isEmpty()) {
                assertThat(held.get("content")).as("content of %s", messageId).isEmpty();
            }
        }
    }
}
