package org.dunmore.weft.core.serverlog;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Two concurrent values of one row: neither writer knew of the other, as after a restore in a split. Null is a deletion.
 *
 * @param preferred the value that stays by default: the one that this disk wrote, or else the one after more writes
 * @param authored whether this disk wrote {@code preferred}. It then followed the data loss that hid {@code other}
 * @param precedesOther tests whether {@code other} descends from a write
 */
public record Conflict(
        byte[] key,
        byte @Nullable [] preferred,
        byte @Nullable [] other,
        boolean authored,
        Predicate<RowWrite> precedesOther) {
    /** Merges the concurrent values of one table. */
    @FunctionalInterface
    public interface Resolver {
        /** Returns the value that replaces both, or null to delete the row. It must not write to the store. */
        byte @Nullable [] resolveConflict(Conflict conflict);
    }
}
