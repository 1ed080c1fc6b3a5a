package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.FileOperationInfo;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationInfo;

/** Updates the mirror on RocksDB's background threads, so that a table has its copy before the manifest lists it. It also paces those threads' writes. */
final class MirrorListener extends AbstractEventListener {
    private final Mirror mirror;

    MirrorListener(Mirror mirror) {
        super(
                EnabledEventCallback.ON_TABLE_FILE_CREATED,
                EnabledEventCallback.ON_FLUSH_COMPLETED,
                EnabledEventCallback.ON_COMPACTION_BEGIN,
                EnabledEventCallback.ON_COMPACTION_COMPLETED,
                EnabledEventCallback.SHOULD_BE_NOTIFIED_ON_FILE_IO,
                EnabledEventCallback.ON_FILE_WRITE_FINISH);
        this.mirror = mirror;
    }

    @Override
    public boolean shouldBeNotifiedOnFileIO() {
        return true;
    }

    /** RocksDB's own {@code bytes_per_sync} leaves the last MiB of each file to its final sync, behind which a commit would wait. */
    @Override
    public void onFileWriteFinish(FileOperationInfo info) {
        if (info.getPath().endsWith(".sst") || info.getPath().endsWith(".blob")) {
            try {
                // The reported offset is always 0.
                Writeback.writeRange(Path.of(info.getPath()), 0, 0);
            } catch (IOException _) {
                // RocksDB's descriptor reports a fault of the disk at the final sync.
            }
        }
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
