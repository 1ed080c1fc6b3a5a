package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.Release;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The version of an upgrade of a room to which a user of an earlier release is invited. */
class UpgradeInviteeVersionTest extends UpgradeFixture {
    @Test
    void upgradeSelectsAVersionThatAnInviteesServerSupports() {
        assertThat(selectVersion(List.of(RoomVersion.WEFT_3))).isEqualTo(RoomVersion.WEFT_2.getIdentifier());
    }

    @Test
    void inviteesServerThatLacksBothVersionsLowersNothing() {
        assertThat(selectVersion(List.of(RoomVersion.WEFT_2, RoomVersion.WEFT_3)))
                .isEqualTo(DEFAULT_VERSION);
    }

    private String selectVersion(List<RoomVersion> missingVersions) {
        String roomId = federation.createRoom(
                creator, "{'room_version':'org.dunmore.weft.1','invite':['%s']}".formatted(guest.id), member);
        west.gateway.peerStatuses =
                List.of(new PeerStatus("b.test", null, true, 1, -1, "", missingVersions, Release.CURRENT));

        JsonNode report =
                creator.get("/_weft/client/v1/rooms/" + roomId + "/upgrade").assertOk();

        return report.path("new_version").stringValue();
    }
}
