package org.dunmore.weft.server.storage;

import java.io.IOException;

/** A data file is missing, too short, or fails a checksum. */
final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1L;

    DamagedFileException(String message) {
        super(message);
    }
}
