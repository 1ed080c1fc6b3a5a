package org.dunmore.weft.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.federation.wire.LinkMessage;
import org.dunmore.weft.federation.wire.LinkMessage.Urgency;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkSenderTest {
    private static final int PACK_BYTES = 100_000;

    /** A connection over a WAN, whose peer issues the grants. */
    private static final class WanEndpoint implements Endpoint {
        private long sentBytes;

        @Override
        public boolean isOverWan() {
            return true;
        }

        @Override
        public boolean supportsGrants() {
            return true;
        }

        @Override
        public boolean isPeerSiteSmaller() {
            return true;
        }

        @Override
        public boolean isOwnSiteSmaller() {
            return false;
        }

        @Override
        public int getOwnSiteSize() {
            return 8;
        }

        @Override
        public boolean isPeerNew() {
            return false;
        }

        @Override
        public String getLinkName() {
            return "camp";
        }

        @Override
        public int getMinRoundTripMillis() {
            return 600;
        }

        @Override
        public int measurePacketRoundTripMillis() {
            return 600;
        }

        @Override
        public long getSentBytes() {
            return sentBytes;
        }

        @Override
        public void sendLinkMessage(LinkMessage message) {}

        @Override
        public void setGrantedBytes(int byteCount) {}

        @Override
        public void wakeSender() {}
    }

    private final WanEndpoint endpoint = new WanEndpoint();
    private final BulkSender sender = new BulkSender(new LinkSchedulers(new ManualClock().scheduler), endpoint);

    /** Sends one pack from {@code offset}, by the rules of a room's outbound stream. */
    private final class PackStream implements OutboundWork {
        private final Urgency urgency;
        private int offset;

        PackStream(int offset) {
            this(Urgency.QUIET, offset);
        }

        PackStream(Urgency urgency, int offset) {
            this.urgency = urgency;
            this.offset = offset;
            sender.addStream(this);
        }

        @Override
        public Priority getPriority() {
            return Priority.forGap(urgency, PACK_BYTES - offset);
        }

        @Override
        public boolean hasWork() {
            return offset < PACK_BYTES;
        }

        @Override
        public long runSlice() {
            if (sender.tryStartChunking(this)) {
                int chunkBytes = sender.getChunkBytes(PACK_BYTES, offset, 4000);
                offset += chunkBytes;
                endpoint.sentBytes += chunkBytes;
                if (!hasWork()) {
                    sender.finishChunking(this);
                }
            }
            return 1;
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "4096, 1", "4096, 3", "4097, 1"})
    void endOfAResumedPackDoesNotBlockThePackThatIsInChunks(int remainingBytes, int streamCount) {
        PackStream started = new PackStream(0);
        sendWithinGrant(8000);
        assertThat(started.offset).isBetween(1, PACK_BYTES / 2);
        List<PackStream> resumed = Stream.generate(() -> new PackStream(PACK_BYTES - remainingBytes))
                .limit(streamCount)
                .toList();

        sendWithinGrant(2 * PACK_BYTES);

        assertThat(started.offset).isEqualTo(PACK_BYTES);
        assertThat(resumed).noneMatch(PackStream::hasWork);
    }

    @Test
    void urgentRoomsTakeHalfOfAConnectionWhileAnotherGapWaits() {
        List<PackStream> urgent = Stream.generate(() -> new PackStream(Urgency.URGENT, 0))
                .limit(4)
                .toList();
        List<PackStream> quiet =
                Stream.generate(() -> new PackStream(1)).limit(4).toList();

        sendWithinGrant(PACK_BYTES);
        assertThat(urgent).filteredOn(PackStream::hasWork).hasSize(3);
        sendWithinGrant(5 * PACK_BYTES);

        assertThat(urgent).filteredOn(PackStream::hasWork).hasSizeBetween(1, 2);
        assertThat(quiet).filteredOn(PackStream::hasWork).hasSizeBetween(0, 1);
    }

    private void sendWithinGrant(int byteCount) {
        sender.handleGrant(new LinkMessage.Grant(byteCount));
        for (int sliceCount = 0; sliceCount < 1000 && sender.hasWork(); sliceCount++) {
            sender.runSlice();
        }
    }
}
