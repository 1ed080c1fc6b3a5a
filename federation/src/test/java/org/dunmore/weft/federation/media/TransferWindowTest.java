package org.dunmore.weft.federation.media;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferWindowTest {
    private static final int ROUND_TRIP_MILLIS = 600;

    private final TransferWindow window = new TransferWindow();
    private long now;

    @Test
    void windowFillsAnIdleLinkAndYieldsToAQueue() {
        int bytesPerMillisecond = 250;
        int capacityBytes = bytesPerMillisecond * ROUND_TRIP_MILLIS;
        runRounds(20, bytesPerMillisecond, 0);
        assertThat(window.getBytes()).isBetween(capacityBytes * 9 / 10, capacityBytes * 5 / 4);
        runRounds(10, bytesPerMillisecond, 400);
        assertThat(window.getBytes()).isEqualTo(TransferWindow.MIN_BYTES);
        runRounds(40, bytesPerMillisecond, 0);
        assertThat(window.getBytes()).isGreaterThan(capacityBytes * 9 / 10);
    }

    @Test
    void waitInTheSendersSocketIsNotAQueueOfTheLink() {
        int initialBytes = window.getBytes();
        window.recordReply(0, 600, ROUND_TRIP_MILLIS);
        window.markFilled();
        window.recordReply(600, 1600, ROUND_TRIP_MILLIS);
        assertThat(window.getBytes()).isEqualTo(2 * initialBytes);
    }

    private void runRounds(int roundCount, int bytesPerMillisecond, int otherQueueMillis) {
        for (int index = 0; index < roundCount; index++) {
            long requestMillis = now;
            now += Math.max(ROUND_TRIP_MILLIS, window.getBytes() / bytesPerMillisecond) + otherQueueMillis;
            window.markFilled();
            window.recordReply(requestMillis, now, -1);
        }
    }
}
