package org.dunmore.weft.federation.link;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LinkMessage;
import org.dunmore.weft.federation.wire.LinkMessage.Kind;

/** Answers the reports of the peer's {@link BulkSender} with receipts or grants. */
public final class BulkReceiver {
    /** A reported backlog excuses the peer's silence for at most this long. */
    private static final long MAX_WAIT_MILLIS = 30_000;

    private final Scheduler scheduler;
    private final Endpoint endpoint;
    private final ConnectionFlow flow;
    private final QueueDelayMeter delayMeter;
    private long waitEndMillis = Scheduler.DISTANT_PAST;

    /** {@code sender} is that of the same connection, whose measurements bound the same clock offset. */
    public BulkReceiver(LinkSchedulers links, Endpoint endpoint, BulkSender sender) {
        this.endpoint = endpoint;
        scheduler = links.scheduler;
        delayMeter = sender.delayMeter;
        flow = new ConnectionFlow(
                links,
                endpoint,
                true,
                delayMeter,
                byteCount -> endpoint.sendLinkMessage(new LinkMessage.Grant(byteCount)));
    }

    /** Returns until when the peer's packs wait, or have waited, for the link. */
    public long getWaitEndMillis() {
        return waitEndMillis;
    }

    public void handleReport(LinkMessage.Report report) {
        delayMeter.recordArrival(report.clockMillis(), scheduler.getNow());
        Priority priority = Priority.fromReport(report);
        boolean hasWaitingPacks = report.backlogBytes() > 0 && !priority.isBackground();
        waitEndMillis = scheduler.getNow() + (hasWaitingPacks ? MAX_WAIT_MILLIS : 0);
        if (report.kind() == Kind.RECEIPT_REQUEST) {
            endpoint.sendLinkMessage(new LinkMessage.Receipt((int) scheduler.getNow()));
        } else if (report.kind() == Kind.GRANT_END) {
            flow.recordSent(report.sentBytes());
            flow.recordDelivered(report.clockMillis(), report.packetRoundTripMillis());
        }
        flow.setBacklog(priority, report.kind().requestsGrants() ? report.backlogBytes() : 0);
    }

    public void close() {
        flow.close();
    }
}
