package org.dunmore.weft.server.storage;

import java.nio.file.Path;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationInfo;

/** Updates the mirror on RocksDB's background threads, so that a table has its copy before the manifest lists it. */
final class MirrorListener extends AbstractEventListener {
    private final Mirror mirror;

    MirrorListener(Mirror mirror) {
        super(
                EnabledEventCallback.ON_TABLE_FILE_CREATED,
                EnabledEventCallback.ON_FLUSH_COMPLETED,
                EnabledEventCallback.ON_COMPACTION_BEGIN,
                EnabledEventCallback.ON_COMPACTION_COMPLETED);
        this.mirror = mirror;
    }

    @Override
    public void onTableFileCreated(TableFileCreationInfo info) {
        mirror.copyNewFiles();
    }

    @Override
    public void onFlushCompleted(RocksDB rocks, FlushJobInfo info) {
        mirror.copyNewFiles();
    }

    /** A compaction that meets damage stops all writes until the database is opened again. */
    @Override
    public void onCompactionBegin(RocksDB rocks, CompactionJobInfo info) {
        info.inputFiles()
                .forEach(path -> mirror.repairInput(String.valueOf(Path.of(path).getFileName())));
    }

    @Override
    public void onCompactionCompleted(RocksDB rocks, CompactionJobInfo info) {
        mirror.copyNewFiles();
    }
}
