package org.dunmore.weft.federation.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiveBacklogTest {
    private static final int MESSAGE_BYTES = 2500;

    private final ReceiveBacklog backlog = new ReceiveBacklog();

    @ParameterizedTest
    @ValueSource(ints = {1, 32, 400, 1000, 10_000})
    void messagesOfAllConnectionsStayWithinTheTotal(int connectionCount) {
        int messageCount = 0;
        while (!backlog.updateReading(connectionCount)) {
            backlog.addMessageBytes(MESSAGE_BYTES);
            messageCount++;
        }

        long bytesBeforeLastMessage = (messageCount - 1L) * MESSAGE_BYTES;
        assertThat(backlog.isReading()).isFalse();
        assertThat(bytesBeforeLastMessage).isLessThan(Connection.MAX_QUEUED_BYTES);
        assertThat(bytesBeforeLastMessage * connectionCount).isLessThan(ReceiveBacklog.MAX_TOTAL_MESSAGE_BYTES);

        for (int index = 0; index < messageCount; index++) {
            backlog.addMessageBytes(-MESSAGE_BYTES);
        }
        assertThat(backlog.updateReading(connectionCount)).isTrue();
        assertThat(backlog.isReading()).isTrue();
    }

    @Test
    void packsKeepTheirLimitAmongManyConnections() {
        backlog.addStreamBytes(Connection.MAX_QUEUED_BYTES * 3 / 4);
        assertThat(backlog.updateReading(1000)).isFalse();

        backlog.addStreamBytes(Connection.MAX_QUEUED_BYTES / 4);
        assertThat(backlog.updateReading(1000)).isTrue();

        backlog.addStreamBytes(-Connection.MAX_QUEUED_BYTES / 4);
        assertThat(backlog.updateReading(1000)).isFalse();
        assertThat(backlog.isReading()).isFalse();
    }
}
