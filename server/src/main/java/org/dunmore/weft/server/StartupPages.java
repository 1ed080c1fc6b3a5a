package org.dunmore.weft.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Removes from the resident set the file pages that a start has read. The start reads nearly all of the ahead-of-time cache
 * and of the native libraries' symbol and relocation tables, and much of that is never read again. The pages stay in the
 * page cache, so a later read costs a minor fault. See journal/jvm-options.md.
 */
public final class StartupPages {
    /** A read-only mapping of a file that is completely loaded before the server serves, so that its protection is final. */
    private static final Pattern MAPPING_HEADER = Pattern.compile("([0-9a-f]+)-([0-9a-f]+) r-.p .*/"
            + "(weft\\.aot|lib(jvm|rocksdbjni[^/]*|amazonCorrettoCryptoProvider)\\.so)");

    private static final int MADV_DONTNEED = 4;

    record AddressRange(long startAddress, long endAddress) {}

    private StartupPages() {}

    /** Call it once, when the server serves. */
    public static void releasePages() throws IOException {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        try (BufferedReader smaps = Files.newBufferedReader(Path.of("/proc/self/smaps"), ISO_8859_1)) {
            for (AddressRange range : findUnmodifiedRanges(smaps)) {
                releaseRange(madvise, range);
            }
        }
    }

    /** Omits each mapping with private copies of pages, such as relocated constants, which MADV_DONTNEED would discard. */
    static List<AddressRange> findUnmodifiedRanges(BufferedReader smaps) throws IOException {
        List<AddressRange> ranges = new ArrayList<>();
        for (String line = smaps.readLine(); line != null; line = smaps.readLine()) {
            if (!line.contains("/")) {
                continue;
            }
            Matcher header = MAPPING_HEADER.matcher(line);
            if (header.matches() && isNextFieldZero(smaps, "Anonymous:") && isNextFieldZero(smaps, "Swap:")) {
                ranges.add(new AddressRange(
                        Long.parseUnsignedLong(header.group(1), 16), Long.parseUnsignedLong(header.group(2), 16)));
            }
        }
        return ranges;
    }

    private static boolean isNextFieldZero(BufferedReader smaps, String fieldName) throws IOException {
        for (String line = smaps.readLine(); line != null; line = smaps.readLine()) {
            if (line.startsWith(fieldName)) {
                return line.endsWith(" 0 kB");
            }
        }
        return false;
    }

    private static void releaseRange(MethodHandle madvise, AddressRange range) throws IOException {
        int result;
        try {
            result = (int)
                    madvise.invokeExact(range.startAddress(), range.endAddress() - range.startAddress(), MADV_DONTNEED);
        } catch (Throwable e) {
            throw new IOException("madvise could not be called for " + range, e);
        }
        if (result != 0) {
            throw new IOException("madvise returned " + result + " for " + range);
        }
    }
}
