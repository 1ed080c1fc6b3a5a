package org.dunmore.weft.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.core.event.EventBody;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class MegolmContentTest {
    private final Random random = new Random(1);

    @Test
    void ciphertextHasMegolmsLengthAndCarriesTheScheduledTime() {
        String ciphertext = createContent("x".repeat(80), 0, 0)
                .required(MegolmContent.CIPHERTEXT_FIELD)
                .asString();

        assertThat(Base64.getDecoder().decode(ciphertext)).hasSize(286);
        assertThat(MegolmContent.readScheduledMicros(ciphertext)).isEqualTo(12_345);
    }

    @Test
    void userHasOneDeviceAndOneSessionInEachRoom() {
        ObjectNode first = createContent("a", 0, 7);
        ObjectNode otherRoom = createContent("a", 1, 7);

        assertThat(createContent("b", 0, 7).get("session_id")).isEqualTo(first.get("session_id"));
        assertThat(otherRoom.get("session_id")).isNotEqualTo(first.get("session_id"));
        assertThat(otherRoom.get("sender_key")).isEqualTo(first.get("sender_key"));
        assertThat(createContent("a", 0, 8).get("sender_key")).isNotEqualTo(first.get("sender_key"));
    }

    @Test
    void longestBodyFitsAnEvent() {
        assertThat(createContent("x".repeat(TextGenerator.MAX_BODY_BYTES), 0, 0).toString())
                .hasSizeLessThan(EventBody.MAX_CONTENT_BYTES);
    }

    private ObjectNode createContent(String body, int room, int user) {
        return MegolmContent.createContent(List.of(body), room, user, 12_345, random);
    }
}
