package org.dunmore.weft.federation.wire;

import java.util.List;

/** The body of a {@link Message.Reports}. docs/spec/reports.md defines each. */
public sealed interface ReportMessage {
    String FEATURE = "reports";
    int BUCKET_COUNT = 16;
    int MAX_REPORTS = 64;

    /** States whether the sender has selected the recipient as a parent. */
    record Selection(boolean selected) implements ReportMessage {}

    /** A message about the reports of one kind. */
    sealed interface Transfer extends ReportMessage {
        Report.Kind kind();
    }

    /** Asks for one offer, as soon as the recipient has one. Only the first poll of a connection has {@code digests}. */
    record Poll(Report.Kind kind, List<Integer> digests) implements Transfer {}

    record Offer(Report.Kind kind, List<Report.Header> headers, boolean hasMore) implements Transfer {}

    /** Asks for one batch. */
    record Request(Report.Kind kind, List<Report.Id> ids) implements Transfer {}

    record Batch(Report.Kind kind, List<Report> reports) implements Transfer {}
}
