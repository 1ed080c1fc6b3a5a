package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

class MailboxBacklogTest {
    @Test
    void backlogDrainsWithoutAThrottle() {
        Simulation simulation = new Simulation(1, 2);
        MailboxFixture mail = new MailboxFixture(simulation);
        simulation.runFor(5000);
        simulation.getServer(1).kill();
        mail.sendMessages(0, 1, 7000);
        simulation.runFor(5000);
        AtomicInteger busyCount = new AtomicInteger();
        simulation.addFrameListener(
                (_, _, frame) -> busyCount.addAndGet(MessageCodec.decode(frame) instanceof Message.Busy ? 1 : 0));

        simulation.getServer(1).start();

        assertThat(mail.awaitDelivery(0, 1)).isLessThan(10_000);
        assertThat(busyCount).hasValue(0);
    }
}
