package org.dunmore.weft.server.client.account;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.Conflict;
import org.dunmore.weft.core.serverlog.LogIndex;
import org.dunmore.weft.core.serverlog.UndoLog;
import org.dunmore.weft.core.serverlog.UndoLog.Scope;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.EditedFields;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The accounts that the operator added while their user IDs could have a lost holder. Until the operator names the holder,
 * or nothing can return any more, such an account takes nothing from that holder: its writes to the user's data can be
 * undone, and it answers no invite that may precede it.
 */
public final class ProvisionalAccounts {
    /** Starts the key of an account's row. */
    private static final String ACCOUNT_PREFIX = "account";

    /** Starts the key of a row that names a user and a room whose invite is for the added account. */
    private static final String INVITE_PREFIX = "invite";

    /** Marks an account that has gone to its former holder, whose rows can still return. */
    private static final String REVERTED = "reverted";

    /** Identifies one creation of an account. The rows of the former holder, who may have been provisional too, have another. */
    private static final String SCOPE_ID = "scope_id";

    /** Marks an account that was added after a known loss. */
    private static final String FOLLOWS_LOSS = "follows_loss";

    private static final long POLL_SECONDS = 10;
    private static final int MAX_ACCOUNTS_PER_POLL = 256;

    private final ServerContext context;
    private final ReplicatedTable rows;
    private final UndoLog undoLog;
    private final Predicate<String> isUnconfirmed;
    private final Map<String, Scope> scopesByUser = new HashMap<>();
    private boolean pollScheduled;

    ProvisionalAccounts(ServerContext context, Predicate<String> isUnconfirmed) {
        this.context = context;
        this.isUnconfirmed = isUnconfirmed;
        rows = new ReplicatedTable(context, Table.PROVISIONAL_ACCOUNTS);
        undoLog = context.gateway().getReplicatedStore().getUndoLog();
        rows.forEachLocal(row -> scopesByUser.put(row.get("user_id").stringValue(), readScope(row)), ACCOUNT_PREFIX);
        context.gateway()
                .getReplicatedStore()
                .setResolver(Table.PROVISIONAL_ACCOUNTS, ProvisionalAccounts::resolveConflict);
        rows.addReturnListener(key -> loadAccount(key[1]));
        undoLog.setScopeFinder(key -> scopesByUser.isEmpty() ? null : scopesByUser.get(JsonTable.decodeKey(key)[0]));
        schedulePoll();
    }

    /**
     * Calls {@link LogIndex#clearAuthorship} for a restored {@code backup}, except for the provisional accounts that were added
     * after a loss. Their rows still follow those of a former holder.
     */
    public static void clearOtherAuthorship(KeyValueStore backup) {
        Map<String, Scope> scopes = new HashMap<>();
        new JsonTable(backup, Table.PROVISIONAL_ACCOUNTS)
                .forEach(
                        row -> {
                            if (row.path(FOLLOWS_LOSS).booleanValue(false)) {
                                scopes.put(row.get("user_id").stringValue(), readScope(row));
                            }
                        },
                        ACCOUNT_PREFIX);
        LogIndex.clearAuthorship(backup, key -> isProvisionalRow(UndoLog.getRowKey(key), scopes));
    }

    /** The account row of a reverted scope is the former holder's, so its password can be outdated like any other. */
    private static boolean isProvisionalRow(byte[] key, Map<String, Scope> scopes) {
        if (Table.ACCOUNTS.containsKey(key)) {
            Scope scope = scopes.get(JsonTable.decodeKey(key)[0]);
            return scope != null && !scope.isReverted();
        }
        if (Table.PROVISIONAL_ACCOUNTS.containsKey(key)) {
            return scopes.containsKey(JsonTable.decodeKey(key)[1]);
        }
        return UndoLog.TABLES.stream().anyMatch(table -> table.containsKey(key))
                && scopes.containsKey(JsonTable.decodeKey(key)[0]);
    }

    /** Ends both scopes if their order is unknown, because a reset that reverts the earlier one deletes the former holder's data. */
    private static byte @Nullable [] resolveConflict(Conflict conflict) {
        return conflict.authored() || Objects.equals(findScopeId(conflict.preferred()), findScopeId(conflict.other()))
                ? conflict.preferred()
                : null;
    }

    private static @Nullable Long findScopeId(byte @Nullable [] row) {
        return row == null ? null : JsonTable.decodeValue(row).get(SCOPE_ID).longValue();
    }

    /** Returns whether an invite of {@code userId} to {@code roomId} may be for a lost account that can still return. */
    public boolean mayBeInviteOfFormerHolder(String userId, RoomId roomId) {
        Scope scope = findOpenScope(userId);
        if (scope == null || !context.gateway().getServerLog().mayRowsReturn()) {
            return false;
        }
        ObjectNode invite = rows.findLocal(INVITE_PREFIX, userId, roomId.toString());
        return invite == null || invite.get(SCOPE_ID).longValue() != scope.id();
    }

    /** Records that an invite of {@code userId} to {@code roomId} is for the account that this disk has. */
    public void recordInvite(String userId, RoomId roomId) {
        Scope scope = findOpenScope(userId);
        if (scope != null) {
            rows.put(
                    JsonFields.createObject().put("room_id", roomId.toString()).put(SCOPE_ID, scope.id()),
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
                            .put(REVERTED, false)
                            .put(FOLLOWS_LOSS, context.gateway().getRecovery().isLossSuspected()));
        }
    }

    /** Makes the writes of the added account final. */
    void commitWrites(String userId) {
        if (findOpenScope(userId) != null) {
            deleteAccount(userId);
        }
    }

    /** Gives the user's data the values of the former holder, including those that return later. */
    void revertWrites(String userId) {
        if (findOpenScope(userId) != null) {
            for (Table table : UndoLog.TABLES) {
                undoLog.revertRows(createKeyPrefix(table, userId));
                EditedFields.deleteEdits(context.store(), createKeyPrefix(table, userId));
            }
            storeAccount(
                    userId,
                    Objects.requireNonNull(rows.findLocal(ACCOUNT_PREFIX, userId))
                            .put(REVERTED, true));
        }
    }

    private @Nullable Scope findOpenScope(String userId) {
        Scope scope = scopesByUser.get(userId);
        return scope == null || scope.isReverted() ? null : scope;
    }

    private static Scope readScope(ObjectNode row) {
        return new Scope(row.get(SCOPE_ID).longValue(), row.get(REVERTED).booleanValue());
    }

    /** A server that is no longer awaited can still return an account. */
    private boolean mayHolderReturn() {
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
        scopesByUser.compute(userId, (_, _) -> row == null ? null : readScope(row));
        schedulePoll();
    }

    private void deleteAccount(String userId) {
        UndoLog.TABLES.forEach(table -> undoLog.deleteEntries(createKeyPrefix(table, userId)));
        for (ObjectNode invite : rows.listLocal(INVITE_PREFIX, userId)) {
            rows.delete(INVITE_PREFIX, userId, invite.get("room_id").stringValue());
        }
        rows.delete(ACCOUNT_PREFIX, userId);
        scopesByUser.remove(userId);
    }

    private byte[] createKeyPrefix(Table table, String userId) {
        return new JsonTable(context.store(), table).encodeKey(userId);
    }

    private void schedulePoll() {
        if (!pollScheduled && !scopesByUser.isEmpty()) {
            pollScheduled = true;
            var _ = context.eventLoop().schedule(this::deleteVerifiedAccounts, POLL_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void deleteVerifiedAccounts() {
        pollScheduled = false;
        schedulePoll();
        if (!mayHolderReturn() && context.commitGate().isStorageAvailable()) {
            List<String> userIds = scopesByUser.keySet().stream()
                    .filter(isUnconfirmed.negate())
                    .limit(MAX_ACCOUNTS_PER_POLL)
                    .toList();
            userIds.forEach(this::deleteAccount);
        }
    }
}
