package org.dunmore.weft.server.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.admin.ServerStatus;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.PartialOutput;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.config.TextFiles;
import org.dunmore.weft.server.media.MediaDirectory;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.DataVerifier;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.DiskRepair;
import org.dunmore.weft.server.storage.OverlayStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** The commands that copy or check a data directory. */
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
abstract class DataCommand implements Callable<Integer> {
    /** The exit code of a backup or a verification that is complete except for uploads. */
    static final int MISSING_UPLOADS_EXIT_CODE = 3;

    private static final int MAX_NAMED_UPLOAD_COUNT = 10;

    @Spec
    CommandSpec spec;

    @Mixin
    ConfigOption configOption;

    private int exitCode;

    @Override
    public final Integer call() throws IOException {
        spec.commandLine().getOut().println(executeCommand(configOption.loadConfig()));
        return exitCode;
    }

    /** Returns the message for the operator. */
    abstract String executeCommand(ServerConfig config) throws IOException;

    static String verifyDirectory(Path directory, MediaDirectory media, ServerConfig config) throws IOException {
        return verifyDirectory(directory, media, config, DataVerifier.Signatures.ALL);
    }

    static String verifyDirectory(
            Path directory, MediaDirectory media, ServerConfig config, DataVerifier.Signatures signatures)
            throws IOException {
        TrustRoot trustRoot = PemFiles.readTrustRoot(config);
        String content = DataVerifier.verifyDirectory(
                directory, PemFiles.readIdentity(config, trustRoot), trustRoot, signatures);
        int uploadCount = media.verifyUploads();
        return uploadCount == 0 ? content : content + " (uploaded files: " + uploadCount + ")";
    }

    /** Returns the uploads which the database in {@code directory} lists but has no file for. */
    static List<MediaId> listMissingUploads(Path directory, ServerConfig config) {
        try (Database database = Database.openForSalvage(directory)) {
            return new MediaDirectory(directory).listMissingUploads(new OverlayStore(database), config.media());
        }
    }

    /** Returns a line that names the uploads {@code ids}, or "". */
    static String describeMissingUploads(List<MediaId> ids) {
        return ids.isEmpty()
                ? ""
                : "\nWarning: " + ids.size() + " uploaded files are missing from media/uploads or damaged, such as "
                        + ids.subList(0, Math.min(ids.size(), MAX_NAMED_UPLOAD_COUNT))
                        + "; copy them from another backup, or they stay lost unless another server has them";
    }

    /** Like {@link #describeMissingUploads}, and also sets the exit code unless {@code ids} is empty. */
    final String reportMissingUploads(List<MediaId> ids) {
        exitCode = ids.isEmpty() ? 0 : MISSING_UPLOADS_EXIT_CODE;
        return describeMissingUploads(ids);
    }

    /** Without this, a directory that cannot be searched would seem to hold no database. */
    static void requireAccess(Path directory) {
        if (!Files.notExists(directory.resolve("CURRENT"))
                && !Files.isReadable(directory.resolve("CURRENT"))
                && !Files.isRegularFile(directory)) {
            throw new ConfigException("the user " + System.getProperty("user.name") + " has no permission to read "
                    + directory + "; change its owner with \"chown -R\"");
        }
    }

    /** Like {@link Path#toRealPath}, but the path, or the target of a link in it, need not exist. */
    static Path resolveLinks(Path path) throws IOException {
        Path absolute = path.toAbsolutePath();
        if (!Files.notExists(absolute)) {
            return absolute.toRealPath();
        }
        return Files.isSymbolicLink(absolute)
                ? resolveLinks(absolute.resolveSibling(Files.readSymbolicLink(absolute)))
                : resolveLinks(requireNonNull(absolute.getParent()))
                        .resolve(absolute.getFileName())
                        .normalize();
    }

    @Command(name = "verify", description = "Checks every checksum, hash, signature and verdict of a stopped server.")
    static final class Verify extends DataCommand {
        @Override
        String executeCommand(ServerConfig config) throws IOException {
            FileOwnership.rejectRootUnlessOwner(config.dataDirectory());
            requireAccess(config.dataDirectory());
            DiskRepair.requireMatchWithMirror(config.dataDirectory());
            String content =
                    verifyDirectory(config.dataDirectory(), new MediaDirectory(config.dataDirectory()), config);
            DataVerifier.requireReadableRows(config.dataDirectory());
            return "Verified " + content + reportMissingUploads(listMissingUploads(config.dataDirectory(), config));
        }
    }

    @Command(
            name = "accept-withheld-rows",
            description = "Unlocks the accounts that disk damage has locked, with their last readable passwords.")
    static final class AcceptWithheldRows extends DataCommand {
        @Override
        String executeCommand(ServerConfig config) {
            int rowCount = JsonClient.forAdminApi(config)
                    .post("/withheld_rows/accept", Map.of())
                    .path("row_count")
                    .asInt();
            return "Accepted " + rowCount
                    + " rows of accounts, aliases and the room directory. They may be outdated: repeat each"
                    + " recent password change, suspension and deactivation. The affected users must log in again";
        }
    }

    @Command(name = "backup", description = "Copies a running server's data to a new directory and verifies the copy.")
    static final class Backup extends DataCommand {
        private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(30);
        private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

        @Parameters(paramLabel = "DIRECTORY")
        Path target;

        @Override
        String executeCommand(ServerConfig config) throws IOException {
            FileOwnership.rejectRootUnlessOwner(config.dataDirectory());
            TextFiles.requireAbsent(target);
            if (resolveLinks(target).startsWith(resolveLinks(config.dataDirectory()))) {
                throw new ConfigException(target + " is inside data_directory, so it would be lost with the data");
            }
            // Reports a stopped server or a wrong token before the copy of the uploads.
            requireSameRelease(sendAfterRepair(config, admin -> admin.get("/status")));
            try (PartialOutput output = new PartialOutput(target)) {
                Path staging = output.getDirectory();
                MediaDirectory media = new MediaDirectory(config.dataDirectory());
                // An erasure after the checkpoint deletes a file that the checkpoint lists.
                media.copyUploads(staging);
                DataDirectories.moveFiles(createCheckpoint(config), staging);
                media.copyUploads(staging);
                Database.purgeBackup(staging);
                try (Database database = Database.openForSalvage(staging)) {
                    new MediaDirectory(staging).deleteErasedCopies(media, new OverlayStore(database), config.media());
                }
                String content = verifyDirectory(
                        staging, new MediaDirectory(staging), config, DataVerifier.Signatures.CHAIN_ENDS);
                List<MediaId> lostIds = listLostUploads(config, staging);
                output.publishDirectory();
                return "Saved " + content + " in " + target + reportMissingUploads(lostIds);
            }
        }

        /** The backup is rewritten in this release's format, which an earlier release cannot restore. */
        private static void requireSameRelease(JsonNode status) {
            String release = status.path("release").stringValue(ServerStatus.UNREPORTED_RELEASE);
            if (!release.equals(Release.CURRENT.toString())) {
                throw new ConfigException("the running server is Weft " + release + " and this command "
                        + Release.CURRENT + "; take the backup with the \"weft\" of the server's release");
            }
        }

        /** Lists the uploads that {@code staging} lacks, except those that the server has erased since the checkpoint. */
        private List<MediaId> listLostUploads(ServerConfig config, Path staging) throws IOException {
            List<MediaId> missingIds = listMissingUploads(staging, config);
            if (missingIds.isEmpty()) {
                return missingIds;
            }
            Path checkpoint = createCheckpoint(config);
            try (Database database = Database.openForSalvage(checkpoint)) {
                Set<MediaId> listedIds =
                        Set.copyOf(MediaDirectory.listEntryIds(new OverlayStore(database), config.media()));
                return missingIds.stream().filter(listedIds::contains).toList();
            } finally {
                DataDirectories.deleteDirectory(checkpoint);
            }
        }

        /** Repeats {@code request} while the server reloads or rebuilds its database because of damage. */
        private JsonNode sendAfterRepair(ServerConfig config, Function<JsonClient, JsonNode> request) {
            JsonClient admin = JsonClient.forAdminApi(config);
            try {
                return request.apply(admin);
            } catch (ConfigException e) {
                if (!DiskRepair.isRepairPending(config.dataDirectory())) {
                    throw e;
                }
            }
            spec.commandLine().getErr().println("The database is damaged; waiting for a running server to repair it");
            for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(POLL_INTERVAL.toNanos())) {
                try {
                    return request.apply(admin);
                } catch (ConfigException e) {
                    if (System.nanoTime() - startNanos > REBUILD_TIMEOUT.toNanos()
                            || Thread.currentThread().isInterrupted()) {
                        throw e;
                    }
                }
            }
        }

        private Path createCheckpoint(ServerConfig config) {
            String name = sendAfterRepair(config, admin -> admin.postWithoutTimeout("/checkpoints"))
                    .path("name")
                    .asString();
            if (!name.matches(Database.CHECKPOINT_PREFIX + "[0-9]+")) {
                throw new ConfigException("admin.listen is not the address of a Weft server");
            }
            return config.dataDirectory().resolve(name);
        }
    }
}
