package org.dunmore.weft.lab.load;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * A gzip-compressed JSON Lines file of the run record. Until it is closed the lines go to a zstd file, because deflating
 * them during a heal would delay the clients that are being timed. Thread-safe.
 */
public final class RecordFile implements AutoCloseable {
    public static final String SUFFIX = ".jsonl.gz";
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int SPOOL_LEVEL = 1;

    private final Path file;
    private final Path spoolFile;
    private final OutputStream output;

    private static final class FastGzipStream extends GZIPOutputStream {
        FastGzipStream(OutputStream output) throws IOException {
            super(output, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    public RecordFile(Path directory, String name) throws IOException {
        file = Files.createDirectories(directory).resolve(name + SUFFIX);
        spoolFile = directory.resolve(name + ".spool.zst");
        output = new BufferedOutputStream(
                new ZstdOutputStream(Files.newOutputStream(spoolFile), SPOOL_LEVEL), BUFFER_BYTES);
    }

    public void writeRecord(Object value) {
        writeLine(JsonMapper.shared().writeValueAsBytes(value));
    }

    synchronized void writeLine(byte[] json) {
        try {
            output.write(json);
            output.write('\n');
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public synchronized void copyLines(InputStream lines) throws IOException {
        lines.transferTo(output);
    }

    /** Returns the first of {@code indexes}, then the difference from each to the next. */
    public static int[] encodeDeltas(IntList indexes) {
        int[] deltas = new int[indexes.size()];
        Arrays.setAll(deltas, i -> indexes.getInt(i) - (i == 0 ? 0 : indexes.getInt(i - 1)));
        return deltas;
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
        try (InputStream lines = new ZstdInputStream(Files.newInputStream(spoolFile));
                OutputStream gzip = new FastGzipStream(Files.newOutputStream(file))) {
            lines.transferTo(gzip);
        }
        Files.delete(spoolFile);
    }
}
