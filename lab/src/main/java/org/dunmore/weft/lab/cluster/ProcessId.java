package org.dunmore.weft.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A Linux process that need not be a child of this one. The start time tells it from a later process with its PID.
 * Unlike {@link ProcessHandle}, it treats a zombie as exited.
 */
record ProcessId(long pid, long startTicks) {
    private static final double TICKS_PER_SECOND = 100;

    // Indexes of /proc/PID/stat fields after the command name; see proc(5).
    private static final int STATE = 0;
    private static final int USER_TICKS = 11;
    private static final int SYSTEM_TICKS = 12;
    private static final int THREAD_COUNT = 17;
    private static final int START_TICKS = 19;

    static ProcessId findProcess(long pid) {
        return new ProcessId(
                pid,
                readStat(pid).map(stat -> Long.parseLong(stat[START_TICKS])).orElse(-1L));
    }

    boolean checkRunning() {
        return readOwnStat().isPresent();
    }

    boolean checkPaused() {
        return readOwnStat().filter(stat -> stat[STATE].equals("T")).isPresent();
    }

    /** Returns zeros after the exit. */
    ResourceUsage readUsage() {
        long ticks = readOwnStat()
                .map(stat -> Long.parseLong(stat[USER_TICKS]) + Long.parseLong(stat[SYSTEM_TICKS]))
                .orElse(0L);
        return new ResourceUsage(readMebibytes("VmRSS"), readMebibytes("VmHWM"), ticks / TICKS_PER_SECOND);
    }

    private double readMebibytes(String field) {
        return readField(pid, field)
                .map(value -> Long.parseLong(value.replace(" kB", "")) / 1024.0)
                .orElse(0.0);
    }

    /** Returns a value from {@code /proc/PID/status}. */
    static Optional<String> readField(long pid, String name) {
        return readProcessFile(pid, "status").stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith(name + ":"))
                .map(line -> line.substring(name.length() + 1).strip())
                .findFirst();
    }

    /** The main thread is a zombie while other threads still hold the process's files and sockets. */
    private Optional<String[]> readOwnStat() {
        return readStat(pid)
                .filter(stat -> Long.parseLong(stat[START_TICKS]) == startTicks)
                .filter(stat -> !stat[STATE].equals("Z") || Integer.parseInt(stat[THREAD_COUNT]) > 1);
    }

    private static Optional<String[]> readStat(long pid) {
        return readProcessFile(pid, "stat")
                .map(text -> text.substring(text.lastIndexOf(')') + 2).split(" ", -1));
    }

    private static Optional<String> readProcessFile(long pid, String name) {
        try {
            return Optional.of(Files.readString(Path.of("/proc", Long.toString(pid), name)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
