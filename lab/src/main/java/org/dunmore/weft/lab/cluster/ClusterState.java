package org.dunmore.weft.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.dunmore.weft.lab.network.Flow;
import tools.jackson.databind.json.JsonMapper;

/** What a later {@code cluster} command needs to know of a running cluster. It is stored in {@link #FILE_NAME}. */
final class ClusterState {
    static final String FILE_NAME = "launcher.json";

    public ClusterSpec spec = new ClusterSpec();
    public String namespace = "weft-" + UUID.randomUUID();
    public int namespaceSlot;
    public List<Flow> cut = List.of();
    public List<Flow> blocks = new ArrayList<>();

    /** The servers that lost power and have not been started. */
    public Set<Integer> poweredOff = new TreeSet<>();

    /** The flows of the last heal's cut and blocks, in both directions. */
    public List<Flow> counted = List.of();

    /** The processes that were started and not killed, by server index. */
    public Map<Integer, ProcessId> processes = new TreeMap<>();

    /** The usage of killed processes, by server index. */
    public Map<Integer, ResourceUsage> pastUsage = new TreeMap<>();

    static ClusterState load(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new IOException("no cluster is up in " + directory + ": " + FILE_NAME + " is missing");
        }
        return JsonMapper.shared().readValue(file, ClusterState.class);
    }

    /** Replaces {@code file} atomically, so that a reader never sees a part. */
    static void writeJson(Path file, Object value) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
        JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(temporaryFile, value);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
