package org.dunmore.weft.server.storage;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The data files that an open database needs.
 *
 * @param names all of them but the write-ahead logs
 */
record LiveFiles(Set<String> names, long minLogNumber) {
    static LiveFiles readFrom(RocksDB rocks, ValueLog valueLog) throws RocksDBException {
        long minLogNumber = rocks.getLongProperty("rocksdb.min-log-number-to-keep");
        Set<String> names = new HashSet<>(valueLog.listFileNames());
        rocks.getLiveFiles(false)
                .files
                .forEach(path -> names.add(String.valueOf(Path.of(path).getFileName())));
        return new LiveFiles(names, minLogNumber);
    }

    boolean containsFile(String name) {
        return DataFile.LOG.matchesName(name)
                ? Long.parseLong(name, 0, name.indexOf('.'), 10) >= minLogNumber
                : names.contains(name);
    }

    String getManifestName() {
        return names.stream().filter(DataFile.MANIFEST::matchesName).findAny().orElseThrow();
    }
}
