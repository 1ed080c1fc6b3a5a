package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The tree that power levels events form through their auth events, with skew-binary jump pointers. */
final class Mainlines {
    private final AuthGraph graph;
    private final Int2ObjectOpenHashMap<Node> nodes = new Int2ObjectOpenHashMap<>();

    /** A power levels event, or at depth 0 the absence of one. */
    private static final class Node {
        final int depth;
        final Node parent;
        final Node jump;

        /** The last node that this one was compared with, and the result. A resolution repeats few comparisons. */
        @Nullable
        Node comparedNode;

        int sharedCount;

        Node() {
            depth = 0;
            parent = this;
            jump = this;
        }

        Node(Node parent) {
            this.parent = parent;
            depth = parent.depth + 1;
            Node first = parent.jump;
            jump = parent.depth - first.depth == first.depth - first.jump.depth ? first.jump : parent;
        }

        Node findAncestor(int ancestorDepth) {
            Node node = this;
            while (node.depth > ancestorDepth) {
                node = node.jump.depth >= ancestorDepth ? node.jump : node.parent;
            }
            return node;
        }
    }

    Mainlines(AuthGraph graph) {
        this.graph = graph;
        nodes.put(AuthGraph.NONE, new Node());
    }

    /** Adds the power levels event {@code index}, and replaces a rolled-back event with the same index. */
    void addEvent(int index) {
        nodes.put(index, new Node(nodes.get(graph.getAuthIndex(index, AuthGraph.POWER_LEVELS_ROLE))));
    }

    /** Returns the number of events that the mainlines of two power levels events share. Either may be NONE. */
    @SuppressWarnings("ReferenceEquality")
    int countSharedEvents(int leftIndex, int rightIndex) {
        Node left = nodes.get(leftIndex);
        Node right = nodes.get(rightIndex);
        if (left.comparedNode != right) {
            left.comparedNode = right;
            left.sharedCount = findCommonDepth(left.findAncestor(right.depth), right.findAncestor(left.depth));
        }
        return left.sharedCount;
    }

    @SuppressWarnings("ReferenceEquality")
    private static int findCommonDepth(Node left, Node right) {
        while (left != right) {
            boolean canJump = left.jump != right.jump;
            left = canJump ? left.jump : left.parent;
            right = canJump ? right.jump : right.parent;
        }
        return left.depth;
    }
}
