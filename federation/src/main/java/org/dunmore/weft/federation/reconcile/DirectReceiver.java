package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.PackImport.Resolution;
import org.dunmore.weft.core.graph.UnprovenErasureException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message.DirectPack;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Imports one room's direct packs from one connection. A pack with unknown parents is dropped, since the tree repeats it. */
final class DirectReceiver implements Connection.StreamWorker, PackSource {
    private final LocalRoom local;
    private final RoomImporter importer;
    private final DirectSenders senders;
    private final LinkState link;
    private final Subscription subscription;
    private final Connection connection;
    private final Runnable newEventListener;
    private final ArrayDeque<byte[]> packs = new ArrayDeque<>(1);
    private @Nullable PackImport currentImport;

    DirectReceiver(
            LocalRoom local, RoomImporter importer, DirectSenders senders, RoomLink link, Runnable newEventListener) {
        this.newEventListener = newEventListener;
        this.local = local;
        this.importer = importer;
        this.senders = senders;
        this.link = link.getState();
        connection = requireNonNull(this.link.getConnection());
        subscription = link.getSubscription();
    }

    void enqueuePack(byte[] bytes) {
        int eventCount = PackCodec.readEventCount(bytes);
        if (eventCount > DirectPack.MAX_EVENTS) {
            throw new MalformedDataException(
                    "pack has " + eventCount + " events, expected at most " + DirectPack.MAX_EVENTS);
        }
        packs.add(bytes);
        connection.addQueuedBytes(bytes.length);
        connection.scheduleInbound(this);
    }

    void discardPacks() {
        if (currentImport != null && equals(importer.getAuthorizingStream()) && !currentImport.isAborted()) {
            currentImport.abortImport();
        }
        while (hasWork()) {
            removePack();
        }
    }

    @Override
    public boolean hasWork() {
        return !packs.isEmpty();
    }

    @Override
    public long runSlice() {
        if (!local.isJoined()
                || !link.isMember()
                || link.isSuspended()
                || link.isOnProbation()
                || !local.storageAvailable().getAsBoolean()) {
            discardPacks();
            return 1;
        }
        PackSource authorizing = importer.getAuthorizingStream();
        if (authorizing != null && !equals(authorizing)) {
            return authorizing.runBlockingSlice();
        }
        try {
            return advanceImport(packs.element());
        } catch (MalformedDataException e) {
            discardPacks();
            // The tree's copy of an unproven erasure is reported to the operator.
            if (!(e instanceof UnprovenErasureException)) {
                subscription.recordProvenFault("sent an invalid direct pack: " + e.getMessage());
            }
            connection.chargeOverhead(HashJobs.UNDECODED_PACK_COST, "unusable packs");
            return HashJobs.UNDECODED_PACK_COST;
        }
    }

    @Override
    public String getServerName() {
        return link.getPeer().getName();
    }

    @Override
    public long runBlockingSlice() {
        connection.chargeInbound(runSlice());
        return BLOCKING_SLICE_COST;
    }

    private long advanceImport(byte[] bytes) {
        if (currentImport == null || currentImport.isAborted()) {
            importer.endAuthorization(this);
            currentImport = importer.startImport(bytes);
        }
        PackImport packImport = currentImport;
        Resolution resolution = packImport.resolveReferences();
        if (resolution == Resolution.INCOMPLETE
                || (resolution == Resolution.COMPLETE
                        && !(packImport.hashSlice(RoomImporter.HASHING_SLICE_COST)
                                && importer.authorizeSlice(this, packImport)))) {
            return chargeSlice(packImport, 0);
        }
        removePack();
        if (resolution == Resolution.COMPLETE) {
            LogRange range = local.sendLimit().commitImport(packImport);
            link.sender.recordReceived(range, packImport.getDuplicatePositions());
            senders.recordReceived(link, range);
            importer.prepareForwarding(packImport, range, bytes);
            subscription.chargeForks(importer.getOwnForkCount(), packImport.getForkTipCount());
            importer.recordImportCost(connection, 0);
            if (packImport.getNewCount() > 0) {
                newEventListener.run();
            }
        }
        return chargeSlice(packImport, bytes.length / 100);
    }

    private void removePack() {
        importer.endAuthorization(this);
        currentImport = null;
        connection.addQueuedBytes(-packs.remove().length);
    }

    /** This server did not request the pack, so all work counts against the peer's budget. */
    private long chargeSlice(PackImport packImport, int decodingCost) {
        long cost = packImport.takeCost() + decodingCost;
        connection.chargeOverhead(cost, "direct packs");
        return cost;
    }
}
