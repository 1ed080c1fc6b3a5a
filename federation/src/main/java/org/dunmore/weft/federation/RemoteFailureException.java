package org.dunmore.weft.federation;

/** A request to another server failed. */
public final class RemoteFailureException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** Why the request failed. */
    public enum Reason {
        UNREACHABLE,
        /** The fetch continues, and the same request waits for it again. */
        IN_PROGRESS,
        NOT_FOUND,
        FORBIDDEN,
        /** This server cannot store the response. */
        DISK_FULL
    }

    private final Reason reason;

    public RemoteFailureException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
