package org.dunmore.weft.server.storage;

import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The storage engine could not open, read or write the data directory. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    StorageException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }

    /** Returns whether a file is damaged or missing, as opposed to a lack of space, descriptors or permissions. */
    public boolean isDamage() {
        String message = String.valueOf(getMessage());
        if (message.contains("Too many open files") || message.contains("Permission denied")) {
            return false;
        }
        return getCause() instanceof DamagedFileException
                || message.contains("Input/output error")
                || (getCause() instanceof RocksDBException failure
                        && failure.getStatus() != null
                        && (failure.getStatus().getCode() == Status.Code.Corruption
                                || message.contains("No such file or directory")));
    }
}
