package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes, before it is decoded, a request of a client whose earlier tasks still wait. Decoding thousands of heads in
 * one poll, and collecting their objects, would delay all other clients by a third of a second.
 */
final class BurstFilter {
    /** With fewer waiting tasks, no input is examined. */
    private static final int MIN_TASK_COUNT = 128;

    private static final int MAX_CREDENTIAL_COUNT = 1024;
    private static final int MAX_EXAMINED_BYTES = 2 << 10;

    private final FairScheduler scheduler;

    /** The client IDs for the {@code Authorization} headers of the current burst. They affect only scheduling. */
    private final Map<String, String> clientIdsByCredential = new HashMap<>();

    BurstFilter(FairScheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Call it for each decoded head. */
    void recordRequest(Request request, String clientId) {
        if (scheduler.getTaskCount() >= MIN_TASK_COUNT && clientIdsByCredential.size() < MAX_CREDENTIAL_COUNT) {
            String credential = request.findHeader("authorization");
            if (credential != null && credential.startsWith(Request.BEARER_PREFIX) && ClientIds.isUser(clientId)) {
                clientIdsByCredential.put(credential, clientId);
            }
        } else if (!clientIdsByCredential.isEmpty()) {
            clientIdsByCredential.clear();
        }
    }

    /** Returns the user whose credential is in {@code input} if that user has waiting tasks, and otherwise null. */
    @Nullable
    String findBusyClient(ByteBuf input) {
        if (clientIdsByCredential.isEmpty()) {
            return null;
        }
        String text =
                input.toString(input.readerIndex(), Math.min(input.readableBytes(), MAX_EXAMINED_BYTES), ISO_8859_1);
        int startIndex = text.indexOf(Request.BEARER_PREFIX);
        int endIndex = startIndex < 0 ? -1 : text.indexOf('\r', startIndex);
        String clientId = endIndex < 0 ? null : clientIdsByCredential.get(text.substring(startIndex, endIndex));
        return clientId != null && scheduler.hasTasks(clientId) ? clientId : null;
    }
}
