package org.dunmore.weft.server.client.room;

import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.JsonNode;

/** The relations that the specification forbids a client to send. Other servers' events are not checked. */
final class RelationRules {
    private RelationRules() {}

    /** Throws a {@link MatrixException} if {@code content} starts a nested thread or repeats an annotation. */
    static void validateRelation(RoomView view, String sender, String type, JsonNode content) {
        Relation relation = Relation.fromContent(content);
        int parentPosition = relation == null ? -1 : view.getRoom().findPosition(relation.parentId());
        if (relation == null || parentPosition < 0 || !view.getAccess(sender).canSee(parentPosition)) {
            return;
        }
        StoredEvent parent = view.getRoom().getEvent(parentPosition);
        if (relation.type().equals(Relation.THREAD)
                && view.isShownInFull(parentPosition)
                && Relation.fromBody(parent.getLocalBody()) != null) {
            throw new MatrixException(400, "M_UNKNOWN", "an event with a rel_type cannot be the root of a thread");
        }
        if (relation.type().equals(Relation.ANNOTATION)
                && view.getOrder()
                        .getRelations()
                        .streamRecentChildren(parent, Relation.ANNOTATION, sender)
                        .anyMatch(child -> child.getLocalBody().type().equals(type)
                                && getKey(Contents.parseContent(child.getLocalBody()))
                                        .equals(getKey(content))
                                && view.isShownInFull(child.getPosition()))) {
            throw new MatrixException(
                    400, "M_DUPLICATE_ANNOTATION", "the sender has already annotated this event with this key");
        }
    }

    private static JsonNode getKey(JsonNode content) {
        return content.at("/m.relates_to/key");
    }
}
