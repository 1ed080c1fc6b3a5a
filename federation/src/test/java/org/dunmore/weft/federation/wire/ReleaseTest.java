package org.dunmore.weft.federation.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void identifiesTheReleasesThatNameNoNumber() {
        assertThat(Release.findByWireFormat("weft/2")).hasToString("0.1.0");
        assertThat(Release.fromHello(new Message.Hello(List.of(MediaMessage.FEATURE), "")))
                .hasToString("0.2.0");
        assertThat(Release.fromHello(new Message.Hello(List.of(MediaMessage.FEATURE, "ranked-rooms"), "")))
                .hasToString("0.3.0");
    }
}
