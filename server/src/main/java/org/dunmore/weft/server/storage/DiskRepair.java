package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.dunmore.weft.server.config.ConfigException;

/** Opens a server's database, whatever damage it has. docs/recovery.md describes the steps. */
public final class DiskRepair {
    private DiskRepair() {}

    /** Like {@link Database#Database(Path)}, but compares all files with the mirror if damage prevents the opening. */
    public static Database openDatabase(Path directory) {
        try {
            return new Database(directory);
        } catch (StorageException e) {
            if (!e.isDamage()) {
                throw e;
            }
            DamageMarker.createFile(directory, e);
            return new Database(directory);
        }
    }

    /** Throws {@link ConfigException} if a file of a stopped server differs from its intact copy. Changes no file. */
    public static void requireMatchWithMirror(Path directory) throws IOException {
        Database.requireUnlocked(directory);
        List<String> names = new Mirror(directory, _ -> {}).listDamagedFiles();
        if (!names.isEmpty()) {
            throw new ConfigException("these files in " + directory + " are damaged: " + String.join(", ", names)
                    + "; the server repairs them from its mirror after its next start");
        }
    }
}
