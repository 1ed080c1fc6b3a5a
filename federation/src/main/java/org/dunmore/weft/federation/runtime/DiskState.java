package org.dunmore.weft.federation.runtime;

import java.util.function.BooleanSupplier;

/** What the driver knows of the disk beyond {@code Protocol.setStorageAvailable}, which it calls after each change of the space. */
public final class DiskState {
    private boolean isShortOfSpace;
    private boolean permitsCleanup;
    private BooleanSupplier backlogCheck = () -> false;
    private Runnable shortageListener = () -> {};

    public void setSpace(boolean isShortOfSpace, boolean permitsCleanup) {
        this.isShortOfSpace = isShortOfSpace;
        this.permitsCleanup = permitsCleanup;
        if (isShortOfSpace) {
            shortageListener.run();
        }
    }

    public void setShortageListener(Runnable listener) {
        shortageListener = listener;
    }

    /** Returns whether the remaining space is reserved for this server's own users, so that no peer's event is stored. */
    public boolean isShortOfSpace() {
        return isShortOfSpace;
    }

    /** Returns a test for whether erasures and deletions may write, which they may also on most full disks. */
    public BooleanSupplier createCleanupCheck(BooleanSupplier storageAvailable) {
        return () -> permitsCleanup || storageAvailable.getAsBoolean();
    }

    /** The driver must poll the protocol when the result of {@code check} becomes false. */
    public void setBacklogCheck(BooleanSupplier check) {
        backlogCheck = check;
    }

    /** Returns whether the disk has yet to take earlier bulk writes, so that more would delay confirmations. */
    public boolean hasBacklog() {
        return backlogCheck.getAsBoolean();
    }
}
