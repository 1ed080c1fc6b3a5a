package org.dunmore.weft.server.client.appservice;

import org.jspecify.annotations.Nullable;

/** One ordered stream of the events for a service: those of a room, or the invites of a user. Sources take turns. */
interface TransactionSource {
    /** Returns the next transaction, which is the same until it is acknowledged, or null if there is none now. */
    @Nullable
    Transaction readTransaction();

    /** Returns whether this source must not be read yet. */
    default boolean isBlocked() {
        return false;
    }

    /** Returns whether the service may have received a transaction that it has not acknowledged. */
    default boolean hasOpenTransaction() {
        return false;
    }
}
