package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.dunmore.weft.lab.cluster.Cluster;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.load.Accounts;
import org.dunmore.weft.lab.load.RunClock;
import org.dunmore.weft.lab.network.Commands;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code ./weft scenario run}. */
@Command(
        name = "run",
        description = "Runs a scenario, checks the promises and writes a report. Exits with 1 on a violation.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required parameters.
final class RunCommand implements Callable<Integer> {
    private static final int MAX_PRINTED_VIOLATIONS = 20;

    @Mixin
    private ScenarioOptions scenarioOptions;

    @Option(
            names = "--report",
            required = true,
            paramLabel = "OUT.json",
            description = "The report that host 0 writes.")
    private Path reportFile;

    @Option(
            names = "--keep",
            description = "Keep the run record and the servers' directories. A failed run keeps them too.")
    private boolean keepDirectory;

    @Option(names = "--pin-cores", description = "Pin each server to one core.")
    private boolean pinCores;

    @Option(
            names = "--no-installer-window",
            description =
                    "Leave Linux's initial TCP window on the links, as on a machine without the installer's service.")
    private boolean omitInstallerWindow;

    @Option(
            names = "--state-link-rates",
            description = "State the rates of each site's fastest link in its servers' configuration.")
    private boolean stateLinkRates;

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "An option for each server's JVM, such as a profiler.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--sync-clients",
            paramLabel = "N|all",
            description = "The syncing users of each server (default: 1).")
    private String syncClients = "1";

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "LIST",
            description = "The addresses of all hosts of a multi-host run.")
    private List<String> hosts = new ArrayList<>();

    @Option(names = "--host-index", paramLabel = "I", description = "This host's index in --hosts.")
    private int hostIndex = -1;

    @Option(
            names = "--barrier-port",
            paramLabel = "PORT",
            description = "Host 0's port for the other runners (default: 9100).")
    private int barrierPort = 9100;

    @Option(names = "--dedicated-coordinator", description = "Host 0 runs no servers.")
    private boolean hasDedicatedCoordinator;

    @Option(
            names = "--no-checker",
            description = "Do not read the rooms back or run the checker. Awaits still compare digests.")
    private boolean skipsChecker;

    @Option(
            names = "--require-split-delivery",
            description = "Count late delivery within a side of a split as a violation. It needs an idle host.")
    private boolean requiresSplitDelivery;

    @Option(names = "--concurrent-fills", description = "Run consecutive fill steps at the same time.")
    private boolean runsFillsConcurrently;

    @Option(
            names = "--pending-attachments",
            paramLabel = "MB",
            description = "Upload files on the first side of the first cut, and request them on the others during it.")
    private int attachmentMegabytes;

    @Option(names = "--external-links", description = "The network between the hosts provides the scenario's links.")
    private boolean externalLinks;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = readScenario();
        if (attachmentMegabytes < 0) {
            throw new IllegalArgumentException(
                    "--pending-attachments is " + attachmentMegabytes + ", expected at least 0");
        }
        ScenarioRun.Options options = new ScenarioRun.Options(
                parseSyncClients(),
                runsFillsConcurrently,
                !skipsChecker,
                attachmentMegabytes * 1_000_000L,
                requiresSplitDelivery);

        Checker checker = Checker.findChecker();
        Files.createDirectories(requireNonNull(reportFile.toAbsolutePath().getParent()));
        Files.deleteIfExists(reportFile);
        Path directory = Files.createTempDirectory("weft-run-");
        System.out.println("run directory " + directory);

        ObjectNode report = runScenario(scenario, checker, directory, options);
        if (scenario.cluster().hostIndex == 0) {
            JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(reportFile, report);
        }
        JsonNode violations = report.required("violations");
        violations
                .valueStream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(violation -> System.out.println("violation " + violation));
        if (violations.isEmpty() && !keepDirectory) {
            Commands.runCommand("rm", "-rf", directory.toString());
        }
        System.out.println("violations " + violations.size());
        System.out.println("heal_seconds " + report.required("heal_seconds"));
        return violations.isEmpty() ? 0 : 1;
    }

    private Scenario readScenario() throws IOException {
        Scenario scenario = scenarioOptions.readScenario();
        ClusterSpec spec = scenario.cluster();
        if (hosts.isEmpty() ? hostIndex != -1 : hostIndex < 0 || hostIndex >= hosts.size()) {
            throw new IllegalArgumentException(
                    "--hosts needs --host-index, an index into its list, and --host-index needs --hosts");
        }
        spec.hosts = hosts;
        spec.hasDedicatedCoordinator = hasDedicatedCoordinator;
        if (spec.countServerHosts() < 1 || spec.countServerHosts() > spec.serverCount) {
            throw new IllegalArgumentException("--hosts and --dedicated-coordinator leave %d hosts for %d servers"
                    .formatted(spec.countServerHosts(), spec.serverCount));
        }
        if (!spec.links.isEmpty() && hosts.isEmpty() == externalLinks) {
            throw new IllegalArgumentException(
                    "the scenario has 'links': with --hosts, shape the network between the hosts and pass --external-links; without, omit it");
        }
        if (!hosts.isEmpty()
                && scenario.steps().stream()
                        .anyMatch(step -> step instanceof Step.ChangeLink || step instanceof Step.Interrupt)) {
            throw new IllegalArgumentException(
                    "the scenario has a 'link' or 'interrupt' step, which cannot run with --hosts");
        }
        spec.links = externalLinks ? List.of() : spec.links;
        spec.hostIndex = Math.max(0, hostIndex);
        spec.pinToOneCore = pinCores;
        spec.useInstallerWindow = !omitInstallerWindow;
        spec.stateLinkRates = stateLinkRates;
        spec.jvmOptions = jvmOptions;
        return scenario;
    }

    private int parseSyncClients() {
        if (!syncClients.matches("all|[1-9]\\d{0,8}")) {
            throw new IllegalArgumentException(
                    "--sync-clients is '" + syncClients + "', expected a positive integer or 'all'");
        }
        return syncClients.equals("all") ? Integer.MAX_VALUE : Integer.parseInt(syncClients);
    }

    private ObjectNode runScenario(Scenario scenario, Checker checker, Path directory, ScenarioRun.Options options)
            throws IOException, InterruptedException {
        ClusterSpec spec = scenario.cluster();
        RunClock clock = new RunClock();
        try (HostGroup group = new HostGroup(hosts, spec.hostIndex, barrierPort, clock)) {
            group.connectToCoordinator();
            try {
                String settings = List.of(scenario.source(), hosts, hasDedicatedCoordinator, options)
                        .toString();
                if (Set.copyOf(group.gatherValues(settings, String.class)).size() > 1) {
                    throw new IllegalArgumentException("the hosts have different scenario files or options");
                }
                long startMicros = group.awaitBarrier();
                ObjectNode report;
                try (Cluster cluster = Cluster.launchCluster(spec, directory.resolve("cluster"));
                        Accounts accounts =
                                new Accounts(scenario.population(), cluster.getServers(), spec.listLocalIndexes());
                        AdminClient admin = new AdminClient()) {
                    RunContext context = new RunContext(scenario, cluster, group, clock, accounts, admin);
                    context.printProgress("started " + spec.listLocalIndexes().size() + " servers");
                    try {
                        report = new ScenarioRun(context, directory).runScenario(startMicros, options);
                    } catch (IllegalStateException | CompletionException exception) {
                        String crashes = String.join("\n", cluster.describeCrashes());
                        throw new IOException((exception.getMessage() + "\n" + crashes).strip(), exception);
                    }
                }
                if (options.runsChecker()) {
                    System.out.println("checking the promises");
                    Checker.addFindings(group.gatherValues(checker.checkRun(directory), ObjectNode.class), report);
                }
                return report;
            } catch (IOException | RuntimeException exception) {
                group.reportFailure(exception);
                throw exception;
            }
        }
    }
}
