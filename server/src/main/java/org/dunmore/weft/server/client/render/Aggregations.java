package org.dunmore.weft.server.client.render;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RelationIndex;
import org.dunmore.weft.core.view.RelationIndex.Child;
import org.jspecify.annotations.Nullable;

/** Computes {@code unsigned.m.relations} for one viewer. The history order must be indexed. */
public final class Aggregations {
    /** An aggregation covers this many of the children of its type, those that arrived last. */
    private static final int MAX_CHILDREN = 10_000;

    /** Of those, it covers this many whose visibility, redaction or seal must be checked in the log. */
    private static final int MAX_CHECKED_CHILDREN = 1000;

    /** Bounds the content that is parsed to find a valid edit. */
    private static final int MAX_CHECKED_EDITS = 32;

    private static final int MAX_REFERENCES = 1000;

    private Aggregations() {}

    /** Returns {@code event} with the aggregations of its children that {@code reader} may see. */
    public static RenderedEvent bundleAggregations(RoomReader reader, RenderedEvent event) {
        if (event.stateKey() != null || !getIndex(reader).hasChildren(event.position())) {
            return event;
        }
        StoredEvent parent = reader.getRoom().getEvent(event.position());
        byte[] parentHash = RelationIndex.hashParent(parent.getId());
        Relation ownRelation = findShownRelation(reader, event.position());
        JsonOutput output = new JsonOutput(512).beginObject("m.relations");
        int emptySize = output.getBytes().size();
        if (ownRelation == null) {
            writeThread(reader, event, listChildren(reader, parentHash, Relation.THREAD), output);
        }
        if ((ownRelation == null || !ownRelation.type().equals(Relation.REPLACE))
                && reader.view().isShownInFull(event.position())) {
            writeLatestEdit(reader, event, listChildren(reader, parentHash, Relation.REPLACE), output);
        }
        writeReferences(reader, listChildren(reader, parentHash, Relation.REFERENCE), output);
        return output.getBytes().size() == emptySize
                ? event
                : event.addUnsignedProperty(output.endObject().getBytes().toByteArray());
    }

    public static RelationIndex getIndex(RoomReader reader) {
        return reader.view().getOrder().getRelations();
    }

    /** Returns the relation of the event at {@code position}, or null unless {@code reader} sees that content. */
    public static @Nullable Relation findShownRelation(RoomReader reader, int position) {
        return isReadable(reader, position)
                ? Relation.fromBody(reader.getRoom().getEvent(position).getLocalBody())
                : null;
    }

    /** Returns the children of an aggregated {@code type} whose content {@code reader} sees. */
    public static List<Child> listChildren(RoomReader reader, byte[] parentHash, String type) {
        List<Child> children = new ArrayList<>();
        int checkedCount = 0;
        for (Child child : getIndex(reader).openChildren(parentHash, type).readChildren(true, MAX_CHILDREN)) {
            if ((reader.access().canSeeAllFrom(child.position())
                            && reader.view().isUnmoderated(child.id(), child.sender()))
                    || (checkedCount++ < MAX_CHECKED_CHILDREN && isReadable(reader, child.position()))) {
                children.add(child);
            }
        }
        return children;
    }

    /** Returns the position of the last of {@code children}, which is not empty, in the history order. */
    public static int findLatestPosition(RoomReader reader, List<Child> children) {
        return children.stream().max(compareByHistory(reader)).orElseThrow().position();
    }

    public static boolean hasParticipated(RoomReader reader, RenderedEvent root, List<Child> replies) {
        String userId = reader.viewer().userId();
        return root.sender().equals(userId)
                || replies.stream().anyMatch(reply -> reply.sender().equals(userId));
    }

    private static void writeThread(RoomReader reader, RenderedEvent root, List<Child> replies, JsonOutput output) {
        if (!replies.isEmpty()) {
            output.beginObject(Relation.THREAD)
                    .writeNumber("count", replies.size())
                    .writeBoolean("current_user_participated", hasParticipated(reader, root, replies));
            RenderedEvent latest = requireNonNull(reader.readEvent(findLatestPosition(reader, replies)));
            reader.writeRoomEvent(bundleAggregations(reader, latest), output.writeName("latest_event"));
            output.endObject();
        }
    }

    private static void writeLatestEdit(
            RoomReader reader, RenderedEvent original, List<Child> edits, JsonOutput output) {
        edits.stream()
                .filter(edit -> edit.sender().equals(original.sender()))
                .sorted(Comparator.comparingLong(Child::timestamp)
                        .thenComparing(edit -> edit.id().toString())
                        .reversed())
                .limit(MAX_CHECKED_EDITS)
                .filter(edit ->
                        isValidEdit(reader.getRoom().getEvent(edit.position()).getBody(), original.type()))
                .findFirst()
                .ifPresent(edit -> reader.writeRoomEvent(
                        requireNonNull(reader.readEvent(edit.position())), output.writeName(Relation.REPLACE)));
    }

    private static boolean isValidEdit(EventBody edit, String originalType) {
        return !edit.isState()
                && edit.type().equals(originalType)
                && (originalType.equals("m.room.encrypted")
                        || Contents.parseContent(edit).path("m.new_content").isObject());
    }

    private static void writeReferences(RoomReader reader, List<Child> references, JsonOutput output) {
        if (!references.isEmpty()) {
            output.beginObject(Relation.REFERENCE).beginArray("chunk");
            references.stream()
                    .limit(MAX_REFERENCES)
                    .sorted(compareByHistory(reader))
                    .forEachOrdered(child -> output.beginObject()
                            .writeString("event_id", child.id().toString())
                            .endObject());
            output.endArray().endObject();
        }
    }

    private static Comparator<Child> compareByHistory(RoomReader reader) {
        HistoryOrder order = reader.view().getOrder();
        return (left, right) -> order.comparePositions(left.position(), right.position());
    }

    private static boolean isReadable(RoomReader reader, int position) {
        return reader.access().canSee(position) && reader.view().isShownInFull(position);
    }
}
