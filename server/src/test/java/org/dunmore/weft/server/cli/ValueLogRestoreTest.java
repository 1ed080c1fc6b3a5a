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
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.OverlayStore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A restore reads the rooms of replaced data that has a value log. */
class ValueLogRestoreTest {
    private static final String USER_ID = "@nurse:north";

    private final SigningKey key = SigningKey.generate();
    private final ServerIdentity identity = new ServerIdentity(
            new CertificateAuthority(SigningKey.generate()).issueCertificate("north", key.getPublicKey(), 1), key);

    @TempDir
    Path replaced;

    @TempDir
    Path backup;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheJoinsInEachReadableRoom(boolean isValueLogLost) throws IOException {
        String[] joinIds = new String[2];
        ObjectNode account = JsonFields.createObject().put("user_id", USER_ID);
        try (Database database = new Database(replaced)) {
            database.applyWrites(store -> {
                new JsonTable(store, Table.ACCOUNTS).put(account, USER_ID);
                joinIds[0] = createRoom(new RoomRegistry(store, identity, () -> 1), 600);
            });
            database.applyWrites(store -> joinIds[1] = createRoom(new RoomRegistry(store, identity, () -> 2), 0));
        }
        List<Path> valueFiles = DataDirectories.listEntries(replaced).stream()
                .filter(file -> file.toString().endsWith(".values"))
                .toList();
        assertThat(valueFiles).hasSize(1);
        if (isValueLogLost) {
            Files.delete(valueFiles.getFirst());
        }

        try (Database restored = new Database(backup)) {
            account.putArray("deactivation_ids").add("lost");
            restored.applyWrites(store -> new JsonTable(store, Table.ACCOUNTS).put(account, USER_ID));

            String report =
                    new ReplacedData(replaced, restored, new MediaConfig(1, 1, 1, 1), identity).copyLaterChanges();

            assertThat(report).contains("does not continue the backup");
            JsonNode keptIds = new JsonTable(new OverlayStore(restored), Table.ACCOUNTS)
                    .find(USER_ID)
                    .path("kept_event_ids");
            assertThat(keptIds.valueStream().map(JsonNode::stringValue))
                    .isEqualTo(isValueLogLost ? List.of(joinIds[1]) : List.of(joinIds));
        }
    }

    /** Returns the ID of the creator's join. */
    private static String createRoom(RoomRegistry rooms, int messageCount) {
        Room room = rooms.createRoom(USER_ID, encodeText("{\"room_version\":\"12\"}"));
        String joinId = rooms.authorEvent(
                        room,
                        new EventBody(USER_ID, EventTypes.MEMBER, USER_ID, encodeText("{\"membership\":\"join\"}")))
                .getId()
                .toString();
        Random random = new Random(1);
        byte[] bytes = new byte[1000];
        for (int index = 0; index < messageCount; index++) {
            random.nextBytes(bytes);
            String content = "{\"body\":\"" + HexFormat.of().formatHex(bytes) + "\"}";
            rooms.authorEvent(room, new EventBody(USER_ID, "m.room.message", null, encodeText(content)));
        }
        return joinId;
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
