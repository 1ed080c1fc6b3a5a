package org.dunmore.weft.federation.reconcile;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.federation.catchup.StoredBacklog;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.AppendRate;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The caches, budgets and stream table that the rooms of one server share. */
final class SharedResources {
    private static final int PACK_CACHE_BYTES = 2 << 20;

    final StreamTable streams;
    final UnprovenErasures unprovenErasures;
    final PackCompactor packCompactor = new PackCompactor();
    final SizedCache<EncodedPack> packCache = new SizedCache<>(PACK_CACHE_BYTES, EncodedPack::getRetainedBytes);
    final AppendRate appendRate = new AppendRate();
    final PartialPacks partialPacks = new PartialPacks();

    final StoredBacklog storedBacklog = new StoredBacklog();
    final Map<Peer, Demotion> latestDemotions = new HashMap<>();

    /** When a large pack with new events was last stored in any room. */
    long lastGapPackMillis = Scheduler.DISTANT_PAST;

    /** The sum of the sizes of {@link RoomReplica#getMembers}. */
    int totalMemberCount;

    long lastSpuriousFetchMillis = Scheduler.DISTANT_PAST;

    /** When the latest period without storage ended: {@link Scheduler#NEVER} while it lasts. */
    long storageOutageEndMillis = Scheduler.DISTANT_PAST;

    private final Scheduler scheduler;
    private final Map<Connection, SilenceProbe> silenceProbes = new HashMap<>();

    SharedResources(NodeContext context) {
        scheduler = context.scheduler();
        streams = new StreamTable(context.scheduler());
        context.rooms().getCacheBudget().addCache(packCache);
        unprovenErasures = new UnprovenErasures(context);
    }

    SilenceProbe getSilenceProbe(Connection connection) {
        return silenceProbes.computeIfAbsent(connection, _ -> new SilenceProbe(connection, scheduler));
    }

    void removeConnection(Connection connection) {
        streams.buffers.removeConnection(connection);
        silenceProbes.remove(connection);
    }

    boolean isStorageAvailable() {
        return storageOutageEndMillis != Scheduler.NEVER;
    }
}
