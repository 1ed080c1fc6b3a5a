package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.dunmore.weft.server.config.ConfigException;
import org.jspecify.annotations.Nullable;

/**
 * Finds damage in the MANIFEST file or a write-ahead log that RocksDB would take for an interrupted write, such as a wrong
 * record length. RocksDB would then ignore the later records, and delete the tables that they name.
 *
 * <p>Both have RocksDB's log format: blocks of records, each with a checksum, a length, a type and a payload.
 */
final class LogFileCheck {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final int CHECKSUM_ROTATION = 15;
    private static final int CHECKSUM_ADDEND = 0xA282EAD8;

    private final ByteBuffer file;

    private LogFileCheck(byte[] content) {
        file = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Throws {@link ConfigException} if the manifest of the database in {@code directory} is damaged. */
    static void requireIntactManifest(Path directory) throws IOException {
        Path manifest = findManifest(directory);
        if (isDamaged(Files.readAllBytes(manifest))) {
            throw createDamageError(manifest + " is damaged");
        }
    }

    /** Returns the file that CURRENT names. Throws {@link ConfigException} if CURRENT holds no such name. */
    static Path findManifest(Path directory) throws IOException {
        Path current = directory.resolve("CURRENT");
        String name = Files.readString(current, StandardCharsets.ISO_8859_1).strip();
        if (!name.matches("MANIFEST-[0-9]+")) {
            throw createDamageError(current + " is damaged");
        }
        return directory.resolve(name);
    }

    static ConfigException createDamageError(String damage) {
        return new ConfigException(damage + "; restore a backup, or move data_directory away");
    }

    /** Returns whether bytes follow the last valid record of {@code logFile}. */
    static boolean hasIncompleteRecord(Path logFile) throws IOException {
        byte[] content = Files.readAllBytes(logFile);
        return new LogFileCheck(content).skipValidRecords() < content.length;
    }

    /** Returns the name of the manifest, or null unless CURRENT is intact and that file exists. */
    static @Nullable String findCurrentName(Path directory) throws IOException {
        Path current = directory.resolve("CURRENT");
        String content = Files.notExists(current) ? "" : Files.readString(current, StandardCharsets.ISO_8859_1);
        String name = content.strip();
        return content.equals(name + "\n")
                        && DataFile.MANIFEST.matchesName(name)
                        && Files.exists(directory.resolve(name))
                ? name
                : null;
    }

    /** Returns whether {@code logFiles} is empty or includes a damaged file. */
    static boolean isMissingOrDamaged(List<Path> logFiles) throws IOException {
        for (Path file : logFiles) {
            if (isDamaged(Files.readAllBytes(file))) {
                return true;
            }
        }
        return logFiles.isEmpty();
    }

    /** An interrupted write leaves an incomplete last record. Damage leaves a complete record at or after the error. */
    static boolean isDamaged(byte[] content) {
        LogFileCheck check = new LogFileCheck(content);
        int errorOffset = check.skipValidRecords();
        return check.matchesChecksum(errorOffset, content.length - errorOffset - HEADER_BYTES)
                || IntStream.range(errorOffset, content.length).anyMatch(check::isValidRecord);
    }

    private int skipValidRecords() {
        int offset = 0;
        while (isValidRecord(offset)) {
            offset += HEADER_BYTES + file.getChar(offset + LENGTH_OFFSET);
            int remainingBlockBytes = BLOCK_BYTES - offset % BLOCK_BYTES;
            offset += remainingBlockBytes < HEADER_BYTES ? remainingBlockBytes : 0;
        }
        return offset;
    }

    private boolean isValidRecord(int offset) {
        return offset + HEADER_BYTES <= file.limit() && matchesChecksum(offset, file.getChar(offset + LENGTH_OFFSET));
    }

    private boolean matchesChecksum(int offset, int payloadBytes) {
        if (payloadBytes < 0 || offset + HEADER_BYTES + payloadBytes > file.limit()) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(file.array(), offset + TYPE_OFFSET, 1 + payloadBytes);
        return file.getInt(offset)
                == Integer.rotateRight((int) checksum.getValue(), CHECKSUM_ROTATION) + CHECKSUM_ADDEND;
    }
}
