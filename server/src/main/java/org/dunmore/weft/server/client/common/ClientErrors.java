package org.dunmore.weft.server.client.common;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.MatrixException;

/** Errors that several endpoints share. */
public final class ClientErrors {
    public static final String CATCHING_UP = "ORG.DUNMORE.WEFT_CATCHING_UP";

    private static final long CATCH_UP_RETRY_MILLIS = 1000;
    private static final long ARCHIVE_RETRY_MILLIS = 5000;

    private ClientErrors() {}

    public static void requireStorage(ServerContext context) {
        if (!context.commitGate().isStorageAvailable()) {
            throw createDiskFullError("the server's disk is full");
        }
    }

    /** Like {@link #requireStorage}, for a request that can free space. */
    public static void requireCleanupStorage(ServerContext context) {
        if (!context.commitGate().permitsCleanup()) {
            throw createDiskFullError("the server's disk is full");
        }
    }

    private static MatrixException createDiskFullError(String cause) {
        return new MatrixException(
                507,
                "ORG.DUNMORE.WEFT_DISK_FULL",
                cause + ", so the request was not saved; retry after the operator frees space");
    }

    /** Returns the {@link MatrixException} for a refusal by core or federation, and any other exception unchanged. */
    public static Throwable mapException(Throwable exception) {
        String message = String.valueOf(exception.getMessage());
        return switch (exception) {
            case EvictedContentException _ ->
                new MatrixException(
                        503,
                        "ORG.DUNMORE.WEFT_ARCHIVE_UNREACHABLE",
                        "this part of the history is on an archive server, which has not delivered it; retry later",
                        ARCHIVE_RETRY_MILLIS);
            case UnauthorizedException _ -> MatrixException.createForbiddenError(message);
            case RemoteFailureException failure ->
                switch (failure.getReason()) {
                    case NOT_FOUND -> MatrixException.createNotFoundError(message);
                    case FORBIDDEN -> MatrixException.createForbiddenError(message);
                    case UNREACHABLE -> new MatrixException(502, "M_UNKNOWN", message);
                    case IN_PROGRESS -> new MatrixException(503, "M_UNKNOWN", message, CATCH_UP_RETRY_MILLIS);
                    case DISK_FULL -> createDiskFullError(message);
                };
            default -> exception;
        };
    }

    /** Returns the exception with which a stage of a future has failed. */
    public static Throwable unwrapException(Throwable failure) {
        return failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
    }

    /** Returns whether a client would get {@code errorCode} for {@code failure}. */
    public static boolean hasErrorCode(Throwable failure, String errorCode) {
        return mapException(unwrapException(failure)) instanceof MatrixException error
                && error.getErrorCode().equals(errorCode);
    }

    /** Returns the retryable error of a server that may lack {@code subject} after a data loss. */
    public static MatrixException createCatchingUpError(String subject, String advice) {
        return createCatchingUpError(
                "the server is fetching " + subject + " that its disk lacks from other servers; " + advice);
    }

    public static MatrixException createCatchingUpError(String message) {
        return new MatrixException(503, CATCHING_UP, message, CATCH_UP_RETRY_MILLIS);
    }
}
