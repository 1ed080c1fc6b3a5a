package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Invites of a user whose server is in the directory, but has not connected. */
class InviteeReleaseTest {
    private static final String INVITEE_ID = "@bo:b.test";

    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");

    @BeforeEach
    void addUnconnectedPeer() {
        server.gateway.peerStatuses = List.of(new PeerStatus("b.test", null, false, -1, -1, "", List.of(), null));
    }

    @ParameterizedTest
    @CsvSource({"true, true, 12", "true, false, org.dunmore.weft.2", "false, true, org.dunmore.weft.3"})
    void onlyADirectChatGetsAVersionThatCanLoseBans(
            boolean isEarlierRelease, boolean isDirect, String expectedVersion) {
        makePeerReachable(isEarlierRelease);

        assertVersionOfNewRoom(isDirect, expectedVersion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void serverWhoseReleaseIsUnknownCountsAsCurrent(boolean isDirect) {
        assertVersionOfNewRoom(isDirect, "org.dunmore.weft.3");
    }

    @Test
    void directChatHasTheNewestVersionOfItsInviteesServer() {
        server.gateway.peerStatuses = List.of(new PeerStatus(
                "b.test", null, true, 1, -1, "", List.of(RoomVersion.WEFT_2, RoomVersion.WEFT_3), Release.CURRENT));
        assertVersionOfNewRoom(true, "org.dunmore.weft.1");
        assertVersionOfNewRoom(false, "org.dunmore.weft.2");
    }

    @Test
    void serverThatLacksOnlyTheNewestVersionGetsThePreviousOne() {
        server.gateway.peerStatuses =
                List.of(new PeerStatus("b.test", null, true, 1, -1, "", List.of(RoomVersion.WEFT_3), Release.CURRENT));
        assertVersionOfNewRoom(true, "org.dunmore.weft.2");
        assertVersionOfNewRoom(false, "org.dunmore.weft.2");

        var response = amal.changeMembership(amal.createRoom("{}"), "invite", INVITEE_ID);

        response.assertError(400, "M_UNSUPPORTED_ROOM_VERSION");
        assertThat(response.body().path("error").stringValue()).contains("org.dunmore.weft.3", "org.dunmore.weft.2");
    }

    @Test
    void inviteToAnUnsupportedVersionIsRefused() {
        makePeerReachable(true);

        amal.changeMembership(amal.createRoom("{}"), "invite", INVITEE_ID)
                .assertError(400, "M_UNSUPPORTED_ROOM_VERSION");
        amal.post("/createRoom", "{'room_version':'org.dunmore.weft.2','invite':['%s']}".formatted(INVITEE_ID))
                .assertError(400, "M_UNSUPPORTED_ROOM_VERSION");
        amal.changeMembership(amal.createRoom("{'room_version':'12'}"), "invite", INVITEE_ID)
                .assertOk();
    }

    @Test
    void upgradeIsDetectedBeforeTheChoiceOfAVersion() {
        server.gateway.peerStatuses = List.of(
                new PeerStatus("b.test", null, false, 1, -1, "", FakeGateway.VERSIONS_AFTER_12, Release.CURRENT));
        makePeerReachable(false);

        assertVersionOfNewRoom(true, "org.dunmore.weft.3");
    }

    private void assertVersionOfNewRoom(boolean isDirect, String expectedVersion) {
        String roomId = amal.createRoom("{'is_direct':%s,'invite':['%s']}".formatted(isDirect, INVITEE_ID));

        assertThat(server.getStateContent(roomId, "m.room.create", ""))
                .isEqualTo("{'room_version':'" + expectedVersion + "'}");
    }

    /** The first query connects the peer, which then names its features. */
    private void makePeerReachable(boolean isEarlierRelease) {
        FakeGateway peer = new FakeGateway();
        peer.queryHandler = (_, _) -> {
            server.gateway.peerStatuses = List.of(new PeerStatus(
                    "b.test",
                    null,
                    true,
                    1,
                    -1,
                    "",
                    isEarlierRelease ? FakeGateway.VERSIONS_AFTER_12 : List.of(),
                    Release.CURRENT));
            return new byte[0];
        };
        server.gateway.reachablePeers.put("b.test", peer);
    }
}
