package org.dunmore.weft.server.storage;

import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationInfo;

/** Runs an action on RocksDB's background thread after it has written a table, and after the manifest has listed it. */
final class FileWriteListener extends AbstractEventListener {
    private final Runnable action;

    FileWriteListener(Runnable action) {
        super(
                EnabledEventCallback.ON_TABLE_FILE_CREATED,
                EnabledEventCallback.ON_FLUSH_COMPLETED,
                EnabledEventCallback.ON_COMPACTION_COMPLETED);
        this.action = action;
    }

    @Override
    public void onTableFileCreated(TableFileCreationInfo info) {
        action.run();
    }

    @Override
    public void onFlushCompleted(RocksDB rocks, FlushJobInfo info) {
        action.run();
    }

    @Override
    public void onCompactionCompleted(RocksDB rocks, CompactionJobInfo info) {
        action.run();
    }
}
