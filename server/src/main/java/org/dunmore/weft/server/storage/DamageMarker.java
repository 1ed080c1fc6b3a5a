package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that makes the next start check all data, because RocksDB has found damage that was not repaired. */
final class DamageMarker {
    static final String FILE_NAME = "DAMAGED";

    private static final Logger LOG = LoggerFactory.getLogger(DamageMarker.class);

    private DamageMarker() {}

    static boolean isPresent(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    /** Returns whether the file exists now. */
    static boolean createFile(Path directory, StorageException damage) {
        try {
            Files.writeString(directory.resolve(FILE_NAME), damage.getMessage() + "\n");
        } catch (IOException e) {
            LOG.error("cannot record the damage: {}", e.toString());
        }
        return isPresent(directory);
    }

    static void deleteFile(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE_NAME));
    }
}
