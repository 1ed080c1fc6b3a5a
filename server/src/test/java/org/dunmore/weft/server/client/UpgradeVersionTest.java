package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.client.upgrade.RoomUpgrades;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The version of an upgrade whose request names none. */
class UpgradeVersionTest extends UpgradeFixture {
    @ParameterizedTest
    @CsvSource({
        "WEFT_1, WEFT_3, WEFT_3, 0",
        "WEFT_1, WEFT_2, WEFT_2, 0",
        "WEFT_1, WEFT_1, WEFT_2, 1",
        "WEFT_2, WEFT_2, WEFT_3, 1"
    })
    void upgradeSelectsTheNewestVersionOfTheMemberServers(
            RoomVersion oldVersion, RoomVersion peerVersion, RoomVersion expectedVersion, int outdatedCount) {
        String roomId = createRoom(oldVersion.getIdentifier(), 100);
        List<RoomVersion> missingVersions = FakeGateway.VERSIONS_AFTER_12.stream()
                .filter(version -> version.compareTo(peerVersion) > 0)
                .toList();
        west.gateway.peerStatuses =
                List.of(new PeerStatus("b.test", null, true, 1, -1, "", missingVersions, Release.CURRENT));

        JsonNode report =
                creator.get("/_weft/client/v1/rooms/" + roomId + "/upgrade").assertOk();

        assertThat(report.path("new_version").stringValue()).isEqualTo(expectedVersion.getIdentifier());
        assertThat(report.path(RoomUpgrades.OUTDATED_SERVERS)).hasSize(outdatedCount);
    }
}
