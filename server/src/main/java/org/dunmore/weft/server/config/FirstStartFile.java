package org.dunmore.weft.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.slf4j.LoggerFactory;

/** The file that exists from {@code weft init} until the first start. Without it, an empty data directory is a data loss. */
public record FirstStartFile(Path file) {
    /** Returns {@code first-start} in the directory of {@code keyFile}. */
    public static FirstStartFile fromKeyFile(Path keyFile) {
        return new FirstStartFile(keyFile.resolveSibling("first-start"));
    }

    /** Throws {@link ConfigException}. */
    public void createFile() {
        if (Files.notExists(file)) {
            TextFiles.createPublic(file, "This server has never started. Its first start deletes this file.\n");
        }
    }

    /** Returns false also if {@code certificate} replaces an earlier key of the same server name. */
    public boolean isNewServer(ServerCertificate certificate) {
        return certificate.generation() == 1 && Files.exists(file);
    }

    public void deleteFile() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            LoggerFactory.getLogger(FirstStartFile.class)
                    .warn(
                            "cannot delete {}: {}. Delete it, or a wiped data_directory will count as a new one",
                            file,
                            TextFiles.describeFailure(e));
        }
    }
}
