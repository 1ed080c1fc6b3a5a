package org.dunmore.weft.federation.report;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;

/** The exchange of reports on one connection. It is active while either end has selected the other as a parent. */
final class ReportLink {
    /** During a heal, a link takes one step in this time, and only for status reports. */
    private static final long HEAL_STEP_MILLIS = 20_000;

    /** The time for which a link stays in the status report after it was last active, if its connection stays open. */
    private static final long LISTING_GRACE_MILLIS = 60_000;

    private record Channel(ReportSender sender, ReportFetcher fetcher) {}

    final Connection connection;
    boolean selectedBySelf;
    boolean selectedByPeer;

    private final Map<Report.Kind, Channel> channels = new EnumMap<>(Report.Kind.class);
    private long lastStepMillis;
    private long listingEndMillis = Scheduler.DISTANT_PAST;

    ReportLink(Connection connection, List<ReportTopic> topics, long now) {
        this.connection = connection;
        lastStepMillis = now;
        topics.forEach(topic -> channels.put(
                topic.store.getKind(),
                new Channel(new ReportSender(connection, topic), new ReportFetcher(connection, topic))));
    }

    boolean isActive() {
        return selectedBySelf || selectedByPeer;
    }

    /** A replaced link stays listed, because the report that removes it could overtake the two that add its successor. */
    boolean isListed(long now) {
        return isActive() || now < listingEndMillis;
    }

    ReportSender getSender(Report.Kind kind) {
        return requireNonNull(channels.get(kind)).sender;
    }

    ReportFetcher getFetcher(Report.Kind kind) {
        return requireNonNull(channels.get(kind)).fetcher;
    }

    void setSelected(boolean selected) {
        if (selected != selectedBySelf) {
            selectedBySelf = selected;
            connection.sendMessage(new Message.Reports(new ReportMessage.Selection(selected)));
        }
    }

    /** Takes a step unless the last one is younger than {@code minIntervalMillis}, or this link must yield. */
    void runStep(long now, long minIntervalMillis, boolean isHealing) {
        listingEndMillis = now + LISTING_GRACE_MILLIS;
        Peer peer = connection.getPeer();
        boolean yields =
                isHealing || (peer.isOverWan() && (peer.isPathSaturated() || connection.getBatchIntervalMillis() > 0));
        if (now - lastStepMillis < Math.max(minIntervalMillis, yields ? HEAL_STEP_MILLIS : 0)) {
            return;
        }
        lastStepMillis = now;
        channels.forEach((kind, channel) -> {
            if (!yields || kind == Report.Kind.STATUS) {
                channel.sender.sendResponses();
                channel.fetcher.sendRequests(now);
            }
        });
    }

    void endRequests() {
        channels.values().forEach(channel -> channel.fetcher.endRequest());
    }
}
