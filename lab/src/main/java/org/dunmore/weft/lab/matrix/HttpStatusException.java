package org.dunmore.weft.lab.matrix;

/** A response whose status is not 200. */
public final class HttpStatusException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;

    HttpStatusException(String request, int status, String body) {
        super(request + " returned status " + status + ": " + body, null, false, false);
        this.status = status;
    }

    /** Returns the HTTP status that caused {@code failure}, or 0 if no response arrived. */
    public static int getStatus(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof HttpStatusException exception) {
                return exception.status;
            }
        }
        return 0;
    }
}
