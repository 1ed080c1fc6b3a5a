package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.PackImport;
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

    /** {@code serverName} is the authenticated sender of the encoded pack {@code bytes}. */
    public OfflinePackImport(RoomReplica replica, String serverName, byte[] bytes) {
        this.replica = replica;
        this.serverName = serverName;
        this.bytes = bytes;
        importer = replica.getImporter();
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
        }
        return !done;
    }

    /** Returns whether the room holds the events that the pack cites. */
    public boolean isResolved() {
        return isResolved;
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
            newCount = packImport.getNewCount();
            done = true;
        }
    }
}
