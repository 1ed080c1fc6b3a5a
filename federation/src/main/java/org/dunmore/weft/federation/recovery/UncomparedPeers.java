package org.dunmore.weft.federation.recovery;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The servers that may still hold events which this one has lost: after a known or suspected loss, each server of the
 * directory until it has listed its rooms and all listed events are held. The compared servers are stored, not the others,
 * because an old directory lacks servers.
 */
final class UncomparedPeers {
    /** The running time after which clients and the status no longer wait for a server. It is still dialed. */
    static final Duration TIMEOUT = Duration.ofDays(7);

    private static final long SAVE_INTERVAL_MILLIS = 60_000;
    private static final byte[] KEY = Table.DATA_LOSS.createKey(2);

    private final NodeContext context;
    private final RoomRecovery.Network network;
    private final Set<Long> comparedNameHashes = new LinkedHashSet<>();

    /** The servers that an earlier run compared. Only a start can roll the disk back, so any other one holds no later loss. */
    private final Set<Long> earlierNameHashes = new LinkedHashSet<>();

    /** A random number that identifies the loss. Null if no comparison is in progress. */
    private @Nullable Long lossId;

    /** The start of the comparison on the monotonic clock, as if this process had run ever since. */
    private long startMillis;

    private long nextSaveMillis;

    UncomparedPeers(NodeContext context, RoomRecovery.Network network) {
        this.context = context;
        this.network = network;
        byte[] value = context.store().get(KEY);
        if (value != null) {
            ByteReader in = new ByteReader(value);
            lossId = in.readLong();
            startMillis = context.scheduler().getNow() - in.readLong();
            while (in.getRemaining() > 0) {
                comparedNameHashes.add(in.readLong());
            }
            if (hasTimedOut()) {
                earlierNameHashes.addAll(comparedNameHashes);
            }
        }
    }

    static void deleteFrom(KeyValueStore store) {
        store.delete(KEY);
    }

    @Nullable
    Long findLossId() {
        return lossId;
    }

    boolean isActive() {
        return lossId != null;
    }

    boolean hasTimedOut() {
        return isActive() && context.scheduler().getNow() - startMillis >= TIMEOUT.toMillis();
    }

    /** Returns whether the wait has ended, and what {@code peer} returns is part of the loss for which it did. */
    boolean isAcceptedLoss(Peer peer) {
        return hasTimedOut() && !earlierNameHashes.contains(peer.getNameHash());
    }

    boolean isCompared(Peer peer) {
        return comparedNameHashes.contains(peer.getNameHash());
    }

    boolean containsPeer(Peer peer) {
        return isActive()
                && !isCompared(peer)
                && !peer.getName().equals(context.getServerName())
                && network.hasCurrentKey(peer);
    }

    Stream<Peer> streamPeers() {
        return isActive() ? network.getPeers().stream().filter(this::containsPeer) : Stream.empty();
    }

    /** Makes every server uncompared. */
    void startComparison() {
        lossId = (long) (context.scheduler().drawFraction() * Long.MAX_VALUE);
        startMillis = context.scheduler().getNow();
        comparedNameHashes.clear();
        earlierNameHashes.clear();
        nextSaveMillis = startMillis;
        saveIfDue();
    }

    /** Makes {@link #hasTimedOut} true. */
    void forceTimeout() {
        nextSaveMillis = context.scheduler().getNow();
        startMillis = nextSaveMillis - TIMEOUT.toMillis();
        saveIfDue();
    }

    void recordCompared(Peer peer) {
        if (isActive() && comparedNameHashes.add(peer.getNameHash())) {
            nextSaveMillis = context.scheduler().getNow();
        }
    }

    void finishComparison() {
        lossId = null;
        comparedNameHashes.clear();
        deleteFrom(context.store());
    }

    void saveIfDue() {
        long now = context.scheduler().getNow();
        if (lossId != null && now >= nextSaveMillis) {
            nextSaveMillis = hasTimedOut() ? Long.MAX_VALUE : now + SAVE_INTERVAL_MILLIS;
            ByteWriter value = new ByteWriter().writeLong(lossId).writeLong(now - startMillis);
            comparedNameHashes.forEach(value::writeLong);
            context.store().put(KEY, value.toByteArray());
            context.scheduler().runAfterSync(() -> {});
        }
    }
}
