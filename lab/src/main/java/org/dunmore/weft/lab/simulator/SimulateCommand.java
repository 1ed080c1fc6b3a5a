package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ./weft simulate}: replays one seed with a trace, or runs a range of seeds. */
@Command(
        name = "simulate",
        description = "Runs servers under random faults in simulated time, and checks the promises.")
public final class SimulateCommand implements Callable<Integer> {

    private static final class Selection {
        @Option(names = "--seed", paramLabel = "N", description = "Replay one seed, and print its requests and faults.")
        long seed;

        @Option(
                names = "--seeds",
                paramLabel = "A-B",
                description = "Run the seeds from A to B, and print the failures.")
        @Nullable
        String range;
    }

    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    @Option(names = "--threads", paramLabel = "T", description = "Threads for --seeds (default: one for each core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--frames", description = "With --seed, print every frame and the servers' debug log too.")
    private boolean printsFrames;

    @Option(names = "--evictions", description = "Let servers evict history to a reliable and an unreliable archive.")
    private boolean evictsHistory;

    @Option(
            names = "--flapping",
            description =
                    "Instead of the faults, let a thin link flap throughout, with contacts shorter than one pack.")
    private boolean flapsLink;

    private long passedCount;
    private long failedCount;
    private long stepCount;
    private long eventCount;
    private long faultCount;
    private long evictedCount;
    private long simulatedMillis;
    private long maxConvergenceMillis;

    @Override
    public Integer call() {
        Simulation.setDebugLog(printsFrames);
        if (selection.range == null) {
            replaySeed(selection.seed);
        } else {
            SeedRange.parseRange(selection.range).runSeeds(threadCount, seed -> {
                var _ = runSeed(seed, this::createRun);
            });
        }
        System.out.printf(
                Locale.ROOT,
                "%,d seeds passed, %,d failed; %,d steps, %,d events, %,d evicted, %,d faults, %,d simulated seconds; slowest convergence %,d ms%n",
                passedCount,
                failedCount,
                stepCount,
                eventCount,
                evictedCount,
                faultCount,
                simulatedMillis / 1000,
                maxConvergenceMillis);
        return failedCount == 0 ? 0 : 1;
    }

    private SeededRun createRun(long seed) {
        return flapsLink ? new FlappingRun(seed) : new RandomRun(seed, evictsHistory);
    }

    private void replaySeed(long seed) {
        SeededRun run = createRun(seed);
        Simulation simulation = run.getSimulation();
        simulation.setTraceOutput(System.out::println);
        if (printsFrames) {
            simulation.traceFrames();
        }
        runSeed(seed, _ -> run).ifPresent(failure -> {
            simulation.getServers().stream()
                    .filter(SimulatedServer::isRunning)
                    .forEach(server -> traceLogs(simulation, server));
            failure.printStackTrace(System.out);
        });
    }

    private Optional<Throwable> runSeed(long seed, LongFunction<SeededRun> runFactory) {
        try {
            recordSummary(runFactory.apply(seed).runSeed());
            return Optional.empty();
        } catch (RuntimeException | Error e) {
            recordFailure(seed, e);
            return Optional.of(e);
        }
    }

    private synchronized void recordSummary(RandomRun.Summary summary) {
        passedCount++;
        stepCount += summary.stepCount();
        eventCount += summary.eventCount();
        faultCount += summary.faultCount();
        evictedCount += summary.evictedCount();
        simulatedMillis += summary.simulatedMillis();
        maxConvergenceMillis = Math.max(maxConvergenceMillis, summary.convergenceMillis());
    }

    private synchronized void recordFailure(long seed, Throwable failure) {
        failedCount++;
        System.out.println("FAILED ./weft simulate --seed " + seed
                + (flapsLink ? " --flapping" : evictsHistory ? " --evictions" : "") + ": " + failure);
    }

    private static void traceLogs(Simulation simulation, SimulatedServer server) {
        server.getNode().getSuspensions().forEach(suspension -> simulation.writeTrace(() -> server + " " + suspension));
        for (Room room : server.getNode().getRooms().getRooms()) {
            for (int position = 0; position < room.getLength(); position++) {
                StoredEvent event = room.getEvent(position);
                EventBody body = event.getLocalBody();
                simulation.writeTrace(() -> String.format(
                        Locale.ROOT,
                        "%s %.6s [%d] %.6s %s#%d cites %s%s %s %s",
                        server,
                        room.getId(),
                        event.getPosition(),
                        event.getId(),
                        room.getOrigin(event).getCertificate().name(),
                        event.getSequence(),
                        Arrays.toString(event.getParentPositions()),
                        event.hasSignature() ? " signed" : "",
                        body.type(),
                        body.isState() ? body.stateKey() + " " + new String(body.content(), UTF_8) : ""));
            }
        }
    }
}
