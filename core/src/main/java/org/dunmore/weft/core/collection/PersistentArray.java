package org.dunmore.weft.core.collection;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable sparse array: a radix tree whose versions share unchanged nodes. Absent elements are null. */
public final class PersistentArray<T> {
    private static final int BITS = 4;
    private static final int WIDTH = 1 << BITS;
    private static final int MASK = WIDTH - 1;
    private static final @Nullable Object[] EMPTY_NODE = new Object[WIDTH];

    private final @Nullable Object[] root;
    private final int rootShift;

    /** Receives an index at which two arrays hold unequal elements. */
    @FunctionalInterface
    public interface DifferenceVisitor<T> {
        /** Returns false to stop the comparison. */
        boolean visit(int index, @Nullable T oldElement, @Nullable T newElement);
    }

    /** Creates an empty array. */
    public PersistentArray() {
        this(EMPTY_NODE, 0);
    }

    private PersistentArray(@Nullable Object[] root, int rootShift) {
        this.root = root;
        this.rootShift = rootShift;
    }

    @SuppressWarnings("unchecked")
    public @Nullable T get(int index) {
        if (index >>> rootShift >= WIDTH) {
            return null;
        }
        @Nullable Object[] node = root;
        for (int shift = rootShift; shift > 0; shift -= BITS) {
            node = getChild(node, (index >>> shift) & MASK);
        }
        return (T) node[index & MASK];
    }

    public Editor<T> edit() {
        return new Editor<>(this);
    }

    /** Visits the differences by ascending index, skipping shared nodes. Returns false if {@code visitor} stopped. */
    public boolean visitDifferences(PersistentArray<T> older, DifferenceVisitor<T> visitor) {
        int shift = Math.max(rootShift, older.rootShift);
        return compareNodes(
                raiseNode(older.root, older.rootShift, shift), raiseNode(root, rootShift, shift), shift, 0, visitor);
    }

    @SuppressWarnings("unchecked")
    private static <T> boolean compareNodes(
            @Nullable Object[] oldNode,
            @Nullable Object[] newNode,
            int shift,
            int start,
            DifferenceVisitor<T> visitor) {
        for (int i = 0; i < WIDTH; i++) {
            if (Objects.equals(oldNode[i], newNode[i])) {
                continue;
            }
            int index = start + (i << shift);
            if (shift == 0
                    ? !visitor.visit(index, (T) oldNode[i], (T) newNode[i])
                    : !compareNodes(getChild(oldNode, i), getChild(newNode, i), shift - BITS, index, visitor)) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable Object[] getChild(@Nullable Object[] node, int childIndex) {
        Object child = node[childIndex];
        return child == null ? EMPTY_NODE : (Object[]) child;
    }

    private static @Nullable Object[] raiseNode(@Nullable Object[] node, int shift, int targetShift) {
        if (shift == targetShift) {
            return node;
        }
        @Nullable Object[] parent = new Object[WIDTH];
        parent[0] = node;
        return raiseNode(parent, shift + BITS, targetShift);
    }

    /** Builds one new version and copies each node at most once. Must not be used after {@link #build}. */
    public static final class Editor<T> {
        private @Nullable Object[] originalRoot;
        private @Nullable Object[] root;
        private int rootShift;

        private Editor(PersistentArray<T> original) {
            originalRoot = original.root;
            root = originalRoot.clone();
            rootShift = original.rootShift;
        }

        @SuppressWarnings("ReferenceEquality")
        public void set(int index, @Nullable T element) {
            while (index >>> rootShift >= WIDTH) {
                originalRoot = raiseNode(originalRoot, 0, BITS);
                root = raiseNode(root, 0, BITS);
                rootShift += BITS;
            }
            @Nullable Object[] node = root;
            @Nullable Object[] originalNode = originalRoot;
            for (int shift = rootShift; shift > 0; shift -= BITS) {
                int childIndex = (index >>> shift) & MASK;
                originalNode = getChild(originalNode, childIndex);
                if (getChild(node, childIndex) == originalNode) {
                    node[childIndex] = originalNode.clone();
                }
                node = getChild(node, childIndex);
            }
            node[index & MASK] = element;
        }

        public PersistentArray<T> build() {
            return new PersistentArray<>(root, rootShift);
        }
    }
}
