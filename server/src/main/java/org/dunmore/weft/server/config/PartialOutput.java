package org.dunmore.weft.server.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary directory beside a command's output, so that the output itself is never incomplete. It is deleted when it is
 * closed, on SIGINT or SIGTERM, and after a crash by the next instance in the same parent directory.
 */
public final class PartialOutput implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PartialOutput.class);
    private static final String INFIX = ".partial-";
    private static final String LOCK_NAME = ".weft-lock";
    private static final int UNWIND_TIMEOUT_SECONDS = 3;

    /** To test the lock of one of these would release it. */
    private static final Set<Path> OWN_NAMES = ConcurrentHashMap.newKeySet();

    private final Path target;
    private final Path directory;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread writer = Thread.currentThread();
    private final Thread shutdownHook = new Thread(this::abortOutput);
    private @Nullable FileChannel lockFile;

    /** Also creates the missing parents of {@code target}. */
    public PartialOutput(Path target) throws IOException {
        this.target = target.toAbsolutePath();
        Path parent = requireNonNull(this.target.getParent());
        DurableFiles.createDirectories(parent);
        deleteAbandoned(parent);
        directory = Files.createTempDirectory(parent, target.getFileName() + INFIX);
        OWN_NAMES.add(directory.getFileName());
        try {
            Runtime.getRuntime().addShutdownHook(shutdownHook);
            lockFile =
                    FileChannel.open(directory.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            lockFile.lock();
            // Other processes ignore the file while it is empty, because it may not be locked yet.
            lockFile.write(ByteBuffer.allocate(1));
            lockFile.force(true);
        } catch (IOException e) {
            close();
            throw DurableFiles.addPath(e, target);
        }
    }

    /** Deletes the directories in {@code parent} whose process has ended. A failure is only logged. */
    public static void deleteAbandoned(Path parent) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent, "*" + INFIX + "[0-9]*")) {
            for (Path entry : entries) {
                if (!OWN_NAMES.contains(entry.getFileName()) && isAbandoned(entry)) {
                    deleteDirectory(entry);
                }
            }
        } catch (NoSuchFileException _) {
            // The parent does not exist, or another process is deleting the same directory.
        } catch (IOException e) {
            LOG.warn("cannot delete the partial output of an interrupted command in {}: {}", parent, e.toString());
        }
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the path for an output that is a single file. */
    public Path getFile() {
        return directory.resolve(target.getFileName());
    }

    /** Durably renames {@link #getFile} to the target, which must not exist. */
    public void publishFile() throws IOException {
        DurableFiles.syncPath(getFile());
        DurableFiles.renamePath(getFile(), target);
    }

    /** Durably renames {@link #getDirectory} to the target, which must not exist. */
    public void publishDirectory() throws IOException {
        // In the other order, a crash would leave a directory that never counts as abandoned.
        DurableFiles.renamePath(directory, target);
        Files.delete(target.resolve(LOCK_NAME));
    }

    @Override
    public void close() throws IOException {
        try (var _ = lockFile) {
            deleteDirectory(directory);
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The hook is running.
        } finally {
            OWN_NAMES.remove(directory.getFileName());
            closed.countDown();
        }
    }

    /** The interrupt fails the writer's next sync. A writer in a long native call is not awaited. */
    private void abortOutput() {
        writer.interrupt();
        try {
            if (!closed.await(UNWIND_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                deleteDirectory(Files.move(directory, Path.of(directory + "0")));
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("cannot delete {}: {}", directory, e.toString());
        }
    }

    private static boolean isAbandoned(Path entry) throws IOException {
        Path lock = entry.resolve(LOCK_NAME);
        if (Files.isSymbolicLink(entry) || lock.toFile().length() == 0) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(lock)) {
            return channel.tryLock(0, Long.MAX_VALUE, true) != null;
        }
    }

    /** The lock file goes last, so that an interrupted deletion is repeated. */
    private static void deleteDirectory(Path path) throws IOException {
        if (Files.exists(path)) {
            try (Stream<Path> entries = Files.walk(path)) {
                for (Path entry : entries.sorted(Comparator.reverseOrder()).toList()) {
                    Files.deleteIfExists(entry);
                }
            }
        }
    }
}
