package org.dunmore.weft.core.graph;

/** What the rows of one room's log refer to. */
interface RowContext {
    TextStore getTexts();

    /** Returns the user whose member events have the state key with {@code keyIndex}. */
    String getUserId(int keyIndex);
}
