package org.dunmore.weft.federation.invite;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.InviteReceipt;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import tools.jackson.databind.node.ObjectNode;

/** Sends the decline of an invite to each server that reports it as pending. */
final class DeclineSender {
    private record Key(String serverName, EventId inviteId) {}

    private final NodeContext context;
    private final Outbox outbox;
    private final RoomGateway gateway;
    private final ReportTable table;
    private final OwnDeclines declines;
    private final Map<Key, DeclineDelivery> deliveries = new HashMap<>();

    DeclineSender(NodeContext context, Outbox outbox, RoomGateway gateway, ReportTable table, OwnDeclines declines) {
        this.context = context;
        this.outbox = outbox;
        this.gateway = gateway;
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
            delivery = new DeclineDelivery(key, report);
            deliveries.put(key, delivery);
            outbox.addDelivery(delivery, Delivery.Priority.URGENT);
        } else if (delivery != null && !report.isPending()) {
            delivery.endDelivery();
        }
    }

    List<Message> listMessages(String sourceName) {
        return listDeclinedReports(sourceName).stream().map(this::createMessage).toList();
    }

    private List<StoredReport> listDeclinedReports(String sourceName) {
        return table.listReportsOfSource(sourceName, true, InviteRequest.MAX_ENTRIES).stream()
                .filter(this::isDeclined)
                .toList();
    }

    private boolean isDeclined(StoredReport report) {
        return declines.isDeclined(report.getRoomId(), report.report().currentId());
    }

    private Message createMessage(StoredReport report) {
        return new Message.InviteDecline(
                report.getRoomId(),
                Decline.signDecline(
                        context.identity(), requireNonNull(report.report().currentId())));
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
            if (connection.hasFeature(InviteReport.FEATURE)) {
                connection.sendMessage(createMessage(report));
            } else if (room != null && room.getServers().isJoined(context.getServerName())) {
                // A withdrawal would cancel a concurrent join of the user.
                endDelivery();
            } else {
                requestWithdrawal();
            }
        }

        /** An earlier release publishes no decline, but withdraws the invite if the inviter may kick. */
        private void requestWithdrawal() {
            byte[] query = Json.MAPPER.writeValueAsBytes(Json.MAPPER
                    .createObjectNode()
                    .put("type", "decline")
                    .put("room_id", report.getRoomId().toString())
                    .put("user_id", report.getUserId())
                    .put("event_id", eventId.toString())
                    .put("confirmed", true));
            var _ = gateway.sendQuery(key.serverName, query).thenAccept(response -> {
                ObjectNode answer = Json.parseObject(response);
                if (answer == null || !answer.path("pending").booleanValue(false)) {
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
