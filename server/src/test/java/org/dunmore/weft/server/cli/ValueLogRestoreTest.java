package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.OverlayStore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore reads the rooms of replaced data that has a value log. */
class ValueLogRestoreTest {
    private static final String USER_ID = "@nurse:north";

    private final SigningKey key = SigningKey.generate();
    private final ServerIdentity identity = new ServerIdentity(
            new CertificateAuthority(SigningKey.generate()).issueCertificate("north", key.getPublicKey(), 1), key);

    @TempDir
    Path replaced;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadsEachReadableRoom(boolean isValueLogLost) throws IOException {
        RoomId[] roomIds = new RoomId[2];

        try (Database database = new Database(replaced)) {
            database.applyWrites(store -> {
                roomIds[0] = createRoom(new RoomRegistry(store, identity, () -> 1), 600);
            });
            database.applyWrites(store -> roomIds[1] = createRoom(new RoomRegistry(store, identity, () -> 2), 0));
        }
        List<Path> valueFiles = DataDirectories.listEntries(replaced).stream()
                .filter(file -> file.toString().endsWith(".values"))
                .toList();
        assertThat(valueFiles).hasSize(1);
        if (isValueLogLost) {
            Files.delete(valueFiles.getFirst());
        }

        try (Database database = Database.openForSalvage(replaced)) {
            RoomRegistry rooms = new RoomRegistry(new OverlayStore(database), identity, () -> 3, (_, _) -> {});
            assertThat(rooms.getRooms().stream().map(Room::getId))
                    .containsExactlyInAnyOrderElementsOf(isValueLogLost ? List.of(roomIds[1]) : List.of(roomIds));
        }
    }

    private static RoomId createRoom(RoomRegistry rooms, int messageCount) {
        Room room = rooms.createRoom(USER_ID, encodeText("{\"room_version\":\"12\"}"));
        rooms.authorEvent(
                room, new EventBody(USER_ID, EventTypes.MEMBER, USER_ID, encodeText("{\"membership\":\"join\"}")));
        Random random = new Random(1);
        byte[] bytes = new byte[1000];
        for (int index = 0; index < messageCount; index++) {
            random.nextBytes(bytes);
            String content = "{\"body\":\"" + HexFormat.of().formatHex(bytes) + "\"}";
            rooms.authorEvent(room, new EventBody(USER_ID, "m.room.message", null, encodeText(content)));
        }
        return room.getId();
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
