package org.dunmore.weft.lab.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs system programs. */
public final class Commands {
    private Commands() {}

    public static String runCommand(String... command) throws IOException {
        return runCommand(List.of(command), "");
    }

    /** Runs {@code command} with {@code input}, and returns its output. A non-zero exit status is an exception. */
    public static String runCommand(List<String> command, String input) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (OutputStream stream = process.getOutputStream()) {
            stream.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        int exitStatus = process.onExit().join().exitValue();
        if (exitStatus != 0) {
            throw new IOException("'%s' exited with %d: %s".formatted(String.join(" ", command), exitStatus, output));
        }
        return output;
    }

    /** Returns the command that runs {@code mainClass} with this JVM's libraries, out of reach of terminal signals. */
    public static List<String> buildJavaCommand(Class<?> mainClass, String... arguments) {
        return concatenateArguments(
                List.of(
                        "setsid",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:+UseSerialGC",
                        "-XX:-UsePerfData",
                        "-Djava.library.path=" + System.getProperty("java.library.path"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName()),
                List.of(arguments));
    }

    public static List<String> concatenateArguments(List<String> prefix, List<String> suffix) {
        return Stream.concat(prefix.stream(), suffix.stream()).toList();
    }
}
