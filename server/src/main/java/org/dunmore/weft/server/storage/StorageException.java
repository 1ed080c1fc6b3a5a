package org.dunmore.weft.server.storage;

/** The storage engine could not open, read or write the data directory. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    StorageException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
