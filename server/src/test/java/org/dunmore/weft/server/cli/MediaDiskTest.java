package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;
import static org.dunmore.weft.server.cli.MediaTest.citeFile;
import static org.dunmore.weft.server.cli.MediaTest.downloadFile;
import static org.dunmore.weft.server.cli.MediaTest.uploadFile;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.FileFault;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The media directory on a second file system, with other programs' files, and in a restore. */
@Tag("slow")
class MediaDiskTest extends FederationFixture {
    private static final byte[] CONTENT = MediaTest.createContent(1000);

    @TempDir(factory = SharedMemory.class)
    Path secondDisk;

    @ParameterizedTest
    @ValueSource(strings = {"media", "media/uploads", "media/cache"})
    void linkToAnotherFileSystemServesRepairsAndSurvivesARestore(String linkName) throws Exception {
        Path link = directory.resolve("north/data").resolve(linkName);
        Files.createDirectories(link.getParent());
        Files.createSymbolicLink(link, secondDisk);
        JsonClient bob = addSouth();
        String uri = sendFile(alice);
        awaitEqualRooms();
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);

        FileFault.TRUNCATION.damageFile(locateFile("uploads", uri), 500);
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
        waitUntil(() -> runOn("north", "doctor").contains("repaired: media/uploads/"));

        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("south");
        federation.stopServer("north");
        Files.delete(locateFile("uploads", uri));
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        assertThat(link).isSymbolicLink();
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void commandsIgnoreTheFilesOfOtherPrograms() throws Exception {
        String uri = sendFile(alice);
        for (String name : List.of(
                "north/data",
                "north/data/mirror",
                "north/data/media/uploads",
                "north/data/media/cache",
                "root/issued")) {
            addForeignEntries(directory.resolve(name));
        }
        assertThat(runOn("north", "backup", directory.resolve("backup"))).contains("uploaded files: 1");
        addForeignEntries(directory.resolve("backup"));
        addForeignEntries(directory.resolve("backup/media/uploads"));
        federation.stopServer("north");

        assertThat(runOn("north", "verify")).contains("uploaded files: 1");
        assertThat(runOn("north", "restore", directory.resolve("backup"))).doesNotContain("Warning");
        federation.startServer("north");

        assertThat(downloadFile(addSouth(), uri).body()).isEqualTo(CONTENT);
        assertThat(LocalFederation.runCommand("federation", "list", "--dir", federation.getRootDirectory()))
                .contains("south");
        assertThat(directory.resolve("north/data/media/uploads/Thumbs.db")).exists();
    }

    @Test
    void restoreKeepsCachedAndDamagedFilesUnlessTheBackupHasErasedThem() throws Exception {
        JsonClient bob = addSouth();
        String keptUri = sendFile(bob);
        String erasedUri = uploadFile(bob, CONTENT);
        String eventId = citeFile(bob, roomId, erasedUri);
        awaitEqualRooms();
        downloadFile(alice, keptUri);
        downloadFile(alice, erasedUri);
        Path erasedFile = locateFile("cache", erasedUri);
        byte[] erasedBytes = Files.readAllBytes(erasedFile);
        runOn("north", "backup", directory.resolve("older"));
        bob.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        waitUntil(() -> Files.notExists(erasedFile));
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("south");
        federation.stopServer("north");
        // The data directory becomes a snapshot from before the erasure.
        Path data = directory.resolve("north/data");
        Path media = Files.move(data.resolve("media"), directory.resolve("media"));
        DataDirectories.deleteDirectory(data);
        DataDirectories.copyFiles(directory.resolve("older"), data);
        Files.move(media, data.resolve("media"));
        Files.write(erasedFile, erasedBytes);
        Path damagedFile =
                Files.write(Files.createDirectory(data.resolve("media/damaged")).resolve("A".repeat(43)), CONTENT);

        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        assertThat(downloadFile(alice, keptUri).body()).isEqualTo(CONTENT);
        assertThat(damagedFile).exists();
        assertThat(erasedFile).doesNotExist();
    }

    @Test
    void uploadSurvivesTheWaitForAnUnreachableReplica() throws Exception {
        addSouth();
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("south");
        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        assertThat(downloadFile(alice, uploadFile(alice, CONTENT)).body()).isEqualTo(CONTENT);
    }

    private String sendFile(JsonClient user) throws Exception {
        String uri = uploadFile(user, CONTENT);
        citeFile(user, roomId, uri);
        return uri;
    }

    private Path locateFile(String directoryName, String uri) {
        return directory
                .resolve("north/data/media")
                .resolve(directoryName)
                .resolve(uri.substring(uri.lastIndexOf('/') + 1));
    }

    private static void addForeignEntries(Path parent) throws IOException {
        for (String name : List.of("@eaDir", "lost+found")) {
            Files.createDirectories(parent.resolve(name).resolve("inner"));
        }
        for (String name : List.of(".DS_Store", "Thumbs.db", "._key.crt", "._000008.sst", "._1.values")) {
            Files.write(parent.resolve(name), new byte[] {0, 5, -1});
        }
    }

    static final class SharedMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "weft-test-");
        }
    }
}
