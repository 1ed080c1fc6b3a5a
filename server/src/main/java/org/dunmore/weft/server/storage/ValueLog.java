package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.DurableFiles;
import org.dunmore.weft.server.storage.Database.Write;
import org.jspecify.annotations.Nullable;

/**
 * Append-only files for the rows, texts and packs of large batches. RocksDB would write each twice, and compute its
 * checksum in software each time. It holds a {@link ValueReference} in place of the value, and the length of each file in
 * {@link Table#VALUE_FILES}. A value is durable before its reference is written. See journal/import-redesign.md.
 *
 * <p>Any thread may call {@link #readValue}, {@link #listFileNames} and {@link #measureFiles}. The caller serializes all other calls.
 */
final class ValueLog implements AutoCloseable {
    static final String FILE_EXTENSION = "values";

    /** For a batch with fewer bytes of eligible values, a second sync would cost more than it saves. */
    static final int MIN_BATCH_BYTES = 128 << 10;

    static final int MIN_VALUE_BYTES = 4096;
    private static final Pattern FILE_NAME = Pattern.compile("([1-9][0-9]{0,8})\\." + FILE_EXTENSION);

    /** A purge copies a whole file to drop one value, and must do that on a full disk. */
    private static final int TARGET_FILE_BYTES = 16 << 20;

    private static final int BUFFER_BYTES = 128 << 10;

    private final Path directory;
    private final Consumer<String> appendListener;
    private final NavigableMap<Integer, RandomAccessFile> filesByNumber = new ConcurrentSkipListMap<>();

    /** The file that takes the next value. It does not exist while its length is 0. */
    private int activeNumber = 1;

    private int activeLength;

    /** The files that this instance has deleted. Guarded by {@link #filesByNumber}, as file offsets are. */
    private final BitSet deletedNumbers = new BitSet();

    /** {@code appendListener} receives the name of each file that has grown. */
    ValueLog(Path directory, Consumer<String> appendListener) {
        this.appendListener = appendListener;
        this.directory = directory;
    }

    /** Opens the files of {@link Table#VALUE_FILES}. Fails if one is missing or is shorter than its recorded length. */
    void openFiles(Map<Integer, Integer> lengthsByNumber) throws IOException {
        for (Map.Entry<Integer, Integer> entry : lengthsByNumber.entrySet()) {
            if (Files.notExists(getPath(entry.getKey()))) {
                throw new DamagedFileException(getPath(entry.getKey()) + " is missing");
            }
            long length = openFile(entry.getKey()).length();
            if (length < entry.getValue()) {
                throw new DamagedFileException(
                        getPath(entry.getKey()) + " has " + length + " bytes, expected " + entry.getValue());
            }
            activeNumber = Math.max(activeNumber, entry.getKey() + 1);
        }
    }

    /** Opens the readable files in the directory, whatever their lengths, for {@link #readValue} only. */
    void openExistingFiles() throws IOException {
        for (Path path : DataDirectories.listEntries(directory)) {
            Matcher matcher = FILE_NAME.matcher(String.valueOf(path.getFileName()));
            if (matcher.matches() && Files.isReadable(path)) {
                openFile(Integer.parseInt(matcher.group(1)));
            }
        }
    }

    /** Deletes the files that a crash left without a record in {@link Table#VALUE_FILES}. */
    void deleteUnrecordedFiles() throws IOException {
        Set<Path> recordedPaths =
                filesByNumber.keySet().stream().map(this::getPath).collect(Collectors.toSet());
        for (Path path : DataFile.VALUES.listFiles(directory)) {
            if (!recordedPaths.contains(path)) {
                Files.delete(path);
            }
        }
    }

    /** Stores the eligible values of a large batch durably, and returns the batch to write to RocksDB in its place. */
    List<Write> extractValues(List<Write> writes) throws IOException {
        long eligibleBytes = 0;
        for (Write write : writes) {
            byte[] value = getEligibleValue(write);
            eligibleBytes += value == null ? 0 : value.length;
        }
        if (eligibleBytes < MIN_BATCH_BYTES) {
            return writes;
        }
        // After a truncation, appended values would not be at their recorded offsets.
        if (activeLength >= TARGET_FILE_BYTES || getPath(activeNumber).toFile().length() < activeLength) {
            startFile();
        }
        try {
            return appendValues(writes);
        } catch (IOException e) {
            // The length of the active file is now unknown.
            startFile();
            throw e;
        }
    }

    /** Returns null if {@link #deleteFiles} has deleted the file, so that the key has a newer value. */
    byte @Nullable [] readValue(ValueReference reference) throws IOException {
        RandomAccessFile file = filesByNumber.get(reference.fileNumber());
        byte[] value = new byte[reference.length()];
        synchronized (filesByNumber) {
            if (deletedNumbers.get(reference.fileNumber())) {
                return null;
            }
            if (file == null) {
                throw new DamagedFileException(getPath(reference.fileNumber()) + " is not open");
            }
            file.seek(reference.offset());
            try {
                file.readFully(value);
            } catch (EOFException _) {
                throw new DamagedFileException(getPath(reference.fileNumber()) + " is truncated");
            }
        }
        if (ValueReference.computeChecksum(value) != reference.checksum()) {
            throw new DamagedFileException(
                    "checksum mismatch at offset " + reference.offset() + " of " + getPath(reference.fileNumber()));
        }
        return value;
    }

    /** Directs later values to a new file. */
    void startFile() {
        activeLength = 0;
        activeNumber++;
    }

    /** No current reference may point into the files with {@code numbers}. */
    void deleteFiles(Set<Integer> numbers) throws IOException {
        for (int number : numbers) {
            synchronized (filesByNumber) {
                deletedNumbers.set(number);
            }
            requireNonNull(filesByNumber.remove(number)).close();
        }
        deleteUnrecordedFiles();
        DurableFiles.syncPath(directory);
    }

    /** Creates a hard link to each file in {@code target}. */
    void linkFiles(Path target) throws IOException {
        for (int number : filesByNumber.keySet()) {
            Files.createLink(target.resolve(getPath(number).getFileName()), getPath(number));
        }
        DurableFiles.syncPath(target);
    }

    List<String> listFileNames() {
        return filesByNumber.keySet().stream().map(ValueLog::getFileName).toList();
    }

    /** A file that a concurrent purge has deleted counts as empty. */
    Map<Integer, Long> measureFiles() {
        return filesByNumber.keySet().stream()
                .collect(Collectors.toMap(
                        number -> number, number -> getPath(number).toFile().length()));
    }

    @Override
    public void close() throws IOException {
        for (RandomAccessFile file : filesByNumber.values()) {
            file.close();
        }
    }

    private List<Write> appendValues(List<Write> writes) throws IOException {
        List<Write> result = new ArrayList<>(writes.size() + 1);
        try (FileOutputStream file = new FileOutputStream(getPath(activeNumber).toFile(), true)) {
            if (activeLength == 0) {
                openFile(activeNumber);
                DurableFiles.syncPath(directory);
            }
            OutputStream output = new BufferedOutputStream(file, BUFFER_BYTES);
            for (Write write : writes) {
                byte[] value = getEligibleValue(write);
                if (value == null) {
                    result.add(write);
                } else {
                    output.write(value);
                    result.add(new Write(
                            write.key(),
                            ValueReference.fromValue(activeNumber, activeLength, value)
                                    .encode()));
                    activeLength += value.length;
                }
            }
            output.flush();
            file.getFD().sync();
        }
        appendListener.accept(getFileName(activeNumber));
        result.add(new Write(
                Table.VALUE_FILES.createKey(activeNumber),
                new ByteWriter().writeInt(activeLength).toByteArray()));
        return result;
    }

    private static byte @Nullable [] getEligibleValue(Write write) {
        byte[] value = write.value();
        return value != null && value.length >= MIN_VALUE_BYTES && ValueReference.isPermittedFor(write.key())
                ? value
                : null;
    }

    private RandomAccessFile openFile(int number) throws IOException {
        RandomAccessFile file = new RandomAccessFile(getPath(number).toFile(), "r");
        filesByNumber.put(number, file);
        return file;
    }

    private Path getPath(int number) {
        return directory.resolve(getFileName(number));
    }

    static String getFileName(int number) {
        return number + "." + FILE_EXTENSION;
    }
}
