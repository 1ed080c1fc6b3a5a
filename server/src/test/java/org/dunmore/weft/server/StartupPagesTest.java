package org.dunmore.weft.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StartupPagesTest {
    @Test
    void selectsOnlyReadOnlyMappingsWithoutPrivatePages() throws IOException {
        String smaps = formatMapping("1000-2000 rw-p", "/opt/weft/weft.aot", 0, 0)
                + formatMapping("2000-3000 r--p", "/opt/weft 2/weft.aot", 0, 0)
                + formatMapping("3000-4000 r--p", "/jdk/libjvm.so", 40, 0)
                + formatMapping("4000-5000 r--p", "/jdk/libjvm.so", 0, 40)
                + formatMapping("5000-6000 r--p", "/lib/libother.so", 0, 0)
                + formatMapping("6000-7000 r--p", "", 0, 0)
                + formatMapping("7000-8000 r-xp", "/jdk/libjvm.so", 0, 0);

        assertThat(StartupPages.findUnmodifiedRanges(new BufferedReader(new StringReader(smaps))))
                .containsExactly(
                        new StartupPages.AddressRange(0x2000, 0x3000), new StartupPages.AddressRange(0x7000, 0x8000));
    }

    @Test
    void findsAndReleasesMappingsOfThisProcess() throws IOException {
        try (BufferedReader smaps = Files.newBufferedReader(Path.of("/proc/self/smaps"))) {
            assertThat(StartupPages.findUnmodifiedRanges(smaps)).isNotEmpty();
        }
        StartupPages.releasePages();
    }

    private static String formatMapping(String rangeAndMode, String path, int anonymousKibibytes, int swapKibibytes) {
        return "%s 00000000 fe:00 17    %s\nRss:  4 kB\nAnonymous:  %d kB\nSwap:  %d kB\nSwapPss:  0 kB\n"
                .formatted(rangeAndMode, path, anonymousKibibytes, swapKibibytes);
    }
}
