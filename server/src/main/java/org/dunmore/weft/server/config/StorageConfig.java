package org.dunmore.weft.server.config;

import java.util.List;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.archive.ArchiveSettings;

/**
 * The {@code [storage]} table.
 *
 * @param budgetBytes the size of the database and its mirror above which history is evicted; 0 derives it from the disk
 */
public record StorageConfig(long budgetBytes, ArchiveSettings archives) {
    private static final int MAX_MIB = 1 << 30;
    private static final int DEFAULT_QUOTA_MIB = 1 << 18;

    static StorageConfig read(TomlTable table) {
        List<String> archiveNames = readServerNames(table, "archives");
        List<String> clientNames = readServerNames(table, "archive_clients");
        if (!archiveNames.isEmpty() && !clientNames.isEmpty()) {
            throw table.createError(
                    "archives",
                    "cannot be combined with storage.archive_clients, because the loss of this disk would destroy"
                            + " both this server's chunk keys and its clients' chunks of the same rooms");
        }
        return new StorageConfig(
                table.getMebibytes("budget_mib", 0, MAX_MIB),
                new ArchiveSettings(
                        archiveNames,
                        clientNames,
                        table.getMebibytes("archive_quota_mib", DEFAULT_QUOTA_MIB, MAX_MIB)));
    }

    /** Throws {@link ConfigException} if {@code serverName} is its own archive. */
    public void requireOtherArchives(String serverName) {
        if (archives.archiveNames().contains(serverName)) {
            throw new ConfigException(
                    "storage.archives: expected the names of other servers, found this server's name " + serverName);
        }
    }

    private static List<String> readServerNames(TomlTable table, String key) {
        List<String> names = table.getStrings(key, "hq.example.org");
        for (String name : names) {
            if (!Identifiers.isServerName(name)) {
                throw table.createError(
                        key, "expected a server name such as \"hq.example.org\", found \"" + name + "\"");
            }
        }
        return names.stream().distinct().toList();
    }
}
