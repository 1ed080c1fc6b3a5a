package org.dunmore.weft.federation.invite;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.InviteReceipt;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.jspecify.annotations.Nullable;

/** Sends the decline of an invite to each server that reports it as pending. */
final class DeclineSender {
    /** The interval between the sources of one invite, in which the first one's event usually reaches the others. */
    private static final long SOURCE_INTERVAL_MILLIS = 3000;

    private static final long MAIL_RETRY_MILLIS = 10_000;

    /** A source that cannot write the event drops a mailed decline. */
    private static final long MAIL_REPEAT_MILLIS = 86_400_000;

    private record Key(String serverName, EventId inviteId) {}

    private final NodeContext context;
    private final Outbox outbox;
    private final RequestedWithdrawals withdrawals;
    private final ReportTable table;
    private final OwnDeclines declines;
    private final Predicate<StoredReport> mailer;
    private final Map<Key, DeclineDelivery> deliveries = new HashMap<>();

    /** {@code mailer} returns whether it has queued the decline for a report in the mailbox. */
    DeclineSender(
            NodeContext context,
            Outbox outbox,
            RequestedWithdrawals withdrawals,
            ReportTable table,
            OwnDeclines declines,
            Predicate<StoredReport> mailer) {
        this.mailer = mailer;
        this.context = context;
        this.outbox = outbox;
        this.withdrawals = withdrawals;
        this.table = table;
        this.declines = declines;
    }

    void sendDeclines(String sourceName) {
        listDeclinedReports(sourceName).forEach(this::updateDelivery);
    }

    /** Starts the delivery if {@code report} needs a decline, and ends it if the report shows the end of the invite. */
    void updateDelivery(StoredReport report) {
        Key key = new Key(
                report.sourceName(), Objects.requireNonNullElse(report.report().currentId(), report.getInviteId()));
        DeclineDelivery delivery = deliveries.get(key);
        if (delivery == null && isDeclined(report)) {
            startDelivery(new DeclineDelivery(key, report));
        } else if (delivery != null && !report.isPending()) {
            delivery.endDelivery();
        }
    }

    List<Message> listMessages(String sourceName) {
        return listDeclinedReports(sourceName).stream().map(this::createMessage).toList();
    }

    /** Returns null if {@code report} needs no decline. */
    @Nullable
    Message findMessage(StoredReport report) {
        return report.isPending() && isDeclined(report) ? createMessage(report) : null;
    }

    private void scheduleMail(DeclineDelivery delivery, long delayMillis) {
        context.scheduler().scheduleAction(context.scheduler().getNow() + delayMillis, () -> {
            if (delivery.equals(deliveries.get(delivery.key))) {
                scheduleMail(delivery, mailer.test(delivery.report) ? MAIL_REPEAT_MILLIS : MAIL_RETRY_MILLIS);
            }
        });
    }

    private void startDelivery(DeclineDelivery delivery) {
        long earlierCount = table.listReports(delivery.report.getUserId(), delivery.report.getRoomId()).stream()
                .map(report -> new Key(report.sourceName(), delivery.key.inviteId))
                .distinct()
                .filter(deliveries::containsKey)
                .count();
        deliveries.put(delivery.key, delivery);
        context.scheduler().scheduleAction(context.scheduler().getNow() + earlierCount * SOURCE_INTERVAL_MILLIS, () -> {
            if (delivery.equals(deliveries.get(delivery.key))) {
                outbox.addDelivery(delivery, Delivery.Priority.URGENT);
                scheduleMail(delivery, InviteMail.DELAY_MILLIS);
            }
        });
    }

    private List<StoredReport> listDeclinedReports(String sourceName) {
        return table.listReportsOfSource(sourceName, true, InviteRequest.MAX_ENTRIES).stream()
                .filter(this::isDeclined)
                .toList();
    }

    private boolean isDeclined(StoredReport report) {
        return declines.isDeclined(
                report.getUserId(), report.getRoomId(), report.report().currentId());
    }

    private Message createMessage(StoredReport report) {
        return new Message.InviteDecline(
                report.getRoomId(),
                Decline.signDecline(
                        context.identity(),
                        report.getRoomId(),
                        report.getUserId(),
                        requireNonNull(report.report().currentId())));
    }

    private final class DeclineDelivery extends Delivery {
        private final Key key;
        private final StoredReport report;

        DeclineDelivery(Key key, StoredReport report) {
            super(Delivery.Kind.DECLINE, key.serverName, key.inviteId);
            this.key = key;
            this.report = report;
        }

        @Override
        protected void sendMessage(Connection connection) {
            Room room = context.rooms().findRoom(report.getRoomId());
            if (connection.hasFeature(Message.InviteDecline.FEATURE)) {
                connection.sendMessage(createMessage(report));
            } else if (room != null && room.getServers().isJoined(context.getServerName())) {
                // A withdrawal would cancel a concurrent join of the user.
                endDelivery();
            } else {
                requestWithdrawal();
            }
        }

        /** An earlier release cannot verify the decline, but withdraws the invite if the inviter may kick. */
        private void requestWithdrawal() {
            var _ = withdrawals
                    .requestWithdrawal(new RequestedWithdrawals.Request(
                            report.getUserId(), report.getRoomId(), key.inviteId, key.serverName))
                    .thenAccept(isPending -> {
                        if (!isPending) {
                            endDelivery();
                        }
                    });
        }

        @Override
        protected boolean handleAnswer(Message.Answer answer) {
            return answer instanceof InviteReceipt receipt
                    && receipt.status() == InviteStatus.WITHDRAWN
                    && deliveries.remove(key, this);
        }

        void endDelivery() {
            deliveries.remove(key, this);
            outbox.cancelDelivery(this);
        }
    }
}
