package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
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

    /** The payload of one record, which is a batch or a part of one. */
    record Fragment(int type, int offset, int length, boolean followsDamage) {}

    private final ByteBuffer file;

    private LogFileCheck(byte[] content) {
        file = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Throws {@link DamagedFileException} if the manifest of the database in {@code directory} is damaged. */
    static void requireIntactManifest(Path directory) throws IOException {
        Path manifest = findManifest(directory);
        if (Files.notExists(manifest) || isDamaged(Files.readAllBytes(manifest))) {
            throw new DamagedFileException(manifest + " is damaged or missing");
        }
    }

    /** Returns the file that CURRENT names. Throws {@link DamagedFileException} if CURRENT holds no such name. */
    static Path findManifest(Path directory) throws IOException {
        Path current = directory.resolve("CURRENT");
        String name = Files.readString(current, StandardCharsets.ISO_8859_1).strip();
        if (!name.matches("MANIFEST-[0-9]+")) {
            throw new DamagedFileException(current + " is damaged");
        }
        return directory.resolve(name);
    }

    /** Returns whether bytes follow the last valid record of {@code logFile}. */
    static boolean hasIncompleteRecord(Path logFile) throws IOException {
        byte[] content = Files.readAllBytes(logFile);
        return new LogFileCheck(content).skipValidRecords() < content.length;
    }

    /** Returns the name of the manifest, or null unless CURRENT is intact and that file exists. */
    static @Nullable String findCurrentName(Path directory) throws IOException {
        Path current = directory.resolve("CURRENT");
        String content = new String(DataDirectories.readIfIntact(current), StandardCharsets.ISO_8859_1);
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

    /** Returns all valid records, also those behind damage. */
    static List<Fragment> listValidFragments(byte[] content) {
        LogFileCheck check = new LogFileCheck(content);
        List<Fragment> fragments = new ArrayList<>();
        boolean followsDamage = false;
        for (int offset = 0; offset + HEADER_BYTES <= content.length; ) {
            boolean isValid = check.isValidRecord(offset);
            if (isValid) {
                fragments.add(new Fragment(
                        content[offset + TYPE_OFFSET],
                        offset + HEADER_BYTES,
                        check.file.getChar(offset + LENGTH_OFFSET),
                        followsDamage));
            }
            followsDamage = !isValid;
            offset = isValid ? check.skipRecord(offset) : check.findNextRecord(offset);
        }
        return fragments;
    }

    /**
     * A message can contain bytes that form a valid record. So a record behind damage counts only if the damaged one ends
     * there, or if the lengths from it on lead exactly to the end of the block or the file.
     */
    private int findNextRecord(int damagedOffset) {
        int blockEnd = Math.min(file.limit(), damagedOffset - damagedOffset % BLOCK_BYTES + BLOCK_BYTES);
        for (int offset = damagedOffset + 1; offset + HEADER_BYTES <= blockEnd; offset++) {
            if (skipRecord(offset) <= blockEnd + HEADER_BYTES && isValidRecord(offset)) {
                int end = offset;
                while (end + HEADER_BYTES <= blockEnd) {
                    end = skipRecord(end);
                }
                if (end == blockEnd || offset == skipRecord(damagedOffset)) {
                    return offset;
                }
            }
        }
        return blockEnd;
    }

    private int skipValidRecords() {
        int offset = 0;
        while (isValidRecord(offset)) {
            offset = skipRecord(offset);
        }
        return offset;
    }

    private int skipRecord(int offset) {
        int end = offset + HEADER_BYTES + file.getChar(offset + LENGTH_OFFSET);
        int remainingBlockBytes = BLOCK_BYTES - end % BLOCK_BYTES;
        return end + (remainingBlockBytes < HEADER_BYTES ? remainingBlockBytes : 0);
    }

    private boolean isValidRecord(int offset) {
        return offset + HEADER_BYTES <= file.limit() && matchesChecksum(offset, file.getChar(offset + LENGTH_OFFSET));
    }

    private boolean matchesChecksum(int offset, int payloadBytes) {
        if (payloadBytes < 0 || offset + HEADER_BYTES + payloadBytes > file.limit()) {
            return false;
        }
        return file.getInt(offset) == computeChecksum(file.array(), offset + TYPE_OFFSET, 1 + payloadBytes);
    }

    /** Returns the masked CRC-32C that RocksDB stores in logs and blob files. */
    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return Integer.rotateRight((int) checksum.getValue(), CHECKSUM_ROTATION) + CHECKSUM_ADDEND;
    }
}
