package org.dunmore.weft.server.client.account;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.AccountRows;
import org.dunmore.weft.core.serverlog.LogIndex;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The accounts that the operator added while their user IDs could have a lost holder. Until the operator names the holder,
 * or nothing can return any more, such an account answers no invite that may precede it.
 */
public final class ProvisionalAccounts {
    /** Starts the key of an account's row. */
    private static final String ACCOUNT_PREFIX = "account";

    /** Starts the key of a row that names a user and a room whose invite is for the added account. */
    private static final String INVITE_PREFIX = "invite";

    /** In data format 8, marks an account that has gone to its former holder. */
    private static final String REVERTED = "reverted";

    /** Identifies one creation of an account. The rows of the former holder, who may have been provisional too, have another. */
    private static final String SCOPE_ID = "scope_id";

    /** Marks an account that was added after a known loss. */
    private static final String FOLLOWS_LOSS = "follows_loss";

    private static final long POLL_SECONDS = 10;
    private static final int MAX_ACCOUNTS_PER_POLL = 256;

    private final ServerContext context;
    private final ReplicatedTable rows;

    private final Predicate<String> isUnconfirmed;
    private final Map<String, Long> scopeIdsByUser = new HashMap<>();
    private boolean pollScheduled;

    ProvisionalAccounts(ServerContext context, Predicate<String> isUnconfirmed) {
        this.context = context;
        this.isUnconfirmed = isUnconfirmed;
        rows = new ReplicatedTable(context, Table.PROVISIONAL_ACCOUNTS);

        rows.forEachLocal(
                row -> scopeIdsByUser.compute(row.get("user_id").stringValue(), (_, _) -> readScopeId(row)),
                ACCOUNT_PREFIX);
        rows.addReturnListener(key -> loadAccount(key[1]));
        schedulePoll();
    }

    /**
     * Calls {@link LogIndex#clearAuthorship} for a restored {@code backup}, except for the provisional accounts that were added
     * after a loss. Their rows still follow those of a former holder.
     */
    public static void clearOtherAuthorship(KeyValueStore backup) {
        Set<String> userIds = new HashSet<>();
        new JsonTable(backup, Table.PROVISIONAL_ACCOUNTS)
                .forEach(
                        row -> {
                            if (row.path(FOLLOWS_LOSS).booleanValue(false) && readScopeId(row) != null) {
                                userIds.add(row.get("user_id").stringValue());
                            }
                        },
                        ACCOUNT_PREFIX);
        LogIndex.clearAuthorship(backup, key -> isProvisionalRow(key, userIds));
    }

    private static boolean isProvisionalRow(byte[] key, Set<String> userIds) {
        if (Table.PROVISIONAL_ACCOUNTS.containsKey(key)) {
            return userIds.contains(JsonTable.decodeKey(key)[1]);
        }
        return (Table.ACCOUNTS.containsKey(key)
                        || AccountRows.TABLES.stream().anyMatch(table -> table.containsKey(key)))
                && userIds.contains(AccountRows.getUserId(AccountRows.readOwner(key)));
    }

    /** Returns whether an invite of {@code userId} to {@code roomId} may be for a lost account that can still return. */
    public boolean mayBeInviteOfFormerHolder(String userId, RoomId roomId) {
        Long scopeId = findScopeId(userId);
        if (scopeId == null || !context.gateway().getServerLog().mayRowsReturn()) {
            return false;
        }
        ObjectNode invite = rows.findLocal(INVITE_PREFIX, userId, roomId.toString());
        return invite == null || invite.get(SCOPE_ID).longValue() != scopeId;
    }

    /** Records that an invite of {@code userId} to {@code roomId} is for the account that this disk has. */
    public void recordInvite(String userId, RoomId roomId) {
        Long scopeId = findScopeId(userId);
        if (scopeId != null) {
            rows.put(
                    JsonFields.createObject().put("room_id", roomId.toString()).put(SCOPE_ID, scopeId),
                    INVITE_PREFIX,
                    userId,
                    roomId.toString());
        }
    }

    void recordCreation(String userId) {
        if (mayHolderReturn() || isUnconfirmed.test(userId)) {
            storeAccount(
                    userId,
                    JsonFields.createObject()
                            .put("user_id", userId)
                            .put(
                                    SCOPE_ID,
                                    context.gateway().getReplicatedStore().createUniqueNumber())
                            .put(FOLLOWS_LOSS, context.gateway().getRecovery().isLossSuspected()));
        }
    }

    /** Returns null unless the account of {@code userId} is provisional. */
    @Nullable
    Long findScopeId(String userId) {
        return scopeIdsByUser.get(userId);
    }

    boolean followsLoss(String userId) {
        ObjectNode row = rows.findLocal(ACCOUNT_PREFIX, userId);
        return row != null && row.path(FOLLOWS_LOSS).booleanValue(false);
    }

    private static @Nullable Long readScopeId(ObjectNode row) {
        return row.path(REVERTED).booleanValue(false) ? null : row.get(SCOPE_ID).longValue();
    }

    /** A server that is no longer awaited can still return an account. */
    boolean mayHolderReturn() {
        return !context.gateway().getServerLog().isVerified()
                || !context.gateway()
                        .getRecovery()
                        .getStatus()
                        .uncomparedServerNames()
                        .isEmpty();
    }

    private void storeAccount(String userId, ObjectNode row) {
        rows.put(row, ACCOUNT_PREFIX, userId);
        loadAccount(userId);
    }

    private void loadAccount(String userId) {
        ObjectNode row = rows.findLocal(ACCOUNT_PREFIX, userId);
        scopeIdsByUser.compute(userId, (_, _) -> row == null ? null : readScopeId(row));
        schedulePoll();
    }

    void removeAccount(String userId) {
        for (ObjectNode invite : rows.listLocal(INVITE_PREFIX, userId)) {
            rows.delete(INVITE_PREFIX, userId, invite.get("room_id").stringValue());
        }
        rows.delete(ACCOUNT_PREFIX, userId);
        scopeIdsByUser.remove(userId);
    }

    private void schedulePoll() {
        if (!pollScheduled && !scopeIdsByUser.isEmpty()) {
            pollScheduled = true;
            var _ = context.eventLoop().schedule(this::deleteVerifiedAccounts, POLL_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void deleteVerifiedAccounts() {
        pollScheduled = false;
        schedulePoll();
        if (!mayHolderReturn() && context.commitGate().isStorageAvailable()) {
            List<String> userIds = scopeIdsByUser.keySet().stream()
                    .filter(isUnconfirmed.negate())
                    .limit(MAX_ACCOUNTS_PER_POLL)
                    .toList();
            userIds.forEach(this::removeAccount);
        }
    }
}
