package org.dunmore.weft.server.client.account;

import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.dunmore.weft.core.serverlog.AccountRows;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fields of an account's row that say whose data it has ({@link AccountRows}). Each creation of an account draws an ID. Data passes
 * from one ID to another only after the operator has named the holder of the user ID.
 */
final class AccountIds {
    private static final String ACCOUNT_ID = "account_id";

    /** The IDs of other persons' accounts, whose data is never inherited. */
    private static final String DISCARDED_IDS = "discarded_ids";

    /** Marks an account whose holder the operator has named. It inherits the data of all IDs that are not discarded, also if that returns later. */
    private static final String INHERITS = "inherits";

    /** Marks a locked or unconfirmed account whose user ID has had an earlier account. */
    private static final String HAS_PREDECESSOR = "has_predecessor";

    private static final int RANDOM_BYTES = 3;

    private AccountIds() {}

    static String getId(ObjectNode account) {
        return account.path(ACCOUNT_ID).stringValue(AccountRows.DEFAULT_ID);
    }

    /** Gives {@code account} a new ID. An ID that follows a known loss sorts after the others, and the time only breaks ties. */
    static ObjectNode assignNewId(ObjectNode account, ServerContext context) {
        return account.put(
                ACCOUNT_ID,
                (context.gateway().getRecovery().isLossSuspected() ? "1" : "0")
                        + HexFormat.of()
                                .toHexDigits(context.time().getWallMillis())
                                .substring(5)
                        + Secrets.createToken(RANDOM_BYTES));
    }

    static ObjectNode copyFields(ObjectNode source, ObjectNode target) {
        return target.setAll(source.deepCopy().retain(ACCOUNT_ID, DISCARDED_IDS, INHERITS, HAS_PREDECESSOR));
    }

    static ObjectNode markPredecessor(ObjectNode account) {
        return account.put(HAS_PREDECESSOR, true);
    }

    static boolean hasPredecessor(ObjectNode account) {
        return account.has(HAS_PREDECESSOR) || account.has(AccountMerge.UNCONFIRMED);
    }

    /** Records that the holder of {@code account} is the former holder of its user ID. */
    static ObjectNode markInheriting(ObjectNode account) {
        return account.put(INHERITS, true).without(HAS_PREDECESSOR);
    }

    /** Records that the data of {@code account} is another person's, and gives it a new ID. The default ID stays, because it has the former holder's data too. */
    static void discardId(ObjectNode account, ServerContext context) {
        if (!getId(account).equals(AccountRows.DEFAULT_ID)) {
            account.withArrayProperty(DISCARDED_IDS).add(getId(account));
        }
        assignNewId(account, context);
    }

    static boolean isInheriting(ObjectNode account) {
        return account.has(INHERITS) && !hasPredecessor(account);
    }

    static boolean inheritsId(ObjectNode account, String accountId) {
        return isInheriting(account)
                && !accountId.equals(getId(account))
                && !listDiscardedIds(account).contains(accountId);
    }

    /**
     * Gives {@code merged}, the result of two concurrent versions, its fields. While its holder is in doubt, it has the later account's
     * ID, which a reset discards.
     *
     * @param isPreferredLater whether this disk has created {@code preferred} after it had lost {@code other}
     */
    static ObjectNode mergeFields(ObjectNode merged, ObjectNode preferred, ObjectNode other, boolean isPreferredLater) {
        Set<String> discardedIds = new TreeSet<>(listDiscardedIds(preferred));
        discardedIds.addAll(listDiscardedIds(other));
        boolean isInDoubt = merged.has(AccountMerge.LOCKED) || merged.has(AccountMerge.UNCONFIRMED);
        boolean selectsOther = discardedIds.contains(getId(preferred))
                || (isInDoubt
                        && !isPreferredLater
                        && !discardedIds.contains(getId(other))
                        && getId(other).compareTo(getId(preferred)) > 0);
        ObjectNode selected = selectsOther ? other : preferred;
        ObjectNode remaining = selectsOther ? preferred : other;
        boolean hasSameId = getId(selected).equals(getId(remaining));
        boolean inherits = selected.has(INHERITS) || (hasSameId && remaining.has(INHERITS));
        boolean hasPredecessor = selected.has(HAS_PREDECESSOR)
                || (hasSameId
                        ? remaining.has(HAS_PREDECESSOR)
                        : isInDoubt && !inherits && !discardedIds.contains(getId(remaining)));

        ObjectNode fields = JsonFields.createObject().put(ACCOUNT_ID, getId(selected));
        discardedIds.forEach(id -> fields.withArrayProperty(DISCARDED_IDS).add(id));
        if (inherits) {
            fields.put(INHERITS, true);
        }
        if (hasPredecessor && isInDoubt) {
            markPredecessor(fields);
        }
        return merged.remove(List.of(DISCARDED_IDS, INHERITS, HAS_PREDECESSOR)).setAll(fields);
    }

    private static List<String> listDiscardedIds(ObjectNode account) {
        return account.path(DISCARDED_IDS)
                .valueStream()
                .map(JsonNode::stringValue)
                .toList();
    }
}
