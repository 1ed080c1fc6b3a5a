package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.objects.ObjectArrays;
import org.jspecify.annotations.Nullable;

/** The tree that power levels events form through their auth events, with skew-binary jump pointers. */
final class Mainlines {
    private final AuthGraph graph;

    /** By 1 plus the index of a power levels event. */
    private Node[] nodes = {new Node()};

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
    }

    /** Adds the power levels event {@code index}, and replaces a rolled-back event with the same index. */
    void addEvent(int index) {
        nodes = ObjectArrays.grow(nodes, index + 2);
        nodes[index + 1] = new Node(nodes[graph.getAuthIndex(index, AuthGraph.POWER_LEVELS_ROLE) + 1]);
    }

    /** Returns the number of events that the mainlines of two power levels events share. Either may be NONE. */
    @SuppressWarnings("ReferenceEquality")
    int countSharedEvents(int leftIndex, int rightIndex) {
        Node left = nodes[leftIndex + 1];
        Node right = nodes[rightIndex + 1];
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
