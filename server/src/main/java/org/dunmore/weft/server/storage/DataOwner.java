package org.dunmore.weft.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.ConfigException;

/** Ties a data directory to one server name in one federation, so that a server never runs on another's data. */
public final class DataOwner {
    private DataOwner() {}

    /** Returns false also if damage has destroyed the owner of {@code replaced}. */
    public static boolean haveDifferentOwners(KeyValueStore replaced, KeyValueStore restored) {
        byte[] owner = replaced.get(Table.DATA_OWNER.createKey());
        return owner != null && !Arrays.equals(owner, restored.get(Table.DATA_OWNER.createKey()));
    }

    /** Returns false if no server has ever started on {@code store}. */
    public static boolean isClaimed(KeyValueStore store) {
        return store.get(Table.DATA_OWNER.createKey()) != null;
    }

    /** Records the owner in an empty store. Throws {@link ConfigException} if the store has another owner. */
    public static void claimStore(KeyValueStore store, String serverName, TrustRoot trustRoot) {
        byte[] key = Table.DATA_OWNER.createKey();
        String expected = serverName + " in the federation with root key " + trustRoot.getKey();
        byte[] stored = store.get(key);
        if (stored == null) {
            store.put(key, expected.getBytes(UTF_8));
        } else if (!expected.equals(new String(stored, UTF_8))) {
            throw new ConfigException("the data belongs to " + new String(stored, UTF_8)
                    + ", but certificate_file is for " + expected + "; check data_directory");
        }
    }
}
