package org.dunmore.weft.lab.hostile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.lab.cluster.SkewedClock;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A server process that attacks from when the file {@code start-attacks} exists, and goes offline when {@code stop-attacks} does. */
@Command(name = "hostile", description = "Runs a server that misbehaves toward the other servers of a lab cluster.")
@SuppressWarnings("NullAway.Init") // Picocli sets the options.
public final class HostileMain implements Callable<Void> {
    private static final long STOP_POLL_MILLIS = 5;

    @Option(names = "--config", required = true, paramLabel = "FILE")
    private Path configFile;

    @Option(names = "--behavior", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
    private Behavior behavior;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HostileMain()).execute(arguments));
    }

    @Override
    public Void call() throws InterruptedException {
        Server server = Server.start(
                ServerConfig.load(configFile),
                new SkewedClock(),
                (node, setup) -> new HostileProtocol(
                        behavior,
                        node,
                        setup.identity(),
                        setup.time(),
                        new SplittableRandom(),
                        this::readAttackedRoomId));
        while (!isStopRequested()) {
            Thread.sleep(STOP_POLL_MILLIS);
        }
        // As an honest server it would deliver what it has withheld at any later time, such as during the run's audit.
        server.close();
        // The cluster would report an exit as a crash.
        Thread.currentThread().join();
        return null;
    }

    private boolean isStopRequested() {
        return Files.exists(configFile.resolveSibling("stop-attacks"));
    }

    private @Nullable RoomId readAttackedRoomId() {
        Path startFile = configFile.resolveSibling("start-attacks");
        if (!Files.exists(startFile) || isStopRequested()) {
            return null;
        }
        try {
            return RoomId.parse(Files.readString(startFile).strip());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
