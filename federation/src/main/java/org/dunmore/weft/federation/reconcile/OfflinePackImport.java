package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.UnprovenErasureException;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.LivePackCodec;
import org.jspecify.annotations.Nullable;

/** Imports one pack that did not arrive on a connection, in slices and in turn with the room's streams. */
public final class OfflinePackImport implements PackSource {

    private final RoomReplica replica;
    private final RoomImporter importer;
    private final String serverName;
    private final byte[] bytes;
    private @Nullable PackImport currentImport;
    private boolean isResolved;
    private boolean done;
    private int newCount;
    private @Nullable String failure;
    private boolean lacksParents;
    private long cost;

    /** The link whose budget pays for forks and faults. An operator's import has none. */
    private @Nullable RoomLink chargedLink;

    /** {@code serverName} is the authenticated sender of the encoded pack {@code bytes}. */
    public OfflinePackImport(RoomReplica replica, String serverName, byte[] bytes) {
        this.replica = replica;
        this.serverName = serverName;
        this.bytes = bytes;
        importer = replica.getImporter();
    }

    /** Imports a pack that {@code sender} has sent by itself, under the budget of its link. */
    public OfflinePackImport(RoomReplica replica, Peer sender, byte[] bytes) {
        this(replica, sender.getName(), bytes);
        chargedLink = replica.getLink(sender);
    }

    /** Returns whether work remains. The caller must continue until none does, because the room's sends may be waiting. */
    public boolean runSlice() {
        return runSlice(true);
    }

    /** Without {@code mayStore}, it only finds out whether the room holds the events that the pack cites. */
    public boolean runSlice(boolean mayStore) {
        if (done) {
            return false;
        }
        PackSource authorizing = importer.getAuthorizingStream();
        if (authorizing != null && !equals(authorizing)) {
            authorizing.runBlockingSlice();
            return true;
        }
        try {
            advanceImport(mayStore);
        } catch (MalformedDataException e) {
            importer.endAuthorization(this);
            failure = e.getMessage();
            done = true;
            // An honest live pack can cite a prefix or a base that this server reads differently.
            lacksParents |= chargedLink != null && LivePackCodec.isLivePack(bytes);
            if (chargedLink != null
                    && !lacksParents
                    && !(e instanceof UnprovenErasureException)
                    && !replica.getRoom().isDeleted()) {
                chargedLink.getSubscription().recordProvenFault("sent an invalid pack in a batch: " + failure);
            }
        }
        cost += currentImport == null ? 0 : currentImport.takeCost();
        return !done;
    }

    /** Returns whether the room holds the events that the pack cites. */
    public boolean isResolved() {
        return isResolved;
    }

    /** Returns whether the pack was dropped because it cites an unknown event. */
    public boolean lacksParents() {
        return lacksParents;
    }

    /** Returns the cost of the slices since the last call. */
    public long takeCost() {
        long takenCost = cost;
        cost = 0;
        return takenCost;
    }

    public int getNewCount() {
        return newCount;
    }

    /** Returns why the pack was refused, or null. */
    public @Nullable String getFailure() {
        return failure;
    }

    @Override
    public String getServerName() {
        return serverName;
    }

    @Override
    public boolean isOffline() {
        return true;
    }

    @Override
    public long runBlockingSlice() {
        runSlice();
        return BLOCKING_SLICE_COST;
    }

    private void advanceImport(boolean mayStore) {
        if (replica.getRoom().isDeleted()) {
            throw new MalformedDataException("this server deleted its copy of the room during the import");
        }
        if (currentImport == null || currentImport.isAborted()) {
            importer.endAuthorization(this);
            currentImport = importer.startImport(bytes);
        }
        PackImport packImport = currentImport;
        PackImport.Resolution resolution = packImport.resolveReferences();
        if (resolution == PackImport.Resolution.MISSING_PARENTS) {
            lacksParents = true;
            throw new MalformedDataException("its events cite events that this server lacks");
        }
        isResolved = resolution == PackImport.Resolution.COMPLETE;
        if (isResolved
                && mayStore
                && packImport.hashSlice(RoomImporter.HASHING_SLICE_COST)
                && importer.authorizeSlice(this, packImport)) {
            importer.endAuthorization(this);
            importer.prepareForwarding(
                    packImport, replica.getLocalRoom().sendLimit().commitImport(packImport), bytes);
            if (chargedLink != null) {
                chargedLink.getSubscription().chargeForks(importer.getOwnForkCount(), packImport.getForkTipCount());
            }
            newCount = packImport.getNewCount();
            done = true;
        }
    }
}
