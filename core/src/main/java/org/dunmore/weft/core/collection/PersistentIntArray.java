package org.dunmore.weft.core.collection;

import java.util.Arrays;

/** An immutable sparse array of integers: a radix tree whose versions share unchanged nodes. */
@SuppressWarnings("ReferenceEquality") // Nodes are shared by identity.
public final class PersistentIntArray {
    /** The value of an element that was never set. */
    public static final int ABSENT = -1;

    private static final int BITS = 4;
    private static final int WIDTH = 1 << BITS;
    private static final int MASK = WIDTH - 1;
    private static final int[] EMPTY_LEAF = new int[WIDTH];
    private static final Object[] EMPTY_NODE = new Object[WIDTH];

    static {
        Arrays.fill(EMPTY_LEAF, ABSENT);
    }

    /** The children of a node whose shift is {@link #BITS} are leaves. A null child is empty. */
    private final Object[] root;

    private final int rootShift;

    /** Receives the elements at an index at which two arrays differ. */
    @FunctionalInterface
    public interface DifferenceVisitor {
        void visit(int index, int oldElement, int newElement);
    }

    /** Creates an empty array. */
    public PersistentIntArray() {
        this(EMPTY_NODE, BITS);
    }

    private PersistentIntArray(Object[] root, int rootShift) {
        this.root = root;
        this.rootShift = rootShift;
    }

    public int get(int index) {
        return getElement(root, rootShift, index);
    }

    private static int getElement(Object[] root, int rootShift, int index) {
        if (index >>> rootShift >= WIDTH) {
            return ABSENT;
        }
        Object[] node = root;
        for (int shift = rootShift; shift > BITS; shift -= BITS) {
            node = getChild(node, (index >>> shift) & MASK);
        }
        return getLeaf(node, (index >>> BITS) & MASK)[index & MASK];
    }

    public Editor edit() {
        return new Editor(this);
    }

    /** Visits the differences by ascending index, skipping shared nodes. */
    public void visitDifferences(PersistentIntArray older, DifferenceVisitor visitor) {
        int shift = Math.max(rootShift, older.rootShift);
        compareNodes(
                raiseNode(older.root, older.rootShift, shift), raiseNode(root, rootShift, shift), shift, 0, visitor);
    }

    private static void compareNodes(
            Object[] oldNode, Object[] newNode, int shift, int start, DifferenceVisitor visitor) {
        for (int i = 0; i < WIDTH; i++) {
            if (oldNode[i] == newNode[i]) {
                continue;
            }
            int index = start + (i << shift);
            if (shift == BITS) {
                compareLeaves(getLeaf(oldNode, i), getLeaf(newNode, i), index, visitor);
            } else {
                compareNodes(getChild(oldNode, i), getChild(newNode, i), shift - BITS, index, visitor);
            }
        }
    }

    private static void compareLeaves(int[] oldLeaf, int[] newLeaf, int start, DifferenceVisitor visitor) {
        for (int i = 0; i < WIDTH; i++) {
            if (oldLeaf[i] != newLeaf[i]) {
                visitor.visit(start + i, oldLeaf[i], newLeaf[i]);
            }
        }
    }

    private static Object[] getChild(Object[] node, int childIndex) {
        Object child = node[childIndex];
        return child == null ? EMPTY_NODE : (Object[]) child;
    }

    private static int[] getLeaf(Object[] node, int childIndex) {
        Object child = node[childIndex];
        return child == null ? EMPTY_LEAF : (int[]) child;
    }

    private static Object[] raiseNode(Object[] node, int shift, int targetShift) {
        if (shift == targetShift) {
            return node;
        }
        Object[] parent = new Object[WIDTH];
        parent[0] = node;
        return raiseNode(parent, shift + BITS, targetShift);
    }

    /** Builds one new version and copies each node at most once. Must not be used after {@link #build}. */
    public static final class Editor {
        private Object[] originalRoot;
        private Object[] root;
        private int rootShift;

        private Editor(PersistentIntArray original) {
            originalRoot = original.root;
            root = originalRoot.clone();
            rootShift = original.rootShift;
        }

        public int get(int index) {
            return getElement(root, rootShift, index);
        }

        public void set(int index, int element) {
            while (index >>> rootShift >= WIDTH) {
                originalRoot = raiseNode(originalRoot, 0, BITS);
                root = raiseNode(root, 0, BITS);
                rootShift += BITS;
            }
            Object[] node = root;
            Object[] originalNode = originalRoot;
            for (int shift = rootShift; shift > BITS; shift -= BITS) {
                int childIndex = (index >>> shift) & MASK;
                originalNode = getChild(originalNode, childIndex);
                if (getChild(node, childIndex) == originalNode) {
                    node[childIndex] = originalNode.clone();
                }
                node = getChild(node, childIndex);
            }
            int leafIndex = (index >>> BITS) & MASK;
            int[] originalLeaf = getLeaf(originalNode, leafIndex);
            if (getLeaf(node, leafIndex) == originalLeaf) {
                node[leafIndex] = originalLeaf.clone();
            }
            getLeaf(node, leafIndex)[index & MASK] = element;
        }

        public PersistentIntArray build() {
            return new PersistentIntArray(root, rootShift);
        }
    }
}
