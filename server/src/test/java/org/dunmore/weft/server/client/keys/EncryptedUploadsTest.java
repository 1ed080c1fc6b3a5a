package org.dunmore.weft.server.client.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.server.client.account.Session;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class EncryptedUploadsTest {
    private static final String OPAQUE_TYPE = "application/octet-stream";
    private static final Session PHONE = new Session("@amal:a.test", "PHONE", 1, "", null);
    private static final Session LAPTOP = new Session("@amal:a.test", "LAPTOP", 2, "", null);
    private static final long MINUTE_MILLIS = 60_000;

    private long nowMillis = -MINUTE_MILLIS;
    private final EncryptedUploads uploads = new EncryptedUploads(() -> nowMillis);

    @Test
    void uploadIsCitedUntilTwoMinutesAfterTheFirstEventThatFollowsTheLastUpload() {
        uploads.recordUpload(PHONE, OPAQUE_TYPE, "", "thumbnail");
        assertThat(listCitations(PHONE)).containsExactly("thumbnail");
        nowMillis += MINUTE_MILLIS;
        uploads.recordUpload(PHONE, OPAQUE_TYPE, "", "photo");
        nowMillis += 600 * MINUTE_MILLIS;

        assertThat(listCitations(PHONE)).containsExactly("thumbnail", "photo");
        nowMillis += MINUTE_MILLIS;
        assertThat(listCitations(PHONE)).containsExactly("thumbnail", "photo");
        nowMillis += MINUTE_MILLIS;
        assertThat(listCitations(PHONE)).isEmpty();
        uploads.recordUpload(PHONE, OPAQUE_TYPE, "", "later");
        assertThat(listCitations(PHONE)).containsExactly("later");
    }

    @Test
    void citesNoOtherUploadAndChangesNoOtherEvent() {
        uploads.recordUpload(PHONE, OPAQUE_TYPE, "patients.bin", "named");
        uploads.recordUpload(PHONE, "image/jpeg", "", "typed");
        uploads.recordUpload(LAPTOP, OPAQUE_TYPE, "", "opaque");
        ObjectNode plainContent = JsonNodeFactory.instance.objectNode();
        ObjectNode citingContent = plainContent.deepCopy();
        citingContent.putArray("org.dunmore.weft.files");
        ObjectNode largeContent = plainContent.deepCopy().put("c", "x".repeat(EventBody.MAX_CONTENT_BYTES - 20));

        uploads.addCitations(LAPTOP, "m.room.message", plainContent);
        uploads.addCitations(LAPTOP, "m.room.encrypted", citingContent);
        uploads.addCitations(LAPTOP, "m.room.encrypted", largeContent);

        assertThat(listCitations(PHONE)).isEmpty();
        assertThat(List.of(plainContent, citingContent, largeContent))
                .allMatch(content -> content.findValuesAsString("url").isEmpty());
    }

    @Test
    void citesNoUploadThatAnUnencryptedEventNames() {
        uploads.recordUpload(PHONE, OPAQUE_TYPE, "", "mxc://a.test/plain");
        uploads.recordUpload(PHONE, OPAQUE_TYPE, "", "mxc://a.test/encrypted");

        uploads.removePlainUploads(
                PHONE, "m.room.message", JsonNodeFactory.instance.objectNode().put("url", "mxc://a.test/plain"));
        uploads.removePlainUploads(
                PHONE, "m.room.encrypted", JsonNodeFactory.instance.objectNode().put("url", "mxc://a.test/encrypted"));

        assertThat(listCitations(PHONE)).containsExactly("mxc://a.test/encrypted");
    }

    @Test
    void citesTheLast64Uploads() {
        IntStream.range(0, 70).forEach(index -> uploads.recordUpload(PHONE, OPAQUE_TYPE, "", "file" + index));

        assertThat(listCitations(PHONE)).hasSize(64).startsWith("file6").endsWith("file69");
    }

    private List<String> listCitations(Session session) {
        ObjectNode content = JsonNodeFactory.instance.objectNode();
        uploads.addCitations(session, "m.room.encrypted", content);
        return content.findValuesAsString("url");
    }
}
