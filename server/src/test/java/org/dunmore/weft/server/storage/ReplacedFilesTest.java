package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The database that a restore has replaced. */
class ReplacedFilesTest {
    @TempDir
    Path directory;

    /** The move fails as it does out of a mount point. */
    @Test
    @ExpectedToFail(value = "a purge leaves no erased text in data_directory", withExceptions = AssertionError.class)
    void previousDataThatCannotLeaveTheDataDirectoryOutlastsAPurge() throws IOException {
        Path data = directory.resolve("data");
        new Database(data).close();
        Files.writeString(
                Files.createDirectory(StoreRebuild.getReplacedDirectory(data)).resolve("000001.sst"), "rows");
        Path target = Files.createFile(directory.resolve("file")).resolve("previous");
        Path previous = requireNonNull(DiskRepair.moveReplacedFiles(data, target));

        try (Database database = new Database(data)) {
            database.purgeDeletedData();
        }

        assertThat(previous).isNotEmptyDirectory();
    }
}
