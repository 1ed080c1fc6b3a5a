package org.dunmore.weft.server.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.dunmore.weft.server.config.ConfigException;

/** Keeps a command under {@code sudo} from creating files that the server's own user cannot open. */
final class FileOwnership {
    private static final String ROOT_USER = "root";

    private FileOwnership() {}

    /** Fails if this process is root and another user owns {@code path}, or its nearest existing ancestor. */
    static void rejectRootUnlessOwner(Path path) {
        if (!ROOT_USER.equals(System.getProperty("user.name"))) {
            return;
        }
        Path existingPath = path.toAbsolutePath().normalize();
        while (!Files.exists(existingPath)) {
            existingPath = requireNonNull(existingPath.getParent());
        }
        try {
            String owner = Files.getOwner(existingPath).getName();
            if (!owner.equals(ROOT_USER)) {
                throw new ConfigException(existingPath + " belongs to the user " + owner
                        + ", who could not use files that root creates there; run the command with \"sudo -u " + owner
                        + "\"");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
