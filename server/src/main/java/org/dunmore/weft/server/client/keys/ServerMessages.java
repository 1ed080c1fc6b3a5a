package org.dunmore.weft.server.client.keys;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.mailbox.MailboxGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/**
 * Messages from a user to another server itself. They have the form of to-device messages, so the mailbox stores, forwards and
 * repeats them. Their recipient has no account, so a release without the handler drops them.
 */
public final class ServerMessages {
    private static final String RECIPIENT_PREFIX = "@Weft:";
    private static final long QUOTA_RETRY_MILLIS = 60_000;

    private final ServerContext context;
    private final Map<String, BiConsumer<String, JsonFields>> handlersByType = new HashMap<>();

    ServerMessages(ServerContext context) {
        this.context = context;
    }

    /** {@code handler} gets the authenticated sender and the untrusted content, and may throw {@link MatrixException} before it writes. */
    public void addHandler(String type, BiConsumer<String, JsonFields> handler) {
        handlersByType.put(type, handler);
    }

    /** Queues the message for all {@code destinations}, or throws {@link MatrixException} and queues nothing. */
    public void sendMessage(String senderId, List<String> destinations, String type, ObjectNode content) {
        MailboxGateway mailbox = context.gateway().getMailbox();
        if (!destinations.stream().allMatch(destination -> mailbox.hasQuota(senderId, destination))) {
            throw MatrixException.createLimitExceededError(
                    "the user's undelivered messages to other servers are at their limit", QUOTA_RETRY_MILLIS);
        }
        for (String destination : destinations) {
            ByteWriter payload = new ByteWriter().writeString(senderId).writeString(type);
            new DeviceAddress(RECIPIENT_PREFIX + destination, type)
                    .write(payload)
                    .writeSizedBytes(JsonFields.serializeValue(content));
            mailbox.sendPayload(senderId, destination, payload.toByteArray());
        }
    }

    boolean hasHandler(String type) {
        return handlersByType.containsKey(type);
    }

    /** Returns false if no handler takes {@code type}. Throws {@link MalformedDataException}. */
    boolean deliverMessage(String senderId, String type, ObjectNode content) {
        BiConsumer<String, JsonFields> handler = handlersByType.get(type);
        if (handler == null) {
            return false;
        }
        try {
            handler.accept(senderId, new JsonFields(content));
        } catch (MatrixException e) {
            throw new MalformedDataException("invalid message of type " + type + ": " + e.getMessage(), e);
        }
        return true;
    }
}
