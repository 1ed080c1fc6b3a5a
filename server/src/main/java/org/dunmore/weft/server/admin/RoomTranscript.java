package org.dunmore.weft.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Renders what members see of a room as text, in the history order. Events that arrive meanwhile are not included. */
final class RoomTranscript implements Response.ChunkSource {
    private static final int EVENTS_PER_CHUNK = 256;
    private static final int MAX_CHUNK_LENGTH = 32 << 10;
    private static final Pattern LINE_BREAK = Pattern.compile("\\R");
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

    private final RoomView view;
    private final Predicate<StoredEvent> filter;
    private final int endPosition;
    private int anchorPosition = HistoryOrder.NO_ANCHOR;

    RoomTranscript(RoomView view, Predicate<StoredEvent> filter) {
        this.view = view;
        this.filter = filter;
        endPosition = view.getRoom().getLength();
    }

    @Override
    public byte @Nullable [] readChunk() {
        view.getRoom().getEvictedHistory().requireCompleteLog();
        if (anchorPosition == HistoryOrder.NO_ANCHOR && !view.getOrder().indexSlice()) {
            return new byte[0];
        }
        StringBuilder text = new StringBuilder();
        int lastPosition = anchorPosition;
        for (int position : view.getOrder().readPositions(anchorPosition, false, 0, endPosition, EVENTS_PER_CHUNK)) {
            if (text.length() >= MAX_CHUNK_LENGTH) {
                break;
            }
            lastPosition = position;
            ShownEvent shown = view.showEvent(position, view.createDependencies());
            if (shown != null && !shown.event().isMerge() && filter.test(shown.event())) {
                text.append(renderEvent(shown)).append('\n');
            }
        }
        if (lastPosition == anchorPosition) {
            return null;
        }
        anchorPosition = lastPosition;
        return text.toString().getBytes(UTF_8);
    }

    /** Further lines are indented, so that no text can pass for another user's message. */
    private static String renderEvent(ShownEvent shown) {
        String line = Instant.ofEpochMilli(shown.event().getTimestamp()).truncatedTo(ChronoUnit.SECONDS) + " "
                + shown.event().getSender() + " " + describeContent(shown);
        return CONTROL_CHARACTER
                .matcher(LINE_BREAK.matcher(line).replaceAll("\n    "))
                .replaceAll("\uFFFD");
    }

    private static String describeContent(ShownEvent shown) {
        EventBody body = shown.getVisibleBody();
        ObjectNode content = Contents.parseContent(body);
        if (body.stateKey() != null) {
            return "[" + (body.type() + " " + body.stateKey()).strip() + "] " + content;
        }
        if (shown.redaction() != null) {
            return "[removed]";
        }
        if (body.type().equals("m.room.encrypted")) {
            return "[encrypted]";
        }
        if (!body.type().equals(EventTypes.MESSAGE) || !content.path("body").isString()) {
            return "[" + body.type() + "] " + content;
        }
        return "says: " + content.get("body").stringValue()
                + (content.path("url").isString() ? " <" + content.get("url").stringValue() + ">" : "");
    }
}
