package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.lab.simulator.ReportFixture.findReport;
import static org.dunmore.weft.lab.simulator.ReportFixture.getNamesByUserId;
import static org.dunmore.weft.lab.simulator.ReportFixture.publishUsers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.report.ListedUser;
import org.dunmore.weft.federation.report.ReportedServer;
import org.dunmore.weft.federation.report.ReportedServer.Contact;
import org.dunmore.weft.federation.report.ServerHealth;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Status reports and user lists among servers that share no room. */
@Tag("slow")
class ReportTest {
    private static final long TIMEOUT_MILLIS = 120_000;
    private static final long IDLE_MILLIS = 600_000;
    private static final ServerHealth FULL_DISK = new ServerHealth(5000, 20, 0, new ServerHealth.Damage(1, 0, 2));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void eachSideOfASplitShowsExactlyTheOtherAsUnreachable(long seed) {
        ReportFixture fixture = new ReportFixture(seed, 6, 3);
        fixture.servers.get(7).setBehindNat(true);
        fixture.startServers();
        fixture.simulation.runFor(IDLE_MILLIS);
        List<SimulatedServer> camp = fixture.sites.get(3 + (int) (seed % 3));
        List<SimulatedServer> others = fixture.listOthers(camp);
        long cutMillis = others.getFirst().getProcess().getWallMillis();

        fixture.simulation.getNetwork().cutGroups(camp, others);

        fixture.waitUntil(
                () -> fixture.hasContact(others, camp, Contact.UNREACHABLE)
                        && fixture.hasContact(camp, others, Contact.UNREACHABLE)
                        && fixture.hasContact(others, others, Contact.REACHABLE)
                        && fixture.hasContact(camp, camp, Contact.REACHABLE),
                TIMEOUT_MILLIS);
        assertThat(findReport(others.getFirst(), camp.getFirst()).lastContactMillis())
                .isBetween(cutMillis, cutMillis + TIMEOUT_MILLIS);
        fixture.simulation.runFor(IDLE_MILLIS);
        fixture.simulation.getNetwork().healNetwork();
        fixture.awaitContact(fixture.servers, fixture.servers, Contact.REACHABLE, TIMEOUT_MILLIS);
    }

    @Test
    @ExpectedToFail(value = "reports carry no time", withExceptions = AssertionError.class)
    void outageThatBeganWhileTheObserverWasDownIsDatedFromItsStart() {
        ReportFixture fixture = new ReportFixture(1, 1, 3);
        fixture.startServers();
        SimulatedServer observer = fixture.servers.getFirst();
        SimulatedServer subject = fixture.servers.getLast();
        observer.kill();
        long stopMillis = subject.getProcess().getWallMillis();
        subject.kill();
        fixture.simulation.runFor(IDLE_MILLIS);

        observer.start();
        fixture.awaitContact(List.of(observer), List.of(subject), Contact.UNREACHABLE, TIMEOUT_MILLIS);

        assertThat(findReport(observer, subject).lastContactMillis())
                .isBetween(stopMillis, stopMillis + TIMEOUT_MILLIS);
    }

    @Test
    void noServerShowsAsUnreachableAfterASimultaneousFirstStart() {
        ReportFixture fixture = new ReportFixture(1, 2, 64);
        fixture.simulation.startServers();

        fixture.waitUntil(
                () -> {
                    fixture.servers.forEach(observer -> assertThat(observer.getNode()
                                    .getReports()
                                    .getServersByName()
                                    .values())
                            .noneMatch(report -> report.contact() == Contact.UNREACHABLE));
                    return fixture.hasContact(fixture.servers, fixture.servers, Contact.REACHABLE);
                },
                IDLE_MILLIS);
    }

    @Test
    void lastReportAndContactOfAStoppedServerSurviveARestartOfTheObserver() {
        ReportFixture fixture = startCamps();
        SimulatedServer observer = fixture.servers.getFirst();
        SimulatedServer subject = fixture.servers.getLast();
        subject.getProcess().setStorageAvailable(false);
        subject.getProcess().runTask(() -> subject.getNode().getReports().recordHealth(FULL_DISK));
        fixture.waitUntil(() -> findReport(observer, subject).health().equals(FULL_DISK), TIMEOUT_MILLIS);
        subject.cutPower();
        fixture.awaitContact(List.of(observer), List.of(subject), Contact.UNREACHABLE, TIMEOUT_MILLIS);
        ReportedServer expected = findReport(observer, subject);
        fixture.simulation.runFor(IDLE_MILLIS);

        observer.kill();
        observer.start();
        fixture.simulation.runFor(TIMEOUT_MILLIS);

        assertThat(findReport(observer, subject)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"restore", "wipe", "new key"})
    void serverReplacesItsReportsAfterADataLoss(String loss) {
        ReportFixture fixture = startCamps();
        SimulatedServer observer = fixture.servers.getFirst();
        SimulatedServer subject = fixture.servers.getLast();
        SimulatedServer.Snapshot snapshot = subject.takeSnapshot();
        int otherUserCount = fixture.servers.size() - 2;
        publishUsers(subject, fixture.createUsers(300));
        subject.getProcess().runTask(() -> subject.getNode().getReports().recordHealth(FULL_DISK));
        fixture.waitUntil(
                () -> getNamesByUserId(observer).size() == otherUserCount + 300
                        && findReport(observer, subject).health().equals(FULL_DISK),
                TIMEOUT_MILLIS);

        subject.kill();
        switch (loss) {
            case "restore" -> subject.restoreDisk(snapshot);
            case "wipe" -> subject.wipeDisk();
            default -> subject.replaceKey();
        }
        subject.start();
        publishUsers(subject, List.of());

        fixture.waitUntil(
                () -> getNamesByUserId(observer).size() == otherUserCount
                        && fixture.hasContact(fixture.servers, fixture.servers, Contact.REACHABLE)
                        && !findReport(observer, subject).health().equals(FULL_DISK),
                TIMEOUT_MILLIS);
    }

    @Test
    void upgradedServersFindEachOtherAmongServersOfThePreviousRelease() {
        ReportFixture fixture = new ReportFixture(1, 10, 3);
        List<SimulatedServer> upgraded = fixture.simulation.selectServers(0, 10, 17, 23, 29);
        fixture.listOthers(upgraded)
                .forEach(server -> rewriteOutput(server, message -> switch (message) {
                    case Message.Hello hello ->
                        new Message.Hello(
                                hello.features().stream()
                                        .filter(name -> !name.equals(ReportMessage.FEATURE))
                                        .toList(),
                                hello.siteName());
                    case Message.Reports _ -> new Message.Ping();
                    default -> message;
                }));
        fixture.simulation.startServers();
        fixture.simulation.runFor(IDLE_MILLIS);

        for (int minute = 0; minute < 30; minute++) {
            assertThat(fixture.hasContact(upgraded, upgraded, Contact.REACHABLE))
                    .as("contact in minute %d", minute)
                    .isTrue();
            fixture.simulation.runFor(60_000);
        }
    }

    @Test
    void forwarderCannotAlterAReport() {
        ReportFixture fixture = new ReportFixture(1, 3, 3);
        SimulatedServer forger = fixture.servers.get(1);
        List<SimulatedServer> honest = fixture.listOthers(List.of(forger));
        List<Report> forgeries = new ArrayList<>();
        rewriteOutput(forger, message -> {
            if (!(message instanceof Message.Reports(ReportMessage.Batch batch))) {
                return message;
            }
            List<Report> reports = batch.reports().stream()
                    .map(report -> new Report(
                            report.id(), report.generation(), Long.MAX_VALUE, new byte[1], report.signature()))
                    .toList();
            forgeries.addAll(reports);
            return new Message.Reports(new ReportMessage.Batch(batch.kind(), reports));
        });
        fixture.simulation.startServers();
        fixture.simulation.runFor(IDLE_MILLIS);

        assertThat(forgeries).isNotEmpty();
        fixture.awaitContact(honest, honest, Contact.REACHABLE, TIMEOUT_MILLIS);
        honest.forEach(server -> assertThat(getNamesByUserId(server)).hasSize(honest.size() - 1));
    }

    @Test
    void meteredServerStaysWithinItsIdleLimitWhileLargeListsArrive() {
        ReportFixture fixture = new ReportFixture(1, 6, 1);
        SimulatedServer metered = fixture.servers.getLast();
        metered.setMetered(true);
        fixture.startServers();
        fixture.servers.forEach(server -> publishUsers(server, fixture.createUsers(3000)));
        fixture.simulation.runFor(IDLE_MILLIS);
        int formerCount = getNamesByUserId(metered).size();

        assertThat(fixture.measureBitRates(3600)[metered.getIndex()]).isLessThan(300);
        assertThat(getNamesByUserId(metered)).hasSizeGreaterThan(formerCount);
        assertThat(fixture.hasContact(fixture.servers, fixture.servers, Contact.REACHABLE))
                .isTrue();
    }

    @Test
    void serverThatChangesItsListWithoutEndKeepsTheOthersWithinTheirIdleLimit() {
        ReportFixture fixture = new ReportFixture(1, 8, 1);
        fixture.startServers();
        SimulatedServer flooder = fixture.servers.getLast();
        fixture.simulation.repeatAction(2000, () -> publishUsers(flooder, fixture.createUsers(250)));
        fixture.simulation.runFor(3 * IDLE_MILLIS);

        assertThat(Arrays.stream(fixture.measureBitRates(600), 0, flooder.getIndex())
                        .max()
                        .orElseThrow())
                .isLessThan(8000);
        publishUsers(fixture.servers.get(5), List.of(new ListedUser("amal", "أمل")));
        fixture.waitUntil(() -> getNamesByUserId(fixture.servers.getFirst()).containsValue("أمل"), IDLE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyServerOfALargeSiteStaysWithinItsIdleLimitWhileListsArrive(long seed) {
        ReportFixture fixture = new ReportFixture(seed, 1, 60);
        fixture.startServers();
        fixture.simulation.runFor(IDLE_MILLIS);
        fixture.servers.forEach(server -> publishUsers(server, fixture.createUsers(150)));

        assertThat(Arrays.stream(fixture.measureBitRates(600)).max().orElseThrow())
                .isLessThan(8000);
        fixture.waitUntil(
                () -> fixture.servers.stream()
                                .mapToInt(server ->
                                        server.getNode().getUserDirectory().countParts())
                                .distinct()
                                .count()
                        == 1,
                12 * IDLE_MILLIS);
        assertThat(getNamesByUserId(fixture.servers.getLast())).hasSize(59 * 150);
    }

    @Test
    void seedWithManyNeighborsPassesAChangeOnPromptly() {
        ReportFixture fixture = new ReportFixture(1, 100, 1);
        fixture.servers.forEach(server -> server.setSeeds(fixture.simulation.selectServers(0)));
        fixture.simulation.startServers();
        fixture.simulation.runFor(40_000);
        SimulatedServer subject = fixture.servers.getLast();

        subject.getProcess().runTask(() -> subject.getNode().getReports().recordHealth(FULL_DISK));

        fixture.waitUntil(
                () -> findReport(fixture.servers.getFirst(), subject).health().equals(FULL_DISK), 40_000);
    }

    @Test
    void outageOfAMeteredServerShowsWithinSixMinutes() {
        ReportFixture fixture = new ReportFixture(1, 6, 1);
        SimulatedServer metered = fixture.servers.getLast();
        metered.setMetered(true);
        fixture.startServers();
        fixture.simulation.runFor(IDLE_MILLIS);

        metered.cutPower();

        fixture.awaitContact(fixture.listOthers(List.of(metered)), List.of(metered), Contact.UNREACHABLE, 360_000);
    }

    @Test
    @ExpectedToFail(value = "user lists cross a WAN at 75 bytes a second", withExceptions = AssertionError.class)
    void newServerFindsAllUsersByNameWithinTenMinutes() {
        ReportFixture fixture = new ReportFixture(1, 4, 1);
        fixture.startServers();
        SimulatedServer observer = fixture.servers.getLast();

        fixture.listOthers(List.of(observer)).forEach(server -> publishUsers(server, fixture.createUsers(10_000)));
        fixture.simulation.runFor(IDLE_MILLIS);

        assertThat(getNamesByUserId(observer).size()).isGreaterThanOrEqualTo(30_000);
    }

    @Test
    void userListsWaitForAGapWhileStatusReportsPass() {
        ReportFixture fixture = new ReportFixture(1, 2, 1);
        Simulation simulation = fixture.simulation;
        fixture.startServers();
        RoomId roomId = simulation.createRoom(fixture.servers);
        SimulatedServer source = fixture.servers.getFirst();
        SimulatedServer camp = fixture.servers.getLast();
        simulation.getNetwork().isolateServer(camp);
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 6000, 3000));
        simulation.runFor(TIMEOUT_MILLIS);
        publishUsers(source, fixture.createUsers(2000));
        camp.getProcess().runTask(() -> camp.getNode().getReports().recordHealth(FULL_DISK));

        simulation.getNetwork().healNetwork();
        fixture.waitUntil(() -> simulation.hasConverged(roomId, fixture.servers), IDLE_MILLIS);

        assertThat(findReport(source, camp).health()).isEqualTo(FULL_DISK);
        assertThat(getNamesByUserId(camp)).hasSize(1);
        fixture.waitUntil(() -> getNamesByUserId(camp).size() == 2000, IDLE_MILLIS);
    }

    private static ReportFixture startCamps() {
        ReportFixture fixture = new ReportFixture(1, 4, 2);
        fixture.startServers();
        fixture.simulation.runFor(IDLE_MILLIS);
        return fixture;
    }

    private static void rewriteOutput(SimulatedServer server, UnaryOperator<Message> rewriter) {
        server.setProtocolWrapper(process -> new ForwardingProtocol(process.getNode()) {
            @Override
            public List<Effect> drainEffects() {
                return delegate.drainEffects().stream()
                        .map(effect -> effect instanceof Effect.Send(long connectionId, byte[] frame)
                                // Padding keeps the node's count of unsent bytes right.
                                ? new Effect.Send(
                                        connectionId,
                                        padFrame(
                                                MessageCodec.encode(rewriter.apply(MessageCodec.decode(frame))),
                                                frame.length))
                                : effect)
                        .toList();
            }

            @Override
            public long poll() {
                return delegate.poll();
            }
        });
    }

    private static byte[] padFrame(byte[] frame, int minLength) {
        return Arrays.copyOf(frame, Math.max(frame.length, minLength));
    }
}
