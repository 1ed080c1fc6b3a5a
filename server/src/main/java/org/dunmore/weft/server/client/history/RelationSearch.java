package org.dunmore.weft.server.client.history;

import java.util.ArrayDeque;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RelationIndex;
import org.dunmore.weft.core.view.RelationIndex.Child;
import org.dunmore.weft.server.client.render.Aggregations;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.jspecify.annotations.Nullable;

/** Finds the events of a /relations or /threads page, in steps of bounded time. */
interface RelationSearch {
    /** Offers more candidates to {@code page}, and returns whether any are left. */
    boolean offerCandidates(RoomReader reader, PageSelector page);

    /** Returns the event to list for the candidate at {@code position}, or null if it is no longer visible. */
    @Nullable
    RenderedEvent readResult(RoomReader reader, int position);

    /** Finds the children of one event, to {@code maxDepth}. The type filters apply at every depth. */
    final class ChildSearch implements RelationSearch {
        private static final int BATCH_LENGTH = 32;

        /** The depth of the requested event is 0. */
        private record Parent(int position, int depth, RelationIndex.Cursor children) {}

        private final ArrayDeque<Parent> stack = new ArrayDeque<>();
        private final @Nullable String relationType;
        private final @Nullable String eventType;
        private final boolean backward;
        private final int maxDepth;

        ChildSearch(
                RoomReader reader,
                int parentPosition,
                @Nullable String relationType,
                @Nullable String eventType,
                boolean backward,
                int maxDepth) {
            this.relationType = relationType;
            this.eventType = eventType;
            this.backward = backward;
            this.maxDepth = maxDepth;
            pushParent(
                    reader,
                    parentPosition,
                    reader.getRoom().getEvent(parentPosition).getId(),
                    0);
        }

        @Override
        public boolean offerCandidates(RoomReader reader, PageSelector page) {
            Parent parent = stack.getFirst();
            List<Child> children = parent.children.readChildren(backward, BATCH_LENGTH);
            if (children.isEmpty() || (parent.depth > 0 && !matchesFilters(reader, parent.position))) {
                stack.pop();
                return !stack.isEmpty();
            }
            for (Child child : children) {
                if (page.isCandidate(child.position()) && matchesFilters(reader, child.position())) {
                    page.addCandidate(child.position());
                }
                if (parent.depth + 1 < maxDepth) {
                    pushParent(reader, child.position(), child.id(), parent.depth + 1);
                }
            }
            return true;
        }

        @Override
        public @Nullable RenderedEvent readResult(RoomReader reader, int position) {
            return reader.readEvent(position);
        }

        private void pushParent(RoomReader reader, int position, EventId id, int depth) {
            stack.push(new Parent(
                    position,
                    depth,
                    Aggregations.getIndex(reader).openChildren(RelationIndex.hashParent(id), relationType)));
        }

        private boolean matchesFilters(RoomReader reader, int position) {
            Relation relation = Aggregations.findShownRelation(reader, position);
            return relation != null
                    && (relationType == null || relationType.equals(relation.type()))
                    && (eventType == null
                            || eventType.equals(
                                    reader.getRoom().getEvent(position).getType()));
        }
    }

    /** Finds thread roots. The candidate of a thread is its latest reply. */
    final class ThreadSearch implements RelationSearch {
        private final boolean requiresParticipation;
        private byte[] previousHash = new byte[0];

        ThreadSearch(boolean requiresParticipation) {
            this.requiresParticipation = requiresParticipation;
        }

        @Override
        public boolean offerCandidates(RoomReader reader, PageSelector page) {
            byte[] rootHash = Aggregations.getIndex(reader).findNextThread(previousHash);
            if (rootHash == null) {
                return false;
            }
            previousHash = rootHash;
            List<Child> replies = Aggregations.listChildren(reader, rootHash, Relation.THREAD);
            if (!replies.isEmpty()) {
                int latestPosition = Aggregations.findLatestPosition(reader, replies);
                RenderedEvent root = page.isCandidate(latestPosition) ? readResult(reader, latestPosition) : null;
                if (root != null && (!requiresParticipation || Aggregations.hasParticipated(reader, root, replies))) {
                    page.addCandidate(latestPosition);
                }
            }
            return true;
        }

        @Override
        public @Nullable RenderedEvent readResult(RoomReader reader, int position) {
            Relation relation = Aggregations.findShownRelation(reader, position);
            int rootPosition = relation == null ? -1 : reader.getRoom().findPosition(relation.parentId());
            RenderedEvent root = rootPosition < 0 ? null : reader.readEvent(rootPosition);
            return root == null
                            || root.stateKey() != null
                            || Aggregations.findShownRelation(reader, rootPosition) != null
                    ? null
                    : root;
        }
    }
}
