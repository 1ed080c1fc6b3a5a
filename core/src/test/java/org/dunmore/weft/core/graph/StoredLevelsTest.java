package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Power levels after a restart, from a store of this release and from one of data format 5, which has a key for each listed
 * name and no tables. {@link #main} wrote the latter, with the classes of that release.
 */
class StoredLevelsTest {
    private static final String FIXTURE_NAME = "/levels-format-5.gz";
    private static final int UNJOINED_COUNT = 200;
    private static final String MUTED = "@muted:home";
    private static final String LATE = "@late:home";
    private static final String ABSENT = "@absent:home";
    private static final String OUTSIDER = "@unjoined:outside";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyKeepsItsSendersVerdictsAndLevels(boolean isFormatFive) throws IOException {
        Room expected = getOnlyRoom(createHistory());
        Room room = getOnlyRoom(reopenHistory(isFormatFive));

        assertThat(room.computeEventsDigest()).isEqualTo(expected.computeEventsDigest());
        for (int position = 0; position < room.getLength(); position++) {
            assertThat(describeEvent(room, position)).isEqualTo(describeEvent(expected, position));
        }
        assertThat(describeEvent(room, room.getLength() - 1)).containsExactly(OUTSIDER, false, 50L, 40L, -1L, 7L, 3L);
        assertThat(room.getCurrentState().getPowerLevels().getUserLevel("@second:home"))
                .isEqualTo(PowerLevels.INFINITE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesThatOnlyLevelsListTakeNoKeys(boolean isFormatFive) throws IOException {
        Room room = getOnlyRoom(reopenHistory(isFormatFive));

        assertThat(room.getStateGraph().findUser("@first0:home")).isNull();
        assertThat(room.getStateGraph().findUser(ABSENT)).isNull();
        assertThat(room.getCurrentState().getPowerLevels().listsUser(ABSENT)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void levelsStillApplyToNewEvents(boolean isFormatFive) throws IOException {
        TestServer server = reopenHistory(isFormatFive);
        authorJoin(server, ABSENT);
        server.restartServer(server.store);
        Room room = getOnlyRoom(server);

        assertThatThrownBy(() -> server.rooms.authorEvent(room, TestServer.createMessage(MUTED, "text")))
                .hasMessageContaining("power level");
        assertThatThrownBy(() -> server.rooms.authorEvent(room, createBody(ABSENT, "org.example.alert", null, "{}")))
                .hasMessageContaining("power level");
        assertThat(server.rooms
                        .authorEvent(room, createBody(LATE, "org.example.alert", null, "{}"))
                        .isAccepted())
                .isTrue();
        assertThat(server.rooms
                        .authorEvent(room, TestServer.createMessage(ABSENT, "text"))
                        .getSender())
                .isEqualTo(ABSENT);
    }

    /** Writes the fixture to the file {@code arguments[0]}. */
    static void main(String[] arguments) throws IOException {
        ByteWriter entries = new ByteWriter();
        createHistory().store.scan(new byte[] {0}, new byte[] {-1}, (key, value) -> {
            entries.writeSizedBytes(key).writeSizedBytes(value);
            return true;
        });
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
            output.write(entries.toByteArray());
        }
    }

    private static TestServer reopenHistory(boolean isFormatFive) throws IOException {
        TestServer server = createHistory();
        server.restartServer(isFormatFive ? readFixture() : server.store);
        return server;
    }

    private static MemoryStore readFixture() throws IOException {
        MemoryStore store = new MemoryStore();
        try (InputStream input = new GZIPInputStream(StoredLevelsTest.class.getResourceAsStream(FIXTURE_NAME))) {
            ByteReader reader = new ByteReader(input.readAllBytes());
            while (reader.getRemaining() > 0) {
                store.put(reader.readBytes(reader.readVarint()), reader.readBytes(reader.readVarint()));
            }
        }
        return store;
    }

    /** The levels name users who join later or never, and the sender of the last event, which is inert. */
    private static TestServer createHistory() {
        TestServer server = new TestServer("home");
        RoomId roomId = server.rooms
                .createRoom(server.getUserId(), "{\"additional_creators\":[\"@second:home\"]}".getBytes(UTF_8))
                .getId();
        server.joinRoom(roomId);
        server.setState(roomId, EventTypes.JOIN_RULES, "", "{\"join_rule\":\"public\"}");
        authorJoin(server, MUTED);
        server.setState(roomId, EventTypes.POWER_LEVELS, "", createLevels("first", 60));
        StoredEvent erased = server.setState(roomId, EventTypes.POWER_LEVELS, "", createLevels("next", 40));
        authorJoin(server, LATE);
        TestServer outside = new TestServer("outside");
        outside.pullFrom(server, roomId, 100);
        outside.joinRoom(roomId);
        server.pullFrom(outside, roomId, 100);
        Event inert = outside.craftEvent(
                roomId, 2, server.getRoom(roomId).getTipIds().getFirst(), TestServer.createMessage(OUTSIDER, "text"));
        server.importPack(roomId, outside.craftPack(List.of(inert), List.of(inert)));
        server.getRoom(roomId).eraseContent(erased.getPosition(), null);
        return server;
    }

    private static String createLevels(String namePrefix, int alertLevel) {
        String unjoinedUsers = IntStream.range(0, UNJOINED_COUNT)
                .mapToObj(index -> "\"@" + namePrefix + index + ":home\":1")
                .collect(joining(","));
        return """
            {"note":"erasable","events":{"org.example.alert":%d},"notifications":{"room":20},\
            "users":{%s,"%s":-1,"%s":50,"%s":7,"%s":3}}""".formatted(alertLevel, unjoinedUsers, MUTED, LATE, ABSENT, OUTSIDER);
    }

    private static void authorJoin(TestServer server, String userId) {
        server.rooms.authorEvent(
                getOnlyRoom(server), createBody(userId, EventTypes.MEMBER, userId, "{\"membership\":\"join\"}"));
    }

    private static EventBody createBody(String sender, String type, String stateKey, String content) {
        return new EventBody(sender, type, stateKey, content.getBytes(UTF_8));
    }

    private static Room getOnlyRoom(TestServer server) {
        return server.rooms.getRooms().getFirst();
    }

    private static List<Object> describeEvent(Room room, int position) {
        StoredEvent event = room.getEvent(position);
        PowerLevels levels = room.getState(event.getFrontierAfter()).getPowerLevels();
        return List.of(
                event.getSender(),
                event.isAccepted(),
                levels.getUserLevel(LATE),
                levels.getRequiredLevel("org.example.alert", false),
                levels.getUserLevel(MUTED),
                levels.getUserLevel(ABSENT),
                levels.getUserLevel(OUTSIDER));
    }
}
