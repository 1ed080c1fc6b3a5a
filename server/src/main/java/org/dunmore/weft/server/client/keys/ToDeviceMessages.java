package org.dunmore.weft.server.client.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.mailbox.MailboxGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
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
    private static final long QUOTA_RETRY_MILLIS = 60_000;

    /** A payload takes no further message once it has this size. */
    private static final int MAX_PAYLOAD_BYTES = 16 << 10;

    private static final int MAX_MESSAGES_PER_PAYLOAD = 16;

    /** What one source may send to devices that can still return. After a loss, its server repeats up to 8 MiB. */
    private static final int MAX_UNKNOWN_DEVICE_BYTES = 16 << 20;

    /** A shorter message counts as this long, which limits the number of rows. */
    private static final int MIN_MESSAGE_BYTES = 256;

    private static final String TRANSACTION_HASHES = "hashes";
    private static final String ALL_DEVICES = "*";

    private final ServerContext context;
    private final SessionRouter routes;
    private final Devices devices;
    private final DeviceInboxes inboxes;
    private final DeferredWildcards wildcards;
    private final ServerMessages serverMessages;
    private final JsonTable transactions;
    private final Map<String, Long> unknownDeviceBytes = new HashMap<>();

    private record DeviceMessage(DeviceAddress recipient, ObjectNode content) {}

    ToDeviceMessages(
            ServerContext context,
            SessionRouter routes,
            Devices devices,
            DeviceInboxes inboxes,
            ServerMessages serverMessages) {
        this.serverMessages = serverMessages;
        this.context = context;
        this.routes = routes;
        this.devices = devices;
        this.inboxes = inboxes;
        wildcards = new DeferredWildcards(context, devices, inboxes);
        context.gateway().getServerLog().addCompletionListener(unknownDeviceBytes::clear);
        transactions = new JsonTable(context.store(), Table.TO_DEVICE_TRANSACTIONS);
    }

    Response sendMessages(Request request, Session session) {
        String type =
                JsonFields.requireMaxBytes("eventType", request.getPathParameter("eventType"), Identifiers.MAX_BYTES);
        if (serverMessages.hasHandler(type)) {
            throw MatrixException.createForbiddenError("only servers send messages of the type " + type);
        }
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

    /** Returns false while further messages of {@code source}, a server or a local user, must wait for the server log. */
    boolean hasQuota(String source) {
        return unknownDeviceBytes.getOrDefault(source, 0L) < MAX_UNKNOWN_DEVICE_BYTES
                || !context.gateway().getServerLog().mayLackRows();
    }

    /** Stores the messages of a payload from {@code origin}. Throws {@link MalformedDataException}. */
    void deliverPayload(String origin, byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        String senderId = reader.readString(Identifiers.MAX_BYTES, "sender length");
        String type = reader.readString(Identifiers.MAX_BYTES, "type length");
        if (!Identifiers.isUserId(senderId) || !Identifiers.isUserOfServer(senderId, origin)) {
            throw new MalformedDataException("the sender is no user of " + origin);
        }
        for (int count = 0; count < MAX_MESSAGES_PER_PAYLOAD && reader.getRemaining() > 0; count++) {
            DeviceAddress recipient = DeviceAddress.read(reader);
            ObjectNode content = Json.parseObject(reader.readSizedBytes(MAX_CONTENT_BYTES, "content length"));
            if (content == null || !Identifiers.isUserOfServer(recipient.userId(), context.serverName())) {
                throw new MalformedDataException("a message has no JSON object or no local recipient");
            }
            if (!serverMessages.deliverMessage(senderId, type, content)) {
                deliverMessage(origin, senderId, type, new DeviceMessage(recipient, content));
            }
        }
    }

    /** Stores all of {@code messages}, or none. */
    private void routeMessages(String senderId, String type, List<DeviceMessage> messages) {
        Map<String, List<DeviceMessage>> messagesByServer = messages.stream()
                .collect(Collectors.groupingBy(
                        message -> Identifiers.getServerName(message.recipient.userId()),
                        TreeMap::new,
                        Collectors.toList()));
        List<DeviceMessage> localMessages =
                Objects.requireNonNullElse(messagesByServer.remove(context.serverName()), List.of());
        if (!hasQuota(senderId) && localMessages.stream().anyMatch(message -> mayLackDevice(message.recipient))) {
            throw ClientErrors.createCatchingUpError("devices", "retry later");
        }
        messagesByServer.forEach((destination, remoteMessages) -> requireQueue(senderId, destination, remoteMessages));
        localMessages.forEach(message -> deliverMessage(senderId, senderId, type, message));
        messagesByServer.forEach(
                (destination, remoteMessages) -> sendPayloads(senderId, type, destination, remoteMessages.iterator()));
    }

    private void requireQueue(String senderId, String destination, List<DeviceMessage> messages) {
        MailboxGateway mailbox = context.gateway().getMailbox();
        // A server that has published keys and then returned to an earlier release gets its messages after the next
        // upgrade.
        if (messages.stream().noneMatch(message -> mailbox.hasRecord(message.recipient.userId()))) {
            EncryptionPolicy.requireMailbox(destination, mailbox.getAvailability(destination));
        }
        if (!mailbox.hasQuota(senderId, destination)) {
            throw MatrixException.createLimitExceededError(
                    "the user's undelivered to-device messages for " + destination
                            + " or for all servers are at their limit",
                    QUOTA_RETRY_MILLIS);
        }
    }

    private void sendPayloads(String senderId, String type, String destination, Iterator<DeviceMessage> messages) {
        while (messages.hasNext()) {
            ByteWriter payload = new ByteWriter().writeString(senderId).writeString(type);
            for (int count = 0;
                    count < MAX_MESSAGES_PER_PAYLOAD && payload.size() < MAX_PAYLOAD_BYTES && messages.hasNext();
                    count++) {
                DeviceMessage message = messages.next();
                message.recipient.write(payload).writeSizedBytes(JsonFields.serializeValue(message.content));
            }
            context.gateway().getMailbox().sendPayload(senderId, destination, payload.toByteArray());
        }
    }

    private void deliverMessage(String source, String senderId, String type, DeviceMessage message) {
        byte[] event = JsonFields.serializeValue(JsonFields.createObject()
                .put("sender", senderId)
                .put("type", type)
                .set("content", message.content));
        DeviceAddress recipient = message.recipient;
        boolean mayLackDevice = mayLackDevice(recipient)
                || (unknownDeviceBytes.getOrDefault(source, 0L) < MAX_UNKNOWN_DEVICE_BYTES
                        && mayDeviceReturn(recipient));
        if (mayLackDevice) {
            unknownDeviceBytes.merge(source, (long) Math.max(MIN_MESSAGE_BYTES, event.length), Long::sum);
        }
        if (recipient.deviceId().equals(ALL_DEVICES)) {
            List<String> deviceIds = devices.listDeviceIds(recipient.userId());
            deviceIds.forEach(
                    deviceId -> inboxes.addMessage(new DeviceAddress(recipient.userId(), deviceId), source, event));
            if (mayLackDevice) {
                wildcards.addMessage(recipient.userId(), deviceIds, source, event);
            }
        } else if (mayLackDevice || devices.hasDevice(recipient.userId(), recipient.deviceId())) {
            inboxes.addMessage(recipient, source, event);
        }
    }

    /** Returns whether the server log can still return a device that {@code recipient} names. */
    private boolean mayLackDevice(DeviceAddress recipient) {
        return recipient.deviceId().equals(ALL_DEVICES)
                ? context.gateway().getServerLog().mayLackRows()
                : devices.mayLackDevice(recipient.userId(), recipient.deviceId());
    }

    /** Unlike {@link #mayLackDevice}, this can hold without a known loss, so it makes no sender wait. */
    private boolean mayDeviceReturn(DeviceAddress recipient) {
        return recipient.deviceId().equals(ALL_DEVICES)
                ? context.gateway().getServerLog().mayBeRolledBack()
                : devices.mayDeviceReturn(recipient.userId(), recipient.deviceId());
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
