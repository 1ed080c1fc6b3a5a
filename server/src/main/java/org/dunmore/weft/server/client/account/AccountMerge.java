package org.dunmore.weft.server.client.account;

import java.util.Collections;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Merges two concurrent versions of an account. No result accepts a credential that either version has revoked. */
final class AccountMerge {
    static final String PASSWORD_HASH = "argon2id";

    /** Marks an account whose holder or password is in doubt. Only the operator can end that. */
    static final String LOCKED = "locked";

    /** Marks an account that the operator has created, without saying that its holder is a former holder of the user ID. */
    static final String ADDED = "added";

    /** Marks an {@link #ADDED} account whose user ID had a holder before. Its logins stay, but wait for the operator. */
    static final String UNCONFIRMED = "unconfirmed";

    /** A random ID for each of the latest passwords that the operator has set, oldest first. */
    private static final String GRANT_IDS = "grant_ids";

    /** The log, and so the server key, under which the operator last set the password. */
    static final String GRANT_LOG_ID = "grant_log_id";

    private static final int MAX_GRANT_COUNT = 16;
    private static final int GRANT_ID_BYTES = 8;

    private AccountMerge() {}

    /** Records in {@code account} that the operator has chosen its password. */
    static ObjectNode addGrant(ObjectNode account, long logId) {
        ArrayNode grantIds = account.withArrayProperty(GRANT_IDS).add(Secrets.createToken(GRANT_ID_BYTES));
        if (grantIds.size() > MAX_GRANT_COUNT) {
            grantIds.remove(0);
        }
        ObjectNode converted = AccountState.ACTIVE.writeTo(account.deepCopy());
        return AccountIds.copyFields(
                        converted, LegacyReactivation.mergeFields(converted, account.retain("user_id", GRANT_IDS)))
                .put(GRANT_LOG_ID, logId);
    }

    /**
     * @param authored whether this disk wrote {@code preferred} after it had lost {@code other}
     * @param isUnverified whether the account was created on this disk before a replica had verified it
     */
    static ObjectNode mergeAccounts(ObjectNode preferred, ObjectNode other, boolean authored, boolean isUnverified) {
        AccountState state = Collections.max(List.of(AccountState.readFrom(preferred), AccountState.readFrom(other)));
        boolean replacesOther = authored && hasFurtherGrant(preferred, other);
        if (replacesOther
                ? preferred.has(ADDED) && (other.has(UNCONFIRMED) || !haveCommonGrant(preferred, other))
                : other.has(UNCONFIRMED)) {
            preferred.put(UNCONFIRMED, true);
        }
        if (!replacesOther) {
            boolean samePassword =
                    preferred.has(PASSWORD_HASH) && preferred.get(PASSWORD_HASH).equals(other.get(PASSWORD_HASH));
            // A suspension discards both passwords, but does not tell which of two persons holds the account.
            if (other.has(LOCKED) || (state == AccountState.ACTIVE ? !samePassword : isUnverified)) {
                preferred.put(LOCKED, true);
            }
            if (!Devices.getLoginEpoch(preferred).equals(Devices.getLoginEpoch(other))) {
                Devices.replaceLoginEpoch(preferred);
            }
        }
        ObjectNode merged =
                LegacyReactivation.mergeFields(state.writeTo(other.deepCopy()), state.writeTo(preferred.deepCopy()));
        return AccountIds.mergeFields(merged, preferred, other, authored && isUnverified);
    }

    /** Two versions with a common grant descend from the same creation of the account. */
    private static boolean haveCommonGrant(ObjectNode account, ObjectNode other) {
        return !Collections.disjoint(
                account.path(GRANT_IDS).values(), other.path(GRANT_IDS).values());
    }

    private static boolean hasFurtherGrant(ObjectNode account, ObjectNode other) {
        JsonNode grantIds = account.path(GRANT_IDS);
        return !grantIds.isEmpty()
                && other.path(GRANT_IDS).valueStream().noneMatch(grantIds.get(grantIds.size() - 1)::equals);
    }
}
