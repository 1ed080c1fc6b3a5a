package org.dunmore.weft.server.client.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** Accepts the messages of {@code /sendToDevice}, and routes them to their devices. */
final class ToDeviceMessages {
    private static final int MAX_CONTENT_BYTES = 64 << 10;
    private static final int MAX_MESSAGES_PER_REQUEST = 4096;
    private static final int MAX_TRANSACTIONS_PER_DEVICE = 128;
    private static final int TRANSACTION_HASH_BYTES = 12;
    private static final String TRANSACTION_HASHES = "hashes";
    private static final String ALL_DEVICES = "*";

    private final ServerContext context;
    private final SessionRouter routes;
    private final Devices devices;
    private final DeviceInboxes inboxes;
    private final JsonTable transactions;

    private record DeviceMessage(DeviceAddress recipient, ObjectNode content) {}

    ToDeviceMessages(ServerContext context, SessionRouter routes, Devices devices, DeviceInboxes inboxes) {
        this.context = context;
        this.routes = routes;
        this.devices = devices;
        this.inboxes = inboxes;
        transactions = new JsonTable(context.store(), Table.TO_DEVICE_TRANSACTIONS);
    }

    Response sendMessages(Request request, Session session) {
        String type =
                JsonFields.requireMaxBytes("eventType", request.getPathParameter("eventType"), Identifiers.MAX_BYTES);
        DeviceAddress sender = DeviceAddress.fromSession(session);
        String transactionHash = hashTransaction(type, request.getPathParameter("txnId"));
        ObjectNode row = Objects.requireNonNullElseGet(transactions.find(sender.toKey()), JsonFields::createObject);
        if (new JsonFields(row).getStrings(TRANSACTION_HASHES).contains(transactionHash)) {
            return Response.EMPTY_OBJECT;
        }
        routes.admitWrite(session);
        routeMessages(
                session.userId(),
                type,
                parseMessages(JsonFields.parseBody(request).getObject("messages")));
        row.withArrayProperty(TRANSACTION_HASHES).insert(0, transactionHash).remove(MAX_TRANSACTIONS_PER_DEVICE);
        transactions.put(row, sender.toKey());
        return Response.EMPTY_OBJECT;
    }

    void deleteTransactions(DeviceAddress device) {
        transactions.delete(device.toKey());
    }

    private void routeMessages(String senderId, String type, List<DeviceMessage> messages) {
        if (!messages.stream()
                .allMatch(message -> Identifiers.isUserOfServer(message.recipient.userId(), context.serverName()))) {
            throw MatrixException.createForbiddenError("this server sends no to-device messages to other servers");
        }
        messages.forEach(message -> deliverMessage(senderId, senderId, type, message));
    }

    private void deliverMessage(String source, String senderId, String type, DeviceMessage message) {
        byte[] event = JsonFields.serializeValue(JsonFields.createObject()
                .put("sender", senderId)
                .put("type", type)
                .set("content", message.content));
        String userId = message.recipient.userId();
        if (message.recipient.deviceId().equals(ALL_DEVICES)) {
            devices.listDeviceIds(userId)
                    .forEach(deviceId -> inboxes.addMessage(new DeviceAddress(userId, deviceId), source, event));
        } else if (devices.mayHaveDevice(userId, message.recipient.deviceId())) {
            inboxes.addMessage(message.recipient, source, event);
        }
    }

    private static List<DeviceMessage> parseMessages(JsonFields contentsByUser) {
        List<DeviceMessage> messages = new ArrayList<>();
        for (String userId : contentsByUser.object().propertyNames()) {
            JsonFields contents = contentsByUser.getObject(JsonFields.requireUserId("each key of messages", userId));
            for (String deviceId : contents.object().propertyNames()) {
                ObjectNode content = contents.getObject(
                                JsonFields.requireMaxBytes("a device ID", deviceId, Identifiers.MAX_BYTES))
                        .object();
                JsonFields.requireSize(
                        "the message for " + userId, JsonFields.serializeValue(content), MAX_CONTENT_BYTES);
                messages.add(new DeviceMessage(new DeviceAddress(userId, deviceId), content));
            }
        }
        if (messages.size() > MAX_MESSAGES_PER_REQUEST) {
            throw MatrixException.createTooLargeError(
                    "messages names " + messages.size() + " devices; the limit is " + MAX_MESSAGES_PER_REQUEST);
        }
        return messages;
    }

    private static String hashTransaction(String type, String transactionId) {
        byte[] hash = Sha256.hash(
                new ByteWriter().writeString(type).writeString(transactionId).toByteArray());
        return Base64.getEncoder().encodeToString(Arrays.copyOf(hash, TRANSACTION_HASH_BYTES));
    }
}
