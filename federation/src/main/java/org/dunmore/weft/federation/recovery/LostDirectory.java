package org.dunmore.weft.federation.recovery;

import java.util.Arrays;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * The stored fact that a disk may be older than its server's first contact, so that its directory may lack every server
 * that holds its data. A newly installed peer adds none of those, so its descriptor does not end this state.
 */
public final class LostDirectory {
    private static final byte[] KEY = Table.DATA_LOSS.createKey(4);
    private static final byte[] LOST = {1};
    private static final byte[] KEPT = {0};

    private final KeyValueStore store;
    private boolean lost;

    LostDirectory(KeyValueStore store, @Nullable DataLoss dataLoss, boolean hasPeers) {
        this.store = store;
        if (dataLoss != null && isOldDisk(dataLoss) && !hasPeers) {
            store.put(KEY, LOST);
        }
        lost = Arrays.equals(store.get(KEY), LOST);
    }

    /** Records that a restore has copied the directory and the rows of {@code replaced} to {@code restored}. */
    public static void copyState(KeyValueStore replaced, KeyValueStore restored) {
        byte[] state = replaced.get(KEY);
        if (state != null || DataLoss.readFrom(replaced) == null) {
            restored.put(KEY, state == null ? KEPT : state);
        }
    }

    /** A new loss can follow the restore that kept the directory. */
    static void deleteIfKept(KeyValueStore store) {
        if (Arrays.equals(store.get(KEY), KEPT)) {
            store.delete(KEY);
        }
    }

    /** Returns false if {@code dataLoss} is damage to the latest disk, or a restore that has kept that disk's data. */
    boolean isOldDisk(DataLoss dataLoss) {
        return switch (dataLoss.cause()) {
            case DAMAGED_LOG, DAMAGED_STORE -> false;
            case RESTORED_BACKUP -> !Arrays.equals(store.get(KEY), KEPT);
            case EMPTY_DIRECTORY, MISSING_OWN_EVENTS -> true;
        };
    }

    boolean isLost() {
        return lost;
    }

    void endWait() {
        if (lost) {
            lost = false;
            store.delete(KEY);
        }
    }
}
