package org.dunmore.weft.lab.simulator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One test for each rule of a room's tree. Times are simulated. */
@Tag("slow")
class TreeTest {
    private static final long FAST_BITS_PER_SECOND = 10_000_000;

    @Test
    void unlabeledCampsTakeTheirParentsFromTheHub() {
        TreeFixture fixture = new TreeFixture("aaaaaaaaabcd");
        List.of("ab", "ac", "ad", "bc", "bd", "cd").forEach(sitePair -> fixture.addLink(sitePair, 1_000_000, 600));
        fixture.simulation.getServers().forEach(server -> server.setSite(""));
        fixture.startServers().simulation.createRoom(fixture.simulation.getServers());
        fixture.simulation.runFor(60_000);

        // By their hashes alone, the camps rank above the hub's server 0.
        RoomId roomId = fixture.createRankedRoom(9, 10, 0);

        assertThat(fixture.getParents(roomId)).isEqualTo(Map.of(9, 0, 10, 0));
    }

    @Test
    void siteTakesAnotherSiteOfItsSideWithoutWaitingForAPong() {
        TreeFixture fixture = createTriangle(FAST_BITS_PER_SECOND);
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        assertThat(fixture.getParents(roomId)).containsEntry(2, 0);

        fixture.cutSites("a", "bc");

        assertThat(fixture.exchangeMessages(roomId, 1, 2)).isLessThan(2100);
    }

    @Test
    void siteLeavesANewParentThatTheSameCutHasTaken() {
        TreeFixture fixture = new TreeFixture("abcd");
        List.of("ab", "ac", "ad", "bc", "bd").forEach(sitePair -> fixture.addLink(sitePair, FAST_BITS_PER_SECOND, 40));
        fixture.addLink("cd", FAST_BITS_PER_SECOND, 100).startServers();
        RoomId roomId = fixture.createRankedRoom(0, 1, 2, 3);

        fixture.cutSites("ab", "cd");

        assertThat(fixture.exchangeMessages(roomId, 2, 3)).isLessThan(2000);
    }

    @Test
    void siteThatOnlyReceivesNoticesACut() {
        TreeFixture fixture = createTriangle(FAST_BITS_PER_SECOND);
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        for (int count = 0; count < 120; count++) {
            fixture.sendMessages(roomId, 1);
            fixture.simulation.runFor(50);
        }

        fixture.cutSites("a", "bc");
        fixture.sendMessages(roomId, 1);

        assertThat(fixture.simulation.awaitConvergence(roomId, fixture.selectSites("bc")))
                .isLessThan(2000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void campTakesItsParentAtTheHubAlthoughAnotherCampIsNearer(int extraHubServerCount) {
        TreeFixture fixture = new TreeFixture("abc" + "a".repeat(extraHubServerCount))
                .addLink("ab", 1_000_000, 600)
                .addLink("ac", 1_000_000, 600)
                .addLink("bc", 1_000_000, 40)
                .startServers();

        assertThat(fixture.getParents(fixture.createRankedRoom(0, 1, 2)))
                .containsEntry(2, extraHubServerCount > 0 ? 0 : 1);
    }

    @Test
    void largestSiteHasTheRootOfEveryRoom() {
        TreeFixture fixture = createPair("b" + "a".repeat(8));

        for (int count = 0; count < 10; count++) {
            RoomId roomId = fixture.simulation.createRoom(fixture.simulation.selectServers(0, 1));
            fixture.simulation.runFor(3000);
            assertThat(fixture.getParents(roomId)).isEqualTo(Map.of(0, 1));
        }
    }

    @Test
    void onlyTheTopOfASiteFollowsAHostileMemberOfALargeRoom() {
        TreeFixture fixture = createPair("a".repeat(18) + "B");
        RoomId roomId = fixture.simulation.createRoom(fixture.simulation.getServers());
        fixture.simulation.runFor(30_000);
        Set<SimulatedServer> subscribers = new HashSet<>();
        fixture.simulation.addFrameListener((source, target, frame) -> {
            if (!target.isHonest() && MessageCodec.decode(frame) instanceof Message.Subscribe) {
                subscribers.add(source);
            }
        });

        fixture.startAttack(roomId);
        fixture.simulation.runFor(20_000);

        assertThat(subscribers).hasSizeBetween(1, 3);
    }

    @Test
    void parentThatWasCutOffRegainsItsPosition() {
        TreeFixture fixture = createTriangle(FAST_BITS_PER_SECOND);
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        fixture.exchangeMessages(roomId, 0, 1, 2);
        fixture.simulation.runFor(1500);
        fixture.cutSites("a", "c");
        fixture.sendMessages(roomId, 1);
        fixture.simulation.runFor(30_000);
        assertThat(fixture.getParents(roomId)).containsEntry(2, 1);

        fixture.network.healNetwork();
        fixture.simulation.runFor(60_000);

        assertThat(fixture.getParents(roomId)).containsEntry(2, 0);
    }

    /** Site e's three neighbors are near but behind thin links. Only the fourth site has a wide link to it. */
    @Test
    void gapFindsTheWideLinkAndTheTreeThenUsesIt() {
        TreeFixture fixture = new TreeFixture("abcde");
        List.of("ae", "be", "ce").forEach(sitePair -> fixture.addLink(sitePair, 300_000, 40));
        fixture.addLink("de", 2 * FAST_BITS_PER_SECOND, 200).startServers();
        RoomId roomId = fixture.createRankedRoom(0, 1, 2, 3, 4);
        fixture.cutSites("abcd", "e");
        fixture.simulation.awaitResult(fixture.simulation.getUser(0).sendMessages(roomId, 3000, 2000));
        fixture.simulation.runFor(30_000);

        fixture.network.healNetwork();

        assertThat(fixture.simulation.awaitConvergence(roomId, fixture.simulation.getServers()))
                .isLessThan(8000);
        fixture.simulation.runFor(60_000);
        assertThat(fixture.getParents(roomId)).containsEntry(4, 3);
    }

    @Test
    void busyRoomRevealsAWithholdingParentWithinTwoPeriods() {
        TreeFixture fixture = createPair("Aab");
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        fixture.sendMessages(roomId, 1);
        fixture.simulation.runFor(200);
        fixture.startAttack(roomId);

        for (int count = 0; count < 60; count++) {
            fixture.sendMessages(roomId, 1);
            fixture.simulation.runFor(100);
        }

        assertThat(fixture.getParents(roomId)).containsEntry(2, 1);
    }

    @Test
    void membersThatAreOnlyConnectedAnnounceASampleOfTheTips() {
        TreeFixture fixture = createPair("ab".repeat(12));
        RoomId roomId = createConnectedRoom(fixture);
        List<Message.Announce> announcements = fixture.recordRemoteAnnouncements();

        for (int index = 0; index < 24; index++) {
            var _ = fixture.simulation.getUser(index).sendMessage(roomId);
        }
        fixture.simulation.runFor(90_000);

        // Both ends of the six eager and lazy links between the sites announce all tips.
        assertThat(announcements)
                .filteredOn(announce -> announce.tips().size() > 16)
                .hasSizeBetween(1, 12);
    }

    @Test
    void silentLocalParentIsReplacedDuringAHeal() {
        TreeFixture fixture = createPair("aaab");
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        RoomId straddlingRoomId = fixture.createRankedRoom(3, 2);
        fixture.cutSites("a", "b");
        fixture.sendMessages(straddlingRoomId, 2);
        fixture.simulation.runFor(30_000);
        fixture.network.healNetwork();
        fixture.simulation.runFor(5000);

        fixture.simulation.getServer(0).getProcess().setPaused(true);
        fixture.sendMessages(roomId, 2);
        fixture.simulation.runFor(1500);

        assertThat(fixture.getParents(roomId)).containsEntry(2, 1);
    }

    @Test
    void busyRoomLeavesALinkThatItsLiveTrafficFills() {
        TreeFixture fixture = createTriangle(200_000);
        assertThat(fixture.getParents(createRoomBesideSaturatedLink(fixture))).containsEntry(2, 1);
    }

    @Test
    void silentParentAndAvoidedLinkDoNotAlternate() {
        TreeFixture fixture = createTriangle(200_000);
        RoomId roomId = createRoomBesideSaturatedLink(fixture);
        assertThat(fixture.getParents(roomId)).containsEntry(2, 1);
        List<Message> subscriptions = new ArrayList<>();
        fixture.simulation.addFrameListener((source, _, frame) -> {
            if (source.getIndex() == 2 && MessageCodec.decode(frame) instanceof Message.Subscribe subscribe) {
                subscriptions.add(subscribe);
            }
        });

        fixture.simulation.getServer(1).getProcess().setPaused(true);
        for (int count = 0; count < 50; count++) {
            var _ = fixture.simulation.getUser(2).sendMessages(roomId, 1, 100);
            fixture.simulation.runFor(200);
        }

        assertThat(subscriptions).hasSizeBetween(1, 3);
        assertThat(fixture.getParents(roomId)).containsEntry(2, 0);
    }

    /** Returns a room in which server 2 has left its link to server 0 for that to server 1. */
    private static RoomId createRoomBesideSaturatedLink(TreeFixture fixture) {
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        assertThat(fixture.getParents(roomId)).containsEntry(2, 0);

        for (int count = 0; count < 400; count++) {
            var _ = fixture.simulation.getUser(2).sendMessages(roomId, 1, 2000);
            fixture.simulation.runFor(50);
        }

        fixture.simulation.runFor(90_000);
        return roomId;
    }

    @Test
    void busyRoomLeavesATrunkThatItsLiveTrafficFills() {
        TreeFixture fixture = new TreeFixture("a".repeat(32) + "b".repeat(32) + "c".repeat(32))
                .addLink("ab", FAST_BITS_PER_SECOND, 40)
                .addLink("ac", 1_000_000, 100)
                .addLink("bc", FAST_BITS_PER_SECOND, 600);
        fixture.simulation.enableTrunks();
        fixture.startServers().simulation.runFor(60_000);
        RoomId roomId = fixture.createRankedRoom(10, 42, 74);
        assertThat(fixture.getParents(roomId)).containsEntry(74, 10);
        assertThat(new TrunkFixture.Pair(fixture.simulation.getServer(10), fixture.simulation.getServer(74), roomId)
                        .usesTrunk())
                .isTrue();

        for (int count = 0; count < 1500; count++) {
            var _ = fixture.simulation.getUser(10).sendMessages(roomId, 1, 2500);
            fixture.simulation.runFor(10);
        }

        fixture.simulation.runFor(30_000);
        assertThat(fixture.getParents(roomId)).containsEntry(74, 42);
    }

    @Test
    void lazyLinkWaitsForTheGapOfAnotherRoomForFortySeconds() {
        TreeFixture fixture =
                new TreeFixture("aaaaaabbbbbb").addLink("ab", 1_000_000, 600).startServers();
        Simulation simulation = fixture.simulation;
        RoomId quietRoomId = fixture.createRankedRoom(4, 5, 11);
        RoomId gapRoomId = fixture.createRankedRoom(3, 11);
        // A server that receives no gap would dial the same pair for an audit.
        RoomId reverseRoomId = fixture.createRankedRoom(5, 10);
        fixture.cutSites("a", "b");
        for (int batch = 0; batch < 200; batch++) {
            simulation.awaitResult(simulation.getUser(3).sendMessages(gapRoomId, 50, 1000));
            simulation.awaitResult(simulation.getUser(10).sendMessages(reverseRoomId, 50, 1000));
        }
        simulation.runFor(120_000);
        Set<Integer> linkedIndexes = new HashSet<>();
        simulation.addFrameListener((source, target, frame) -> {
            if (source.getIndex() == 11
                    && MessageCodec.decode(frame) instanceof Message.Link link
                    && link.roomId().equals(quietRoomId)) {
                linkedIndexes.add(target.getIndex());
            }
        });
        long healMillis = simulation.getNowMillis();

        fixture.network.healNetwork();
        simulation.runUntil(() -> linkedIndexes.size() == 2, 48_000, () -> "no lazy link");

        assertThat(simulation.getNowMillis() - healMillis).isGreaterThan(40_000);
        assertThat(simulation.hasConverged(gapRoomId, simulation.selectServers(3, 11)))
                .isFalse();
    }

    /** The nearest site answers first after the outage, and the quiet room has measured nothing itself. */
    @Test
    void otherRoomAvoidsASaturatedLinkAfterALongOutage() {
        TreeFixture fixture = createTriangle(200_000);
        RoomId busyRoomId = fixture.createRankedRoom(0, 1, 2);
        RoomId quietRoomId = fixture.createRankedRoom(0, 1, 2);
        for (int count = 0; count < 400; count++) {
            var _ = fixture.simulation.getUser(2).sendMessages(busyRoomId, 1, 2000);
            fixture.simulation.runFor(50);
        }
        fixture.simulation.runFor(30_000);
        fixture.cutSites("ab", "c");
        fixture.simulation.runFor(600_000);

        fixture.network.healNetwork();
        fixture.exchangeMessages(quietRoomId, 0, 1, 2);
        assertThat(fixture.getParents(quietRoomId)).containsEntry(2, 1);

        fixture.simulation.runFor(180_000);
        assertThat(fixture.getParents(quietRoomId)).containsEntry(2, 0);
    }

    /** The hostile server is the top of the side with the root, or of the other. Sites of 24 have little budget a server. */
    @ParameterizedTest
    @ValueSource(strings = {"Aab", "aBb", "AAab"})
    void smallRoomHealsAroundAHostileEdge(String memberSites) {
        TreeFixture fixture = createPair(memberSites + "ab".repeat(22));
        int hostileIndex = memberSites.startsWith("A") ? 0 : 1;
        int[] honestIndexes = {memberSites.indexOf('a'), memberSites.indexOf('b')};
        RoomId roomId = fixture.createRankedRoom(
                IntStream.range(0, memberSites.length()).toArray());
        RoomId attackedRoomId =
                memberSites.startsWith("AA") ? fixture.createRankedRoom(0, 1) : fixture.createRankedRoom(hostileIndex);
        fixture.cutSites("a", "b");
        fixture.sendMessages(roomId, honestIndexes);
        fixture.simulation.runFor(90_000);
        fixture.startAttack(attackedRoomId);

        fixture.network.healNetwork();

        // Each further hostile member costs a period and a handshake.
        assertThat(fixture.simulation.awaitConvergence(roomId, fixture.simulation.selectServers(honestIndexes)))
                .isLessThan(9000 + 4500L * (memberSites.length() - 3));
    }

    @Test
    void withholdingTopOfASiteIsBypassedInBothDirectionsUntilItAnnounces() {
        TreeFixture fixture = createPair("aBb");
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        fixture.startAttack(roomId);
        fixture.exchangeMessages(roomId, 0, 2);

        for (int count = 0; count < 60; count++) {
            fixture.simulation.runFor(2000);
            assertThat(fixture.exchangeMessages(roomId, 0, 2)).isLessThan(1000);
        }
    }

    @Test
    void relayThatWithholdsOneRoomLosesItsPositionInTheOthers() {
        TreeFixture fixture = createPair("Aab");
        RoomId busyRoomId = fixture.createRankedRoom(0, 1, 2);
        RoomId silentRoomId = fixture.createRankedRoom(0, 1, 2);
        assertThat(fixture.getParents(silentRoomId)).containsEntry(2, 0);
        fixture.startAttack(busyRoomId);

        fixture.exchangeMessages(busyRoomId, 1, 2);
        fixture.simulation.runFor(5000);

        assertThat(fixture.exchangeMessages(silentRoomId, 1, 2)).isLessThan(1000);
    }

    @Test
    void parentThatKeepsPausingRegainsItsPositionLaterEachTime() {
        TreeFixture fixture = createPair("abb");
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        int formerChangeCount = fixture.getParentChangeCount();

        for (int count = 0; count < 2400; count++) {
            fixture.simulation.getServer(1).getProcess().setPaused(count % 120 < 9);
            fixture.sendMessages(roomId, 2);
            fixture.simulation.runFor(250);
        }

        assertThat(fixture.getParentChangeCount() - formerChangeCount).isBetween(2, 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ab", "aa"})
    void noRelayHasMoreThanFourChildrenInASiteOrOnASideOfASplit(String siteLabels) {
        TreeFixture fixture = new TreeFixture(siteLabels.repeat(20)).startServers();
        List<SimulatedServer> servers = fixture.simulation.getServers();
        RoomId roomId = fixture.simulation.createRoom(servers);

        if (siteLabels.equals("aa")) {
            new Fixture(fixture.simulation, roomId)
                    .splitNetwork(IntStream.range(0, 20).map(index -> 2 * index).toArray());
        }
        fixture.simulation.runFor(60_000);

        Map<Integer, Long> childCounts = fixture.getParents(roomId).entrySet().stream()
                .filter(edge -> edge.getKey() % 2 == edge.getValue() % 2)
                .collect(groupingBy(Map.Entry::getValue, counting()));
        assertThat(Collections.max(childCounts.values())).isEqualTo(4);
    }

    @Test
    void membersThatAreOnlyConnectedTakeTurnsToAnnounceAnActiveRoom() {
        TreeFixture fixture = createPair("ab".repeat(12));
        RoomId roomId = createConnectedRoom(fixture);
        List<Message.Announce> announcements = fixture.recordRemoteAnnouncements();

        for (int count = 0; count < 60; count++) {
            fixture.sendMessages(roomId, 0, 1);
            fixture.simulation.runFor(1000);
        }

        assertThat(announcements).hasSizeBetween(100, 300);
    }

    @Test
    void lazyNeighborDoesNotEchoAnAnnouncement() {
        TreeFixture fixture = createPair("aab");
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        List<Message.Announce> announcements = fixture.recordRemoteAnnouncements();

        for (int count = 0; count < 20; count++) {
            fixture.sendMessages(roomId, 2);
            fixture.simulation.runFor(30_010);
        }

        assertThat(announcements).hasSizeBetween(40, 70);
    }

    /** Creates a room of all servers, and one for each pair across the two sites, which keeps that pair connected. */
    private static RoomId createConnectedRoom(TreeFixture fixture) {
        RoomId roomId = fixture.simulation.createRoom(fixture.simulation.getServers());
        for (SimulatedServer first : fixture.selectSites("a")) {
            fixture.selectSites("b").forEach(second -> fixture.simulation.createRoom(List.of(first, second)));
        }
        fixture.simulation.runFor(60_000);
        return roomId;
    }

    private static TreeFixture createPair(String siteLabels) {
        return new TreeFixture(siteLabels)
                .addLink("ab", FAST_BITS_PER_SECOND, 600)
                .startServers();
    }

    /** Site a is near the other two, and its link to c has {@code bitsPerSecond}. */
    private static TreeFixture createTriangle(long bitsPerSecond) {
        return new TreeFixture("abc")
                .addLink("ab", FAST_BITS_PER_SECOND, 40)
                .addLink("ac", bitsPerSecond, 40)
                .addLink("bc", FAST_BITS_PER_SECOND, 600)
                .startServers();
    }
}
