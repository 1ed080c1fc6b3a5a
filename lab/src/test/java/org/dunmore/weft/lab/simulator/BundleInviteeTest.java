package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bundles for server 2, which has no link. Servers 0 and 1 share a private room. */
class BundleInviteeTest {
    private final Fixture fixture = createFixture();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberCarriesTheRoomOfADepartedInviter(boolean isKicked) {
        fixture.awaitEvent(0, fixture.setMembership(1, 2, "invite"));
        EventId departure = fixture.setMembership(isKicked ? 0 : 1, 1, "leave");
        fixture.awaitEvent(0, departure);
        fixture.awaitEvent(1, departure);

        carryBundle(1);
        assertThat(fixture.getServer(2).findRoom(fixture.roomId())).isNull();
        carryBundle(0);
        fixture.simulation().awaitResult(fixture.getUser(2).joinRoom(fixture.roomId()));
        BundleTransport.exchangeBundles(fixture, 2, 0);

        assertThat(fixture.getMembership(0, 2)).isEqualTo(Membership.JOIN);
    }

    @Test
    void inviteOnAForkBeforeTheInvitersLeaveGetsNoRoom() {
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        fixture.splitNetwork(1);
        fixture.getServer(1).setClockSkewMillis(-120_000);
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        fixture.setMembership(1, 2, "invite");
        BundleTransport.exchangeBundles(fixture, 1, 0);
        assertThat(fixture.getMembership(0, 2)).isEqualTo(Membership.INVITE);

        carryBundle(0);

        assertThat(fixture.getServer(2).findRoom(fixture.roomId())).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ban", "leave"})
    void memberWithdrawsTheInviteThatItsBundleCarried(String membership) {
        fixture.awaitEvent(1, fixture.setMembership(0, 2, "invite"));
        carryBundle(1);
        assertThat(canJoinOffline()).isTrue();
        fixture.awaitEvent(1, fixture.setMembership(0, 2, membership));

        carryBundle(1);

        assertThat(canJoinOffline()).isFalse();
    }

    @Test
    void memberWithdrawsAnInviteThatResolutionDropped() {
        fixture.splitNetwork(1);
        fixture.setMembership(0, 1, "ban");
        fixture.setMembership(1, 2, "invite");
        carryBundle(1);
        assertThat(canJoinOffline()).isTrue();
        BundleTransport.exchangeBundles(fixture, 1, 0);
        assertThat(fixture.getMembership(0, 2)).isEqualTo(Membership.NONE);

        carryBundle(0);

        assertThat(canJoinOffline()).isFalse();
    }

    @Test
    void laterInviteSurvivesTheWithdrawalOfAnEarlierOne() {
        fixture.setMembership(0, 2, "invite");
        fixture.awaitEvent(1, fixture.setMembership(0, 2, "leave"));
        List<byte[]> lateBundle = BundleTransport.exportBundle(fixture, 1, 2, false);
        fixture.awaitEvent(1, fixture.setMembership(0, 2, "invite"));
        carryBundle(1);

        BundleTransport.importBundle(fixture, 2, lateBundle);

        assertThat(canJoinOffline()).isTrue();
    }

    @Test
    void droppedInviteReturnsWhenTheBanOfItsSenderIsCanceled() {
        Simulation simulation = fixture.simulation();
        fixture.setMembership(0, 3, "invite");
        simulation.awaitResult(fixture.getUser(3).joinRoom(fixture.roomId(), fixture.getServer(0)));
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(3), 50)));
        fixture.awaitConvergence(0, 1, 3);
        fixture.splitNetwork(0);
        fixture.splitNetwork(1);
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of()));
        fixture.setMembership(3, 1, "ban");
        fixture.setMembership(1, 2, "invite");
        BundleTransport.importBundle(fixture, 3, BundleTransport.exportBundle(fixture, 1, 3, false));
        carryBundle(3);
        BundleTransport.exchangeBundles(fixture, 3, 0);
        BundleTransport.exchangeBundles(fixture, 0, 1);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(fixture.getMembership(1, 2)).isEqualTo(Membership.INVITE);

        carryBundle(1);

        assertThat(canJoinOffline()).as("the invite after the merge").isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyOfAnEndedInviteIsNeverImportedAndIsDeleted(boolean isDeclined) {
        fixture.sendMessages(0, 10);
        fixture.setMembership(0, 2, "invite");
        carryBundle(0);
        int rowCount = countStagedRows();
        carryBundle(0);
        assertThat(countStagedRows()).isPositive().isEqualTo(rowCount);

        if (isDeclined) {
            fixture.getUser(2).declineInvite(fixture.roomId());
        } else {
            fixture.setMembership(0, 2, "leave");
        }
        BundleTransport.exchangeBundles(fixture, 2, 0);
        fixture.simulation().runFor(5000);

        assertThat(fixture.getServer(2).findRoom(fixture.roomId())).isNull();
        assertThat(countStagedRows()).isZero();
        assertThat(fixture.isDeclined(1, fixture.getUser(2))).isEqualTo(isDeclined);
    }

    @Test
    void lateOrTruncatedBundleReplacesNoCompleteHistory() {
        fixture.setMembership(0, 2, "invite");
        List<byte[]> lateBundle = BundleTransport.exportBundle(fixture, 0, 2, false);
        EventId messageId = fixture.sendMessages(0, 10);
        carryBundle(0);
        fixture.simulation().awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 5, 15_000));
        List<byte[]> truncatedBundle = BundleTransport.exportBundle(fixture, 0, 2, false).stream()
                .takeWhile(chunk -> chunk.length < 10_000)
                .toList();

        BundleTransport.importBundle(fixture, 2, lateBundle);
        assertThat(BundleTransport.importBundle(fixture, 2, truncatedBundle).incompleteRooms())
                .hasSize(1);
        fixture.simulation().runFor(5000);
        fixture.restartServer(2, _ -> {});
        fixture.simulation().awaitResult(fixture.getUser(2).joinRoom(fixture.roomId()));

        assertThat(fixture.hasEvent(2, messageId)).isTrue();
        assertThat(countStagedRows()).isZero();
    }

    private int countStagedRows() {
        return fixture.getServer(2)
                .getProcess()
                .disk
                .listKeys(
                        Table.BUNDLE_ROOMS.createKey(0),
                        Table.BUNDLE_ROOMS.createKey(Integer.MAX_VALUE),
                        Integer.MAX_VALUE)
                .size();
    }

    /** Tries the join, and undoes it. */
    private boolean canJoinOffline() {
        fixture.simulation().runFor(5000);
        SimulatedServer.Snapshot snapshot = fixture.getServer(2).takeSnapshot();
        boolean isListed = !fixture.listInviteIds(2).isEmpty();
        boolean hasJoined = fixture.simulation()
                .awaitResult(fixture.getUser(2).joinRoom(fixture.roomId()).handle((_, failure) -> failure == null));
        assertThat(hasJoined).isEqualTo(isListed);
        fixture.restartServer(2, server -> server.restoreDisk(snapshot));
        return hasJoined;
    }

    private void carryBundle(int writerIndex) {
        BundleTransport.importBundle(fixture, 2, BundleTransport.exportBundle(fixture, writerIndex, 2, false));
        ServerProcess process = fixture.getServer(2).getProcess();
        process.runTask(() -> process.runAfterSync(() -> {}));
    }

    private static Fixture createFixture() {
        Simulation simulation = new Simulation(1, 4);
        simulation.getNetwork().isolateServer(simulation.getServer(2));
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.awaitEvent(1, fixture.setJoinRule("invite"));
        simulation.runFor(5000);
        return fixture;
    }
}
