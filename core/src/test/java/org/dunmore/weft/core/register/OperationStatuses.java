package org.dunmore.weft.core.register;

/** Gives tests of other packages the status of single operations. */
public final class OperationStatuses {
    private OperationStatuses() {}

    /** {@code offset} is 0 for the event's own operation, and counts the changed entries from 1. */
    public static boolean isValid(Resolution resolution, int event, int offset) {
        return getStatus(resolution, event, offset) == OperationStatus.VALID;
    }

    public static boolean isOverridden(Resolution resolution, int event, int offset) {
        return getStatus(resolution, event, offset) == OperationStatus.OVERRIDDEN;
    }

    private static OperationStatus getStatus(Resolution resolution, int event, int offset) {
        return resolution.getStatus(resolution.graph.operations.getFirstOperation(event) + offset);
    }
}
