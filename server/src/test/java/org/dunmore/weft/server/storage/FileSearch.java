package org.dunmore.weft.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Searches files for text, including obsolete values in compressed tables and the zstd frames inside any value. */
public final class FileSearch {
    private static final String ZSTD_MAGIC = new String(HexFormat.of().parseHex("28b52ffd"), ISO_8859_1);

    private FileSearch() {}

    /** Returns the distinct matches of {@code pattern} in the files under {@code directory}. */
    public static Set<String> findMatches(Path directory, Pattern pattern) throws IOException, RocksDBException {
        Set<String> matches = new TreeSet<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                collectMatches(Files.readAllBytes(file), pattern, matches);
                if (file.toString().endsWith(".sst")) {
                    searchTable(file, pattern, matches);
                }
            }
        }
        return matches;
    }

    private static void searchTable(Path file, Pattern pattern, Set<String> matches) throws RocksDBException {
        try (Options options = new Options();
                ReadOptions readOptions = new ReadOptions();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            try (SstFileReaderIterator entries = reader.newIterator(readOptions)) {
                for (entries.seekToFirst(); entries.isValid(); entries.next()) {
                    collectMatches(entries.key(), pattern, matches);
                    collectMatches(entries.value(), pattern, matches);
                }
                entries.status();
            }
        }
    }

    private static void collectMatches(byte[] bytes, Pattern pattern, Set<String> matches) {
        String text = new String(bytes, ISO_8859_1);
        pattern.matcher(text).results().forEach(match -> matches.add(match.group()));
        for (int offset = text.indexOf(ZSTD_MAGIC); offset >= 0; offset = text.indexOf(ZSTD_MAGIC, offset + 1)) {
            ByteArrayOutputStream content = new ByteArrayOutputStream();
            try (InputStream frame = new ZstdInputStream(new ByteArrayInputStream(bytes, offset, bytes.length))) {
                frame.transferTo(content);
            } catch (IOException expected) {
                // Other data follows the frame.
            }
            collectMatches(content.toByteArray(), pattern, matches);
        }
    }
}
