package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message.DirectPack;
import org.dunmore.weft.federation.wire.PackCodec;

/** Sends the end of a room's log, without a subscription, to the members that {@code DirectDelivery} selects. */
public final class DirectSenders {
    private static final long SAMPLE_INTERVAL_MILLIS = 250;
    private static final int MAX_SAMPLE_COUNT = 32;

    /** The events below {@code endPosition} and after the previous sample were appended at about {@code timeMillis}. */
    private record LogSample(long timeMillis, int endPosition) {}

    private final LocalRoom local;
    private final ArrayDeque<LogSample> samples = new ArrayDeque<>(1);
    private final Map<LinkState, Sender> senders = new LinkedHashMap<>();
    private int firstSampledPosition;

    DirectSenders(LocalRoom local) {
        this.local = local;
        firstSampledPosition = local.room().getLength();
    }

    /** Sends to the connected peers of {@code links} and to no others. A new one starts with the events since {@code sinceMillis}. */
    public void setTargets(List<LinkState> links, long sinceMillis) {
        senders.keySet().retainAll(links);
        links.forEach(link -> senders.computeIfAbsent(link, _ -> new Sender(link, findPosition(sinceMillis))));
        senders.values().stream().filter(Sender::hasWork).forEach(sender -> sender.connection.scheduleOutbound(sender));
    }

    /** Handles a growth of the log or of its sendable part. */
    void handleLogGrowth() {
        long now = local.getNow();
        boolean extendsSample = !samples.isEmpty() && now - samples.getLast().timeMillis < SAMPLE_INTERVAL_MILLIS;
        samples.add(new LogSample(
                extendsSample ? samples.removeLast().timeMillis : now,
                local.sendLimit().getSendableLength()));
        while (now - samples.getFirst().timeMillis > MAX_SAMPLE_COUNT * SAMPLE_INTERVAL_MILLIS) {
            firstSampledPosition = samples.removeFirst().endPosition;
        }
        for (Sender sender : senders.values()) {
            if (sender.hasWork()) {
                sender.connection.getBatch().addStream(sender);
            }
        }
    }

    void recordReceived(LinkState link, LogRange range) {
        Sender sender = senders.get(link);
        if (sender != null) {
            range.addTo(sender.receivedEvents);
        }
    }

    private int findPosition(long sinceMillis) {
        return samples.stream()
                .filter(sample -> sample.timeMillis + SAMPLE_INTERVAL_MILLIS < sinceMillis)
                .mapToInt(LogSample::endPosition)
                .max()
                .orElse(firstSampledPosition);
    }

    private final class Sender implements Connection.StreamWorker {
        final LinkState link;
        final Connection connection;
        final EventSet receivedEvents = new EventSet(local.room());
        int cursor;

        Sender(LinkState link, int startPosition) {
            this.link = link;
            connection = requireNonNull(link.getConnection());
            cursor = startPosition;
        }

        @Override
        public boolean hasWork() {
            String serverName = link.getPeer().getName();
            return cursor < local.sendLimit().getSendableLength()
                    && equals(senders.get(link))
                    && !link.isSending()
                    && link.isMember()
                    && local.rights().isCurrentFor(serverName)
                    && !local.room().isWithheldFrom(serverName);
        }

        /** A backlog that does not fit in one pack, or is evicted, is a gap, and ends this sender. */
        @Override
        public long runSlice() {
            int limit = local.sendLimit().getSendableLength();
            int startPosition = cursor;
            cursor = Integer.MAX_VALUE;
            if (limit - startPosition > DirectPack.MAX_EVENTS) {
                return 1;
            }
            PackBuilder.Result result;
            try {
                result = PackBuilder.buildPack(
                        local.room(),
                        startPosition,
                        limit,
                        DirectPack.MAX_EVENTS,
                        DirectPack.MAX_BYTES,
                        receivedEvents::contains);
            } catch (EvictedContentException _) {
                return 1;
            }
            Pack pack = result.pack();
            byte[] bytes = pack == null ? new byte[0] : PackCodec.encode(pack);
            if (result.endPosition() == limit
                    && bytes.length <= DirectPack.MAX_BYTES
                    && (pack == null || pack.hasCoveringSignatures())) {
                cursor = limit;
                if (pack != null) {
                    connection.sendMessage(new DirectPack(local.room().getId(), bytes));
                }
            }
            return 30 + 2L * (limit - startPosition);
        }
    }
}
