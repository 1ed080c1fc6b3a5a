package org.dunmore.weft.federation.report;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;
import org.jspecify.annotations.Nullable;

/** Answers one peer's polls and requests for one kind of report. */
final class ReportSender {
    private final Connection connection;
    private final ReportStore store;
    private final ReportBudget budget;
    private final BitSet unofferedIndexes = new BitSet();
    private @Nullable List<Report.Id> requestedIds;
    private boolean hasCompared;
    private boolean polled;

    /** Whether the peer awaits the end of a comparison, which even an empty offer reports. */
    private boolean expectsOffer = true;

    private int nextIndex;

    ReportSender(Connection connection, ReportTopic topic) {
        this.connection = connection;
        store = topic.store;
        budget = topic.budget;
    }

    /** Returns the cost. */
    long handlePoll(ReportMessage.Poll poll) {
        polled = true;
        if (hasCompared) {
            return 0;
        }
        MalformedDataException.requireRule(
                poll.digests().size() == ReportMessage.BUCKET_COUNT, "the first poll of reports lacks digests");
        hasCompared = true;
        List<Integer> digests = store.computeDigests();
        for (int index = 0; index < store.countReports(); index++) {
            int bucketIndex = ReportStore.getBucketIndex(store.getHeader(index).id());
            unofferedIndexes.set(
                    index, !digests.get(bucketIndex).equals(poll.digests().get(bucketIndex)));
        }
        // The servers of a site then fetch different reports first, and exchange them within the site.
        nextIndex = Math.floorMod(connection.getPeer().getNameHash(), store.countReports() + 1);
        return store.countReports();
    }

    void handleRequest(ReportMessage.Request request) {
        requestedIds = request.ids();
    }

    void addChanges(BitSet indexes) {
        unofferedIndexes.or(indexes);
    }

    /** Records that the peer holds the report of {@code header}. */
    void recordHeld(Report.Header header) {
        if (header.equals(store.findHeader(header.id()))) {
            unofferedIndexes.clear(store.findIndex(header.id()));
        }
    }

    void sendResponses() {
        if (requestedIds != null && budget.maySend(connection.getPeer())) {
            sendBatch(requestedIds);
            requestedIds = null;
        }
        if (polled && (expectsOffer || !unofferedIndexes.isEmpty()) && budget.maySend(connection.getPeer())) {
            sendOffer();
        }
    }

    /** Returns the size from which a batch takes no further report. A live event can wait behind one batch. */
    static int getBatchBytes(Peer peer) {
        return peer.isOverWan() ? 2000 : 32_000;
    }

    static int estimateBytes(Report.Header header) {
        return header.bodyLength() + Ed25519.SIGNATURE_BYTES + 2 * Long.BYTES;
    }

    private void sendBatch(List<Report.Id> ids) {
        List<Report> reports = new ArrayList<>();
        int remainingBytes = getBatchBytes(connection.getPeer());
        for (Report.Id id : ids) {
            int index = store.findIndex(id);
            if (index >= 0) {
                unofferedIndexes.set(index, remainingBytes <= 0);
                if (remainingBytes > 0) {
                    reports.add(store.loadReport(index));
                    remainingBytes -= estimateBytes(store.getHeader(index));
                }
            }
        }
        sendResponse(new ReportMessage.Batch(store.getKind(), reports));
    }

    private void sendOffer() {
        List<Report.Header> headers = new ArrayList<>();
        while (!unofferedIndexes.isEmpty() && headers.size() < ReportMessage.MAX_REPORTS) {
            int index = unofferedIndexes.nextSetBit(nextIndex < unofferedIndexes.length() ? nextIndex : 0);
            unofferedIndexes.clear(index);
            nextIndex = index + 1;
            if (store.findSigner(store.getHeader(index)) != null) {
                headers.add(store.getHeader(index));
            }
        }
        if (expectsOffer || !headers.isEmpty()) {
            polled = false;
            expectsOffer = !unofferedIndexes.isEmpty();
            sendResponse(new ReportMessage.Offer(store.getKind(), headers, expectsOffer));
        }
    }

    private void sendResponse(ReportMessage response) {
        budget.chargeSent(connection.getPeer(), response);
        connection.sendMessage(new Message.Reports(response));
    }
}
