package org.dunmore.weft.federation.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.federation.wire.LinkMessage.Kind;
import org.dunmore.weft.federation.wire.LinkMessage.Urgency;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LinkCodecTest {
    /** A report with the priority 9, 40 bytes of backlog and the clock 0, as release 0.5.0 encodes it. */
    private static final byte[] EARLIER_FRAME = {(byte) 142, 0, 9, 40, 0, 0, 0, 0, 0, 60};

    @ParameterizedTest
    @EnumSource
    void urgencyFollowsTheFieldsOfEarlierReleases(Urgency urgency) {
        Message message = new Message.LinkControl(new LinkMessage.Report(Kind.DEMAND, 9, 40, 0, 0, 60, urgency));

        byte[] frame = MessageCodec.encode(message);

        assertThat(frame).startsWith(EARLIER_FRAME).hasSize(EARLIER_FRAME.length + (urgency == Urgency.QUIET ? 0 : 1));
        assertThat(MessageCodec.decode(frame)).isEqualTo(message);
    }
}
