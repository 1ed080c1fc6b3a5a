package org.dunmore.weft.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialOutputTest {
    @TempDir
    Path directory;

    /** Writes the output {@code arguments[0]} without end. */
    public static void main(String[] arguments) throws IOException {
        try (PartialOutput output = new PartialOutput(Path.of(arguments[0]))) {
            System.out.println("started");
            while (true) {
                DurableFiles.syncPath(Files.writeString(
                        Files.createDirectories(output.getDirectory().resolve("media"))
                                .resolve("file"),
                        "text"));
            }
        }
    }

    @Test
    void signalDeletesTheOutput() throws Exception {
        Process writer = startWriter();
        writer.destroy();
        writer.waitFor();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void nextCommandDeletesTheOutputOnlyAfterItsProcessHasDied() throws Exception {
        Files.createDirectory(directory.resolve("foreign.partial-1"));
        Process writer = startWriter();
        try {
            TextFiles.createPublic(directory.resolve("first"), "text");
            assertThat(directory).isDirectoryContaining("glob:**/monday.partial-*");
        } finally {
            writer.destroyForcibly().waitFor();
        }
        TextFiles.createPublic(directory.resolve("second"), "text");
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("first", "second", "foreign.partial-1");
    }

    private Process startWriter() throws IOException {
        Process writer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        directory.resolve("monday").toString())
                .start();
        assertThat(writer.inputReader(UTF_8).readLine()).isEqualTo("started");
        return writer;
    }
}
