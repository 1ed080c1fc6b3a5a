package org.dunmore.weft.server.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Reads and creates the operator's small UTF-8 files. Failures are {@link ConfigException}s that name the file. */
public final class TextFiles {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private TextFiles() {}

    /** Returns the text of {@code file}. An error message calls the file {@code description}. */
    public static String read(Path file, String description) {
        try {
            return removeByteOrderMark(Files.readString(file));
        } catch (IOException e) {
            throw new ConfigException("cannot read " + description + " " + file + ": " + describeFailure(e), e);
        }
    }

    public static String removeByteOrderMark(String text) {
        return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    }

    /** Creates a file that everyone may read. Never overwrites. */
    public static void createPublic(Path file, String text) {
        createFile(file, text, "rw-r--r--");
    }

    /** Creates a file with mode 0600. Never overwrites. */
    public static void createSecret(Path file, String text) {
        createFile(file, text, "rw-------");
    }

    /** Fails before a command has created some of its files and would refuse to overwrite another. */
    public static void requireAbsent(Path... paths) {
        for (Path path : paths) {
            if (Files.exists(path)) {
                throw new ConfigException("cannot create " + path + ": it already exists");
            }
        }
    }

    private static void createFile(Path file, String text, String permissions) {
        try (PartialOutput output = new PartialOutput(file)) {
            Files.createFile(
                    output.getFile(),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
            Files.writeString(output.getFile(), text);
            output.publishFile();
        } catch (IOException e) {
            throw new ConfigException("cannot create " + file + ": " + describeFailure(e), e);
        }
    }

    public static String describeFailure(IOException failure) {
        return switch (failure) {
            case NoSuchFileException _ -> "no such file";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "it already exists";
            case CharacterCodingException _ -> "it is not UTF-8 text";
            case FileSystemException other when other.getReason() != null -> other.getReason();
            default -> String.valueOf(failure.getMessage());
        };
    }
}
