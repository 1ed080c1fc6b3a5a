package org.dunmore.weft.federation.report;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;

/** Fetches one kind of report from one peer, with at most one poll and one request in flight. */
final class ReportFetcher {
    private static final int VERIFICATION_COST = 300;
    private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

    /** Limits the offered reports that wait for another peer's response or for their origin's descriptor. */
    private static final int MAX_OFFERED_HEADERS = 256;

    private final Connection connection;
    private final ReportTopic topic;
    private final ReportStore store;
    private final Map<Report.Id, Report.Header> offeredHeaders = new LinkedHashMap<>();
    private List<Report.Id> requestedIds = List.of();
    private long requestDeadline;
    private boolean hasSentDigests;
    private boolean polling;
    private boolean hasMoreOffers = true;

    ReportFetcher(Connection connection, ReportTopic topic) {
        this.connection = connection;
        this.topic = topic;
        store = topic.store;
    }

    /** Returns whether this server has every verifiable report that the peer is known to have. */
    boolean isUpToDate() {
        return polling
                && !hasMoreOffers
                && requestedIds.isEmpty()
                && offeredHeaders.values().stream().noneMatch(this::isFetchable);
    }

    void handleOffer(ReportMessage.Offer offer) {
        MalformedDataException.requireRule(polling, "an offer of reports answers no poll");
        polling = false;
        hasMoreOffers = offer.hasMore();
        topic.budget.chargeFetched(connection.getPeer(), offer);
        offer.headers().forEach(header -> offeredHeaders.put(header.id(), header));
    }

    /** Returns the cost. Throws {@link MalformedDataException} for an unrequested report or an invalid signature. */
    long handleBatch(ReportMessage.Batch batch) {
        MalformedDataException.requireRule(
                !requestedIds.isEmpty()
                        && batch.reports().size() <= requestedIds.size()
                        && batch.reports().stream().map(Report::id).allMatch(requestedIds::contains),
                "a batch of reports answers no request");
        endRequest();
        topic.budget.chargeFetched(connection.getPeer(), batch);
        List<Report> verifiedReports = new ArrayList<>();
        for (Report report : batch.reports()) {
            Report.Header header = report.computeHeader();
            if (isFetchable(header) && store.acceptsReports()) {
                ServerCertificate signer = requireNonNull(store.findSigner(header));
                MalformedDataException.requireRule(
                        report.isSignedBy(store.getKind(), signer.key()),
                        "invalid signature on a report of " + signer.name());
                verifiedReports.add(report);
            } else {
                offeredHeaders.putIfAbsent(header.id(), header);
            }
        }
        for (Report report : verifiedReports) {
            // An earlier report of the batch may be a later version of this one.
            if (isFetchable(report.computeHeader())) {
                store.putReport(report);
            }
        }
        return (long) VERIFICATION_COST * batch.reports().size();
    }

    void sendRequests(long now) {
        offeredHeaders.values().removeIf(this::isObsolete);
        if (!store.acceptsReports() || !topic.budget.mayFetch(connection.getPeer())) {
            return;
        }
        if (requestedIds.isEmpty() && !offeredHeaders.isEmpty()) {
            requestReports(now);
        }
        if (!polling && offeredHeaders.size() < MAX_OFFERED_HEADERS) {
            connection.sendMessage(new Message.Reports(
                    new ReportMessage.Poll(store.getKind(), hasSentDigests ? List.of() : store.computeDigests())));
            polling = true;
            hasSentDigests = true;
        }
    }

    void endRequest() {
        requestedIds.forEach(id -> topic.requestDeadlines.remove(id, requestDeadline));
        requestedIds = List.of();
    }

    private void requestReports(long now) {
        List<Report.Id> ids = new ArrayList<>();
        int remainingBytes = ReportSender.getBatchBytes(connection.getPeer());
        requestDeadline = now + REQUEST_TIMEOUT_MILLIS;
        Iterator<Report.Header> headers = offeredHeaders.values().iterator();
        while (headers.hasNext() && remainingBytes > 0 && ids.size() < ReportMessage.MAX_REPORTS) {
            Report.Header header = headers.next();
            if (isFetchable(header) && topic.requestDeadlines.getOrDefault(header.id(), now) <= now) {
                headers.remove();
                ids.add(header.id());
                topic.requestDeadlines.put(header.id(), requestDeadline);
                remainingBytes -= ReportSender.estimateBytes(header);
            }
        }
        if (!ids.isEmpty()) {
            requestedIds = ids;
            connection.sendMessage(new Message.Reports(new ReportMessage.Request(store.getKind(), ids)));
        }
    }

    private boolean isFetchable(Report.Header header) {
        return header.supersedesHeader(store.findHeader(header.id())) && store.findSigner(header) != null;
    }

    private boolean isObsolete(Report.Header header) {
        ServerCertificate certificate = store.findCertificate(header.id());
        return certificate != null && certificate.generation() >= header.generation() && !isFetchable(header);
    }
}
