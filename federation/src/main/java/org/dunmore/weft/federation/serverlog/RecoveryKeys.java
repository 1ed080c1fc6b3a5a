package org.dunmore.weft.federation.serverlog;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the successor of each replaced recovery key in the log, so that an outdated copy of a key's file selects the current key. */
final class RecoveryKeys {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryKeys.class);

    private final ReplicatedStore store;
    private final Runnable changeListener;
    private @Nullable ServerKey configuredKey;
    private @Nullable ServerKey currentKey;

    RecoveryKeys(ReplicatedStore store, Runnable changeListener) {
        this.store = store;
        this.changeListener = changeListener;
        store.addListener(Table.REPLACED_RECOVERY_KEYS, _ -> selectKey());
    }

    /** Takes the key of the operator's file. A change in a running server replaces the current key for good. */
    void setConfiguredKey(@Nullable ServerKey publicKey) {
        if (currentKey != null && publicKey != null && !currentKey.equals(findLatestKey(publicKey))) {
            store.put(createRowKey(currentKey), publicKey.toBytes());
        }
        configuredKey = publicKey;
        selectKey();
    }

    private void selectKey() {
        ServerKey latestKey = configuredKey == null ? null : findLatestKey(configuredKey);
        if (!Objects.equals(latestKey, currentKey)) {
            if (!Objects.equals(latestKey, configuredKey)) {
                LOG.warn("recovery.pub has a recovery key that was replaced; using its replacement");
            }
            currentKey = latestKey;
            store.setRecoveryKey(latestKey);
            changeListener.run();
        }
    }

    /** Replacements on two disks can form a cycle. */
    private ServerKey findLatestKey(ServerKey publicKey) {
        Set<ServerKey> visitedKeys = new HashSet<>();
        ServerKey key = publicKey;
        for (byte[] successor = store.get(createRowKey(key));
                successor != null && visitedKeys.add(key);
                successor = store.get(createRowKey(key))) {
            key = ServerKey.read(new ByteReader(successor));
        }
        return key;
    }

    private static byte[] createRowKey(ServerKey publicKey) {
        return Table.REPLACED_RECOVERY_KEYS
                .startKey()
                .writeBytes(publicKey.toBytes())
                .toByteArray();
    }
}
