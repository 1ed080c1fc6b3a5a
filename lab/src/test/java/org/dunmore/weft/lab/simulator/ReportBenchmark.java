package org.dunmore.weft.lab.simulator;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.federation.report.ReportedServer.Contact;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the figures of docs/spec/reports.md for 400 servers with 60,000 users. */
class ReportBenchmark {
    private static final long TIMEOUT_MILLIS = 3_600_000;

    @ParameterizedTest
    @CsvSource({"5, 80", "200, 2"})
    void measureReports(int siteCount, int siteSize) {
        ReportFixture fixture = new ReportFixture(Long.getLong("weft.seed", 1), siteCount, siteSize);
        Simulation simulation = fixture.simulation;
        long[] messageCount = {0};
        simulation.addFrameListener(
                (_, _, frame) -> messageCount[0] += MessageCodec.decode(frame) instanceof Message.Reports ? 1 : 0);
        printFigure("sites", siteCount);
        printFigure("ms until all are in contact", fixture.startServers());
        for (int period = 0; period < 4; period++) {
            messageCount[0] = 0;
            printFigure(
                    "idle bit/s", Arrays.stream(fixture.measureBitRates(300)).summaryStatistics());
            printFigure("report messages", messageCount[0]);
        }

        List<SimulatedServer> site = fixture.sites.getLast();
        List<SimulatedServer> others = fixture.listOthers(site);
        simulation.getNetwork().cutGroups(site, others);
        printFigure(
                "ms until the first server shows the cut",
                fixture.awaitContact(others.subList(0, 1), site, Contact.UNREACHABLE, TIMEOUT_MILLIS));
        printFigure("further ms until all do", fixture.awaitContact(others, site, Contact.UNREACHABLE, TIMEOUT_MILLIS));
        printFigure(
                "further ms until the others are in contact",
                fixture.awaitContact(others, others, Contact.REACHABLE, TIMEOUT_MILLIS));
        simulation.getNetwork().healNetwork();
        printFigure(
                "ms until all show the heal", fixture.awaitContact(others, site, Contact.REACHABLE, TIMEOUT_MILLIS));

        fixture.servers.forEach(server -> ReportFixture.publishUsers(server, fixture.createUsers(150)));
        long startBytes = simulation.getNetwork().countBytes(others, site);
        for (int period = 0;
                period < 12 && ReportFixture.getNamesByUserId(site.getLast()).size() < 399 * 150;
                period++) {
            printFigure(
                    "bit/s in 10 minutes",
                    Arrays.stream(fixture.measureBitRates(600)).summaryStatistics());
            printFigure(
                    "users at the last server",
                    ReportFixture.getNamesByUserId(site.getLast()).size());
        }
        printFigure("bytes into the last site", simulation.getNetwork().countBytes(others, site) - startBytes);
        printFigure("heap bytes of the protocol", RetainedSize.measureProtocolBytes(site.getLast()));
    }

    private static void printFigure(String name, Object value) {
        System.out.println(name + ": " + value);
    }
}
