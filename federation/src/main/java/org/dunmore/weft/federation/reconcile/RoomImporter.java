package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Chains;
import org.dunmore.weft.core.graph.HashedPack;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.AbbreviatedPacks;
import org.dunmore.weft.federation.wire.LivePackCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Takes the packs of one room's streams into its log, one pack at a time. */
final class RoomImporter {
    /** A send waits for several slices on its way through the event loop. */
    static final int HASHING_SLICE_COST = 2400;

    private static final long AUTHORIZATION_SLICE_WORK = 4000;

    /** About half a second of work. */
    private static final int MAX_AWAITED_SLICES = 125;

    private final LocalRoom local;
    private final RefreshBudget refreshBudget;
    private final BooleanSupplier authoringGate;
    private final NodeContext context;
    private final Room room;

    /** Has an entry for each server that is suspected of ignoring a ban, kick or demotion. */
    private final Map<String, DeliveredEvents> deliveriesByServer = new HashMap<>();

    /** The stream whose pack is partly authorized, the forks of its peer in that pack, and the sends that wait for it. */
    private @Nullable PackSource authorizingStream;

    /** The peer whose stream had the pack that was last authorized. Null for a bundle's pack. */
    private @Nullable String lastSenderName;

    private int ownForkCount;
    private final ArrayDeque<CompletableFuture<Void>> waitingSends = new ArrayDeque<>();
    private final Alarm sendAlarm;
    private final ReplayBackpressure backpressure = new ReplayBackpressure();
    private long waitStartMillis;

    /** The slices that the oldest of {@link #waitingSends} has waited for. */
    private int awaitedSliceCount;

    /** Whether sends have preempted a pack since the last commit. The next pack then finishes, so sends cannot starve imports. */
    private boolean preempted;

    RoomImporter(LocalRoom local, RefreshBudget refreshBudget, BooleanSupplier authoringGate) {
        this.local = local;
        this.refreshBudget = refreshBudget;
        this.authoringGate = authoringGate;
        context = local.context();
        room = local.room();
        sendAlarm = new Alarm(context.scheduler(), this::advanceBlockingImport);
    }

    boolean canAuthorMessage() {
        return context.rooms().canAuthorMessage(room);
    }

    /**
     * Completes when the pack that is being authorized, if any, is stored or dropped. Unless the pack was {@link #preempted}
     * before, it completes after {@link #MAX_AWAITED_SLICES} at the latest, and the send then makes the pack start over.
     * {@link ReplayBackpressure} can extend the wait over later packs.
     */
    CompletableFuture<Void> awaitAuthorization() {
        long now = local.getNow();
        if (waitingSends.isEmpty()) {
            if (authorizingStream == null && backpressure.getReleaseMillis(now) <= now) {
                return CompletableFuture.completedFuture(null);
            }
            waitStartMillis = now;
        }
        waitingSends.add(new CompletableFuture<>());
        sendAlarm.wakeAfter(1);
        return waitingSends.getLast();
    }

    /** Runs a slice for the waiting sends, because the pack's own source may get no turn, as when it is throttled. */
    private void advanceBlockingImport() {
        if (authorizingStream != null && !waitingSends.isEmpty()) {
            authorizingStream.runBlockingSlice();
            sendAlarm.wakeAfter(1);
        } else {
            releaseSendsIfDue();
        }
    }

    PackImport startImport(byte[] bytes) {
        Pack pack = AbbreviatedPacks.decodePack(bytes, room);
        return new PackImport(context.rooms(), room, pack, context.trustRoot());
    }

    PackImport startImport(HashedPack pack) {
        return new PackImport(context.rooms(), room, pack, context.trustRoot());
    }

    /**
     * Verifies a pack whose references are resolved, and authorizes it for one slice. Returns whether it is ready for
     * its commit. Until then the room takes only local messages, but the rest of the server runs.
     */
    boolean authorizeSlice(PackSource stream, PackImport packImport) {
        authorizingStream = stream;
        if (verifySlice(stream, packImport) && resolveSlice(packImport)) {
            return true;
        }
        if (!preempted && !waitingSends.isEmpty() && ++awaitedSliceCount == MAX_AWAITED_SLICES) {
            preempted = true;
            releaseSends();
        }
        return false;
    }

    /** Resolves the state after the pack too, while clients still read the state before it. */
    private boolean resolveSlice(PackImport packImport) {
        long endWorkCount = room.getWorkCount() + AUTHORIZATION_SLICE_WORK;
        long startReplayWork = room.getStateGraph().getLongReplayWorkCount();
        boolean isDone = packImport.authorizeEvents(AUTHORIZATION_SLICE_WORK)
                && packImport.resolveFinalState(Math.max(1, endWorkCount - room.getWorkCount()));
        backpressure.recordReplay(room.getStateGraph().getLongReplayWorkCount() - startReplayWork, local.getNow());
        return isDone;
    }

    private boolean verifySlice(PackSource stream, PackImport packImport) {
        if (packImport.isVerified()) {
            return true;
        }
        try {
            if (!packImport.findDuplicates()) {
                return false;
            }
            packImport.verifyEvents();
            ownForkCount = packImport.countForks(stream.getServerName());
            if (ownForkCount
                    > (local.isJoined() ? RoomBudget.MAX_OWN_FORKS_PER_PACK : RoomBudget.MAX_HISTORICAL_FORKS)) {
                throw new MalformedDataException("pack has " + ownForkCount + " forks of the sender's own chain");
            }
        } catch (MalformedDataException e) {
            endAuthorization(stream);
            throw e;
        }
        lastSenderName = stream.isOffline() ? null : stream.getServerName();
        return true;
    }

    @Nullable
    PackSource getAuthorizingStream() {
        return authorizingStream;
    }

    DeliveredEvents trackDeliveries(String serverName) {
        return deliveriesByServer.computeIfAbsent(serverName, _ -> new DeliveredEvents(room.getLength()));
    }

    void endAuthorization(PackSource stream) {
        if (stream.equals(authorizingStream)) {
            authorizingStream = null;
            awaitedSliceCount = 0;
            releaseSendsIfDue();
        }
    }

    private void releaseSendsIfDue() {
        long releaseMillis = backpressure.getReleaseMillis(waitStartMillis);
        if (releaseMillis <= local.getNow()) {
            releaseSends();
        } else if (!waitingSends.isEmpty()) {
            sendAlarm.wakeAt(releaseMillis);
        }
    }

    private void releaseSends() {
        awaitedSliceCount = 0;
        while (!waitingSends.isEmpty()) {
            CompletableFuture<Void> send = waitingSends.remove();
            context.scheduler().scheduleAction(0, () -> send.complete(null));
        }
    }

    /** Returns the number of forks of the sender's own chain in the pack that was last authorized. */
    int getOwnForkCount() {
        return ownForkCount;
    }

    void recordImportCost(Connection deliverer, long cost) {
        refreshBudget.recordImportCost(deliverer, cost);
    }

    /** Records the sender of a committed pack, and merges its forks or keeps its {@code bytes} for other peers. */
    void prepareForwarding(PackImport packImport, LogRange range, byte[] bytes) {
        preempted &= packImport.getNewCount() == 0;
        DeliveredEvents deliveries = lastSenderName == null ? null : deliveriesByServer.get(lastSenderName);
        if (deliveries != null && packImport.getNewCount() > 0) {
            deliveries.addRange(range);
        }
        if (needsMerge(packImport)) {
            context.rooms().mergeTips(room);
            // The pack waits for the merge event, so that no other server receives the fork tips uncited.
            local.sendLimit().extendUnsyncedRange(range.getStartPosition());
        } else if (packImport.getNewCount() == PackCodec.readEventCount(bytes)
                && !LivePackCodec.isLivePack(bytes)
                && packImport.getOrdinaryBytes().length <= packImport.getWeight()) {
            local.packs().addReceivedPack(packImport.getOrdinaryBytes(), range, packImport.getStoredSuffixLength());
        }
    }

    private boolean needsMerge(PackImport packImport) {
        Chains chains = room.getChains();
        if (packImport.getNewCount() == 0
                || chains.getBranchCount() == chains.getOrigins().size()
                || !authoringGate.getAsBoolean()
                || !local.isJoined()) {
            return false;
        }
        return packImport.getForkTipCount() > 0
                || chains.getTips().stream().map(Branch::getOrigin).distinct().count()
                        < chains.getTips().size();
    }
}
