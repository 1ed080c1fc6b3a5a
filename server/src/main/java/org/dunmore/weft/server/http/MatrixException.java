package org.dunmore.weft.server.http;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Ends a request with an HTTP status and an error object of the Matrix specification. */
public final class MatrixException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int status;
    private final String errorCode;
    private final long retryAfterMillis;
    private @Nullable String flagName;

    public MatrixException(int status, String errorCode, String message) {
        this(status, errorCode, message, 0);
    }

    public MatrixException(int status, String errorCode, String message, long retryAfterMillis) {
        super(message, null, false, false);
        this.status = status;
        this.errorCode = errorCode;
        this.retryAfterMillis = retryAfterMillis;
    }

    public static MatrixException createForbiddenError(String message) {
        return new MatrixException(403, "M_FORBIDDEN", message);
    }

    public static MatrixException createExclusiveError(String message) {
        return new MatrixException(400, "M_EXCLUSIVE", message);
    }

    public static MatrixException createNotFoundError(String message) {
        return new MatrixException(404, "M_NOT_FOUND", message);
    }

    public static MatrixException createInvalidParameterError(String message) {
        return new MatrixException(400, "M_INVALID_PARAM", message);
    }

    public static MatrixException createMissingParameterError(String name) {
        return new MatrixException(400, "M_MISSING_PARAM", "parameter " + name + " is required");
    }

    public static MatrixException createBadJsonError(String message) {
        return new MatrixException(400, "M_BAD_JSON", message);
    }

    public static MatrixException createTooLargeError(String message) {
        return new MatrixException(413, "M_TOO_LARGE", message);
    }

    public static MatrixException createLimitExceededError(String message, long retryAfterMillis) {
        return new MatrixException(429, "M_LIMIT_EXCEEDED", message, retryAfterMillis);
    }

    /** Adds the property {@code name} with the value true to the error object, and returns this exception. */
    public MatrixException withFlag(String name) {
        flagName = name;
        return this;
    }

    public String getErrorCode() {
        return errorCode;
    }

    public Response toResponse() {
        ObjectNode error =
                JsonNodeFactory.instance.objectNode().put("errcode", errorCode).put("error", getMessage());
        if (flagName != null) {
            error.put(flagName, true);
        }
        if (retryAfterMillis == 0) {
            return Response.fromJson(error).withStatus(status);
        }
        return Response.fromJson(error.put("retry_after_ms", retryAfterMillis))
                .withStatus(status)
                .withHeader("retry-after", Long.toString(Math.ceilDiv(retryAfterMillis, 1000)));
    }
}
