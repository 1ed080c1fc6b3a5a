package org.dunmore.weft.server.storage;

import org.rocksdb.InfoLogLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes RocksDB's warnings and errors to the server's log. It reports dropped log records in no other way. */
final class EngineLogger extends org.rocksdb.Logger {
    private static final Logger LOG = LoggerFactory.getLogger(Database.class);

    EngineLogger() {
        super(InfoLogLevel.WARN_LEVEL);
    }

    @Override
    protected void log(InfoLogLevel level, String message) {
        if (level != InfoLogLevel.HEADER_LEVEL) {
            LOG.warn("RocksDB: {}", message);
        }
    }
}
