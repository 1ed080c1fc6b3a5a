package org.dunmore.weft.core.codec;

/** Bytes or fields that break a format or structural rule. The message names the rule. */
public class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MalformedDataException(String message) {
        super(message);
    }

    public MalformedDataException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Throws an instance with the message {@code violation} unless {@code condition} holds. */
    public static void requireRule(boolean condition, String violation) {
        if (!condition) {
            throw new MalformedDataException(violation);
        }
    }
}
