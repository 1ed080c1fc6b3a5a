package org.dunmore.weft.core.serverlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart the data of two persons who have held one user ID, as after a data loss. Each key of {@link #TABLES} starts with an
 * <em>owner</em>: the user ID and an account ID. Readers see only the rows of each user's selected account, so no merge of the server
 * log mixes two holders' values.
 */
public final class AccountRows {
    /** The tables of a user's own data. */
    public static final Set<Table> TABLES = EnumSet.of(
            Table.PROFILES,
            Table.ACCOUNT_DATA,
            Table.CROSS_SIGNING_KEYS,
            Table.SIGNED_MASTER_KEYS,
            Table.BACKUP_VERSIONS);

    /** The ID of an account of a service, or of data format 8 or earlier. Its owner is the user ID. */
    public static final String DEFAULT_ID = "";

    /** The length of every other account ID, in ASCII characters. */
    public static final int ID_LENGTH = 18;

    /** No user ID contains it. */
    private static final char SEPARATOR = ' ';

    private final ReplicatedStore store;
    private final Map<String, String> selectedOwnersByUser = new HashMap<>();

    AccountRows(ReplicatedStore store) {
        this.store = store;
    }

    /** Returns the owner of the selected account of {@code userId}. Any other first part of a key is returned unchanged. */
    public String getSelectedOwner(String userId) {
        return selectedOwnersByUser.getOrDefault(userId, userId);
    }

    public static String getUserId(String owner) {
        int index = owner.startsWith("@") ? owner.indexOf(SEPARATOR) : -1;
        return index < 0 ? owner : owner.substring(0, index);
    }

    public static String getAccountId(String owner) {
        return owner.substring(Math.min(owner.length(), getUserId(owner).length() + 1));
    }

    public static String readOwner(byte[] key) {
        return new ByteReader(key, 1, key.length).readTrustedString();
    }

    private static String createOwner(String userId, String accountId) {
        return accountId.equals(DEFAULT_ID) ? userId : userId + SEPARATOR + accountId;
    }

    /** Selects an account without a report, which suffices before the first read. */
    public void initializeSelection(String userId, String accountId) {
        selectedOwnersByUser.put(userId, createOwner(userId, accountId));
    }

    /** Selects an account. If that changes the selection, the rows of both accounts are reported as returned rows of the new one. */
    public void selectAccount(String userId, String accountId) {
        String formerOwner = getSelectedOwner(userId);
        String owner = createOwner(userId, accountId);
        if (!owner.equals(formerOwner)) {
            initializeSelection(userId, accountId);
            Stream.concat(listKeys(formerOwner).stream(), listKeys(owner).stream())
                    .forEach(key -> store.notifyListeners(replaceOwner(key, owner)));
        }
    }

    /** Returns the IDs of the accounts of {@code userId} that have a row on this disk. */
    public Set<String> listStoredIds(String userId) {
        Set<String> accountIds = new TreeSet<>();
        byte[] ownerPrefix = (userId + SEPARATOR).getBytes(UTF_8);
        for (Table table : TABLES) {
            store.scanPrefix(table.startKey().writeString(userId).toByteArray(), (_, _) -> {
                accountIds.add(DEFAULT_ID);
                return false;
            });
            store.listKeys(table.startKey()
                            .writeVarint(ownerPrefix.length + ID_LENGTH)
                            .writeBytes(ownerPrefix)
                            .toByteArray())
                    .forEach(key -> accountIds.add(getAccountId(readOwner(key))));
        }
        return accountIds;
    }

    /** Calls {@link #inheritRow} for each row of an account. */
    public void inheritRows(String userId, String accountId) {
        listKeys(createOwner(userId, accountId)).forEach(this::inheritRow);
    }

    /**
     * Merges the row {@code key} of an unselected account into the selected one, as if a replica had returned it there. It keeps its
     * version, so a repetition changes nothing, and a later version replaces it.
     */
    public void inheritRow(byte[] key) {
        LogRecord source = store.readRecord(key);
        String owner = getSelectedOwner(getUserId(readOwner(key)));
        var _ = store.mergeRecord(new LogRecord(replaceOwner(key, owner), source.version(), source.value()));
    }

    /** Gives the row {@code key} of the default account its former holder's value. A null {@code value} yields to one that returns later. */
    public void revertRow(byte[] key, byte @Nullable [] value) {
        var _ = replaceUnselectedRow(key, RowVersion.SALVAGED, value);
    }

    /** Returns whether {@code key} belongs to the default account of a user who has another one. Only {@link #revertRow} writes such a row. */
    boolean isReplacedDefaultRow(Table table, byte[] key) {
        return TABLES.contains(table) && !getSelectedOwner(readOwner(key)).equals(readOwner(key));
    }

    /** The write has its own writer ID, so that {@link #inheritRow} does not take it for a successor of this run's writes to the selected row. */
    boolean replaceUnselectedRow(byte[] key, RowVersion mergedVersion, byte @Nullable [] value) {
        RowVersion version = store.readRecord(key).version().createSuccessor(mergedVersion, store.createUniqueNumber());
        return store.replaceRecord(new LogRecord(key, version, value));
    }

    /** Returns the key that the row {@code key} has in the selected account of its user. */
    public byte[] getSelectedKey(byte[] key) {
        return replaceOwner(key, getSelectedOwner(getUserId(readOwner(key))));
    }

    private List<byte[]> listKeys(String owner) {
        return TABLES.stream()
                .flatMap(table ->
                        store.listKeys(table.startKey().writeString(owner).toByteArray()).stream())
                .toList();
    }

    private static byte[] replaceOwner(byte[] key, String owner) {
        ByteReader in = new ByteReader(key, 1, key.length);
        var _ = in.readTrustedString();
        return new ByteWriter()
                .writeBytes(key, 0, 1)
                .writeString(owner)
                .writeBytes(in.readBytes(in.getRemaining()))
                .toByteArray();
    }
}
