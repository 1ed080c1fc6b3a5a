package org.dunmore.weft.server.client.account;

import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/** What an account may do, in the order of increasing restriction. A user ID has the same holder in every state. */
public enum AccountState {
    ACTIVE,
    /** Has no password or login until the operator reactivates it. Keeps its rooms, invites and data. */
    SUSPENDED,
    /** Has no password or login, and leaves all rooms. This is final, so any copy of the data that shows it is right. */
    DEACTIVATED;

    static final String FIELD = "state";

    /** Marks a deactivation of data format 6 or earlier, which was reversible. */
    private static final String FORMAT_6_FIELD = "deactivated";

    static AccountState readFrom(ObjectNode account) {
        if (account.has(FIELD)) {
            return valueOf(account.get(FIELD).stringValue());
        }
        return account.has(FORMAT_6_FIELD) ? SUSPENDED : ACTIVE;
    }

    /** Returns {@code account} in this state. */
    ObjectNode writeTo(ObjectNode account) {
        if (account.remove(FORMAT_6_FIELD) != null) {
            LegacyReactivation.removeLastDeactivation(account);
        }
        if (this != ACTIVE) {
            account.remove(AccountMerge.PASSWORD_HASH);
        }
        return account.put(FIELD, name());
    }

    /** Returns the error for an operation on {@code userId} that this state does not permit. */
    MatrixException createError(String userId) {
        return switch (this) {
            case ACTIVE -> MatrixException.createInvalidParameterError("user " + userId + " is not suspended");
            case SUSPENDED ->
                new MatrixException(
                        403,
                        "M_USER_SUSPENDED",
                        "user " + userId + " is suspended; \"weft user reactivate\" undoes that");
            case DEACTIVATED ->
                new MatrixException(
                        403,
                        "M_USER_DEACTIVATED",
                        "user " + userId + " is deactivated, which is final; add an account with another username");
        };
    }
}
