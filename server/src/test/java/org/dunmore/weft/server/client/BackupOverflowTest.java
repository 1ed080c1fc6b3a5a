package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The timer that moves backup keys from the overflow table into the server log. */
class BackupOverflowTest {
    private ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");

    /** Stores one key as a full log does: only in the overflow table. */
    @BeforeEach
    void storeOverflowRow() {
        String version = amal.post("/room_keys/version", "{'algorithm':'a','auth_data':{}}")
                .getString("version");
        String keyPath = "/room_keys/keys/!room:a.test/session?version=" + version;
        MemoryStore dataWithoutKey = server.copyStore();
        amal.put(keyPath, "{'first_message_index':0,'forwarded_count':0,'is_verified':true,'session_data':{'a':'b'}}")
                .assertOk();
        byte[] key = listKeys(Table.BACKUP_KEYS).getFirst();
        byte[] overflowKey = key.clone();
        overflowKey[0] = Table.BACKUP_KEY_OVERFLOW.createKey()[0];
        dataWithoutKey.put(overflowKey, server.copyStore().get(key));
        server = new ApiFixture(server, dataWithoutKey);
    }

    @Test
    void timerMovesTheKeyIntoTheLog() {
        assertTimerMovesKey();
    }

    private void assertTimerMovesKey() {
        server.restartAndRunLongTimers();

        assertThat(listKeys(Table.BACKUP_KEY_OVERFLOW)).isEmpty();
        assertThat(listKeys(Table.BACKUP_KEYS)).hasSize(1);
    }

    @Test
    void keyDoesNotMoveWhileItsDeletionMayReturn() {
        assertMoveWaitsFor(isSet -> server.gateway.mayLackRows = isSet);
    }

    @Test
    void keyDoesNotMoveWhileTheDiskMayBeRolledBack() {
        assertMoveWaitsFor(isSet -> server.gateway.logVerified = !isSet);
    }

    @Test
    void keyDoesNotMoveWhileTheDiskIsFull() {
        assertMoveWaitsFor(isSet -> server.storageAvailable = !isSet);
    }

    private void assertMoveWaitsFor(Consumer<Boolean> condition) {
        condition.accept(true);
        server.restartAndRunLongTimers();
        assertThat(listKeys(Table.BACKUP_KEY_OVERFLOW)).hasSize(1);
        assertThat(listKeys(Table.BACKUP_KEYS)).isEmpty();

        condition.accept(false);
        assertTimerMovesKey();
    }

    private List<byte[]> listKeys(Table table) {
        return server.copyStore().listKeys(table.createKey());
    }
}
