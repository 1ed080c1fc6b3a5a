package org.dunmore.weft.server.client.account;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.JsonTable;
import tools.jackson.databind.node.ObjectNode;

/** Compares and merges the accounts in the stores of a stopped server: a backup, and the data that it replaces. */
public final class RestoredAccounts {
    private static final String FORMAT_6_DEACTIVATION_IDS = "deactivation_ids";

    private RestoredAccounts() {}

    /**
     * Gives each account in {@code target} its state in {@code source}, if that is more restrictive. Either store may be the
     * older one, so no password is copied.
     *
     * @return the users whom this has suspended
     */
    public static List<String> copyRestrictions(KeyValueStore source, KeyValueStore target) {
        JsonTable targetAccounts = new JsonTable(target, Table.ACCOUNTS);
        Devices targetDevices = new Devices(target);
        List<String> suspendedUserIds = new ArrayList<>();
        for (ObjectNode sourceAccount : new JsonTable(source, Table.ACCOUNTS).list()) {
            String userId = sourceAccount.get("user_id").stringValue();
            AccountState state = AccountState.readFrom(sourceAccount);
            ObjectNode account =
                    Objects.requireNonNullElseGet(targetAccounts.find(userId), () -> Accounts.createAccount(userId));
            if (state.compareTo(AccountState.readFrom(account)) > 0) {
                targetAccounts.put(state.writeTo(account), userId);
                targetDevices.deleteAllDevices(userId, null);
                if (state == AccountState.SUSPENDED) {
                    suspendedUserIds.add(userId);
                }
            }
        }
        return suspendedUserIds;
    }

    /** Clears {@link Accounts#MARKS_EVENTS} in a restored store, because later data may have written a holder's events without it. */
    public static void clearEventMarking(KeyValueStore store) {
        JsonTable accounts = new JsonTable(store, Table.ACCOUNTS);
        for (ObjectNode account : accounts.list()) {
            if (account.remove(Accounts.MARKS_EVENTS) != null) {
                accounts.put(account, account.get("user_id").stringValue());
            }
        }
    }

    /** Makes the accounts, logins and registration tokens of a stopped server, {@code target}, those of {@code source}. */
    public static void copyCredentials(KeyValueStore source, KeyValueStore target) {
        for (Table table : List.of(Table.ACCOUNTS, Table.DEVICES, Table.ACCESS_TOKENS, Table.REGISTRATION_TOKENS)) {
            List<byte[]> keys = new ArrayList<>();
            target.scanPrefix(table.createKey(), (key, _) -> keys.add(key));
            keys.forEach(target::delete);
            source.copyPrefix(table.createKey(), target);
        }
        // A device's number identifies its transactions, so none may be issued twice.
        new Counter(target, Devices.COUNTER_NAME).raiseValue(new Counter(source, Devices.COUNTER_NAME).getValue());
    }

    /** Returns whether {@code source} has each account of {@code target}, and has counted at least as many logins. */
    public static boolean includesAccountsAndLogins(KeyValueStore source, KeyValueStore target) {
        JsonTable sourceAccounts = new JsonTable(source, Table.ACCOUNTS);
        return countAddedLogins(source, target) >= 0
                && new JsonTable(target, Table.ACCOUNTS)
                        .list().stream()
                                .allMatch(account -> sourceAccounts.contains(
                                        account.get("user_id").stringValue()));
    }

    /** Returns whether {@code source} has a device that {@code target} has counted but lacks, which no continuation has. */
    public static boolean hasDeletedDevice(KeyValueStore source, KeyValueStore target) {
        long lastNumber = new Counter(target, Devices.COUNTER_NAME).getValue();
        // A token's row has only the user, the device ID and the device number, so a further login leaves it equal.
        Set<ObjectNode> targetDevices = new HashSet<>(new JsonTable(target, Table.ACCESS_TOKENS).list());
        return new JsonTable(source, Table.ACCESS_TOKENS)
                .list().stream()
                        .anyMatch(token -> token.path("number").longValue(Long.MAX_VALUE) <= lastNumber
                                && !targetDevices.contains(token));
    }

    private static long countAddedLogins(KeyValueStore source, KeyValueStore target) {
        return new Counter(source, Devices.COUNTER_NAME).getValue()
                - new Counter(target, Devices.COUNTER_NAME).getValue();
    }

    /**
     * Returns whether the accounts and logins in {@code source} show that it is no older than {@code target}, a store of the
     * same run. No account is ever deleted, and only a login, which raises the device counter, adds an access token.
     */
    public static boolean hasCurrentCredentials(KeyValueStore source, KeyValueStore target) {
        JsonTable sourceAccounts = new JsonTable(source, Table.ACCOUNTS);
        List<ObjectNode> targetAccounts = new JsonTable(target, Table.ACCOUNTS).list();
        boolean hasCurrentPasswords = true;
        for (ObjectNode account : targetAccounts) {
            ObjectNode other = sourceAccounts.find(account.get("user_id").stringValue());
            if (other == null
                    || (AccountState.readFrom(account).compareTo(AccountState.readFrom(other)) > 0
                            && !other.has(Accounts.PASSWORD_FORMAT))) {
                return false;
            }
            hasCurrentPasswords &= other.has(Accounts.PASSWORD_FORMAT)
                    || other.has(AccountState.FIELD)
                    || other.has(FORMAT_6_DEACTIVATION_IDS)
                    || Objects.equals(account.get("argon2id"), other.get("argon2id"));
        }
        long addedLoginCount = countAddedLogins(source, target);
        if (addedLoginCount != 0) {
            return addedLoginCount > 0;
        }
        int endedLoginCount = new JsonTable(target, Table.ACCESS_TOKENS).list().size()
                - new JsonTable(source, Table.ACCESS_TOKENS).list().size();
        if (endedLoginCount != 0) {
            return endedLoginCount > 0;
        }
        // A registration token that only target has counts as deleted, because a revived one would grant access.
        return sourceAccounts.list().size() > targetAccounts.size()
                || (hasCurrentPasswords
                        && RegistrationTokens.readLegacyTokens(target)
                                .containsAll(RegistrationTokens.readLegacyTokens(source)));
    }
}
