package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.history.HistoryOrderTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Concurrent bans, demotions, seals and redactions on three servers end in one history and one state. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"WEFT_1", "WEFT_2", "WEFT_3"})
@Tag("slow")
class ConvergenceTest {
    private static final int SEED_COUNT = Integer.getInteger("weft.view.seeds", 40);

    private final List<TestServer> servers =
            Stream.of("a.test", "b.test", "c.test").map(TestServer::new).toList();
    private final List<TestUser> observers =
            servers.stream().map(server -> server.getUser("observer")).toList();
    private final List<TestUser> actors = servers.stream()
            .flatMap(server -> Stream.of(server.getUser("one"), server.getUser("two")))
            .toList();
    private final TestUser creator = servers.getFirst().getUser("creator");
    private final RoomId room;
    private final List<EventId> messageIds = new ArrayList<>();

    /** The creator's bans, kicks and demotions, which nothing can cancel, with their targets. */
    private final List<Map.Entry<EventId, String>> revocations = new ArrayList<>();

    ConvergenceTest(RoomVersion version) {
        room = creator.createRoom(
                version, Stream.concat(observers.stream(), actors.stream()).toArray(TestUser[]::new));
    }

    static IntStream getSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void serversAndClientsConverge(int seed) {
        Random random = new Random(seed);
        setRandomLevels(creator, random);
        healServers();
        List<SyncClient> observingClients = new ArrayList<>();
        for (TestUser observer : observers) {
            observingClients.add(new SyncClient(observer, room));
            observingClients.add(new SyncClient(observer, room, "&use_state_after=true"));
        }
        List<SyncClient> clients = new ArrayList<>(observingClients);
        actors.forEach(actor -> clients.add(new SyncClient(actor, room)));
        for (int step = 0; step < 400; step++) {
            TestServer server = selectRandom(servers, random);
            switch (random.nextInt(20)) {
                case 0, 1 -> server.pullFrom(selectRandom(servers, random), room);
                case 2, 3, 4, 5 -> selectRandom(clients, random).syncOnce();
                case 6 ->
                    server.getUser("observer")
                            .get(room, "/messages?dir=b&limit=30")
                            .assertOk();
                case 7 -> {
                    if (random.nextInt(8) == 0) {
                        server.restartServer(server.store);
                        clients.add(new SyncClient(server.getUser("observer"), room));
                    }
                }
                default -> sendRandomEvent(random);
            }
        }
        TestServer.settleServers(room, 2, servers.toArray(TestServer[]::new));
        clients.forEach(SyncClient::catchUp);

        List<JsonNode> history = observers.getFirst().readHistory(room);
        for (int index = 0; index < actors.size(); index++) {
            SyncClient client = clients.get(observingClients.size() + index);
            boolean isJoined = actors.get(index)
                            .server()
                            .getRoom(room)
                            .getCurrentState()
                            .getMembership(actors.get(index).id())
                    == Membership.JOIN;
            assertThat(client.section).isEqualTo(isJoined ? "join" : "leave");
        }
        clients.stream().filter(client -> client.section.equals("join")).forEach(SyncClient::assertStateIsCurrent);
        for (SyncClient client : observingClients) {
            assertThat(TestUser.listIds(client.timeline.stream()
                            .filter(event -> !event.has("redacts"))
                            .toList()))
                    .doesNotHaveDuplicates();
            HistoryOrderTest.assertCausal(servers.getFirst().getRoom(room), TestUser.listIds(client.timeline));
            assertThat(client.getTexts().stream()
                            .filter(text -> !text.isEmpty())
                            .toList())
                    .isSubsetOf(TestUser.listTexts(history));
        }
        for (TestUser observer : observers) {
            assertThat(observer.readHistory(room)).isEqualTo(history);
            observer.server().restartServer(observer.server().store);
            assertThat(observer.readHistory(room)).isEqualTo(history);
        }
        assertNoRedactionIgnoresRevocation(listModeratorRedactions());
        assertRestoredRightsApproveNothing();
    }

    /** Returns the redactions in effect whose target has another sender. */
    private List<StoredEvent> listModeratorRedactions() {
        Room stored = creator.server().getRoom(room);
        Function<JsonNode, StoredEvent> findEvent =
                id -> stored.getEvent(stored.findPosition(EventId.parse(id.stringValue())));
        return observers.getFirst().readHistory(room).stream()
                .filter(event -> event.has("redacts")
                        && !findEvent
                                .apply(event.get("redacts"))
                                .getSender()
                                .equals(event.get("sender").stringValue()))
                .map(event -> findEvent.apply(event.get("event_id")))
                .toList();
    }

    private void assertNoRedactionIgnoresRevocation(List<StoredEvent> redactions) {
        Room stored = creator.server().getRoom(room);
        revocations.forEach(entry -> {
            StoredEvent revocation = stored.getEvent(stored.findPosition(entry.getKey()));
            EventSet past = EventSet.computeCausalPast(stored, revocation.getPosition());
            assertThat(redactions)
                    .filteredOn(
                            redaction -> redaction.getSender().equals(entry.getValue()) && !past.contains(redaction))
                    .filteredOn(redaction -> dependsOnRevocation(stored, redaction, revocation))
                    .allMatch(redaction -> EventSet.computeCausalPast(stored, redaction.getPosition())
                            .contains(revocation));
        });
    }

    /** With registers, a demotion spares a redaction within one server whose sender lacked the redact level anyway. */
    private static boolean dependsOnRevocation(Room stored, StoredEvent redaction, StoredEvent revocation) {
        return !stored.getStateGraph().getRoomVersion().hasRegisters()
                || revocation.getType().equals(EventTypes.MEMBER)
                || stored.getState(redaction.getFrontierBefore())
                        .getPowerLevels()
                        .permitsRedaction(redaction.getSender());
    }

    private void assertRestoredRightsApproveNothing() {
        List<EventId> expectedIds =
                listModeratorRedactions().stream().map(StoredEvent::getId).toList();
        String users = actors.stream().map(actor -> "'" + actor.id() + "':100").collect(Collectors.joining(","));
        creator.setState(room, EventTypes.POWER_LEVELS, "", "{'users':{" + users + "}}");
        for (TestUser actor : actors) {
            creator.setSeal(room, "user:" + actor.id(), false);
            creator.setMembership(room, actor, "leave");
        }
        healServers();
        actors.forEach(actor -> actor.joinRoom(room));
        healServers();

        assertThat(listModeratorRedactions()).map(StoredEvent::getId).isEqualTo(expectedIds);
    }

    private void recordRevocations(RoomState before) {
        Room stored = creator.server().getRoom(room);
        RoomState after = stored.getCurrentState();
        for (TestUser actor : actors) {
            if ((before.getMembership(actor.id()) == Membership.JOIN
                            && after.getMembership(actor.id()) != Membership.JOIN)
                    || (before.getPowerLevels().permitsRedaction(actor.id())
                            && !after.getPowerLevels().permitsRedaction(actor.id()))
                    || (before.getPowerLevels().permitsRedactionEvent(actor.id())
                            && !after.getPowerLevels().permitsRedactionEvent(actor.id()))) {
                revocations.add(
                        Map.entry(stored.getEvent(stored.getLength() - 1).getId(), actor.id()));
            }
        }
    }

    private void sendRandomEvent(Random random) {
        TestUser sender = random.nextInt(8) == 0 ? creator : selectRandom(actors, random);
        TestUser target = selectRandom(actors, random);
        RoomState before = creator.server().getRoom(room).getCurrentState();
        try {
            switch (random.nextInt(16)) {
                case 0 -> sender.setMembership(room, target, "ban");
                case 1, 2 -> sender.setMembership(room, target, "leave");
                case 3, 4 -> target.joinRoom(room);
                case 5 -> setRandomLevels(sender, random);
                case 6 -> sender.setSeal(room, "user:" + target.id(), random.nextInt(3) == 0);
                case 7 -> sender.setState(room, "org.example.note", "key" + random.nextInt(8), "{}");
                case 8, 9 ->
                    sender.redactEvent(room, messageIds.isEmpty() ? EventId.ZERO : selectRandom(messageIds, random));
                default -> messageIds.add(sender.sendText(room, "text" + messageIds.size()));
            }
            if (sender.equals(creator)) {
                recordRevocations(before);
            }
        } catch (UnauthorizedException e) {
            assertThat(e).hasMessageNotContaining("create");
        }
    }

    private void setRandomLevels(TestUser sender, Random random) {
        PowerLevels current = sender.server().getRoom(room).getCurrentState().getPowerLevels();
        TestUser target = selectRandom(actors, random);
        String users = actors.stream()
                .map(actor -> "'" + actor.id() + "':"
                        + (sender.equals(creator) || actor.equals(target)
                                ? 25L * random.nextInt(5)
                                : current.getUserLevel(actor.id())))
                .collect(Collectors.joining(","));
        sender.setState(room, EventTypes.POWER_LEVELS, "", "{'users':{" + users + "}}");
    }

    private void healServers() {
        TestServer.healServers(room, servers.toArray(TestServer[]::new));
    }

    private static <T> T selectRandom(List<T> values, Random random) {
        return values.get(random.nextInt(values.size()));
    }
}
