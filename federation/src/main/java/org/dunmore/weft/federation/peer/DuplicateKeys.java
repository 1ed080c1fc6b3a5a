package org.dunmore.weft.federation.peer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Hello;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects two processes with one key, such as a machine and its clone. Each process names its run in its {@link Hello}. A
 * restart never returns to an earlier run, so a peer whose run does return has two processes. Each further {@code Hello}
 * tells that peer. The result is only a diagnostic, because a peer can lie.
 */
public final class DuplicateKeys {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateKeys.class);
    private static final long REPORT_LIFETIME_MILLIS = 600_000;

    private record Runs(int previousId, int currentId) {}

    private final NodeContext context;
    private final int ownRunId;
    private final Map<String, Runs> runsByServerName = new HashMap<>();
    private final Map<String, Long> reportEndsByServerName = new TreeMap<>();

    DuplicateKeys(NodeContext context) {
        this.context = context;
        ownRunId = Long.hashCode(context.scheduler().getWallMillis()) | Integer.MIN_VALUE;
    }

    /** Returns the servers, possibly including this one, that recently had two processes. */
    public List<String> listServerNames() {
        return reportEndsByServerName.keySet().stream().filter(this::isReported).toList();
    }

    Hello.Run describeRun(Peer recipient) {
        return new Hello.Run(ownRunId, isReported(recipient.getName()));
    }

    void handleRun(Peer sender, Hello.Run run) {
        Runs runs = runsByServerName.computeIfAbsent(sender.getName(), _ -> new Runs(run.id(), run.id()));
        if (run.id() != runs.currentId) {
            runsByServerName.put(sender.getName(), new Runs(runs.currentId, run.id()));
            if (run.id() == runs.previousId && !run.equals(Hello.Run.UNNAMED)) {
                addReport(sender.getName(), context.getServerName());
            }
        }
        if (run.isRecipientDuplicated()) {
            addReport(context.getServerName(), sender.getName());
        }
    }

    private boolean isReported(String serverName) {
        return context.scheduler().getNow() < reportEndsByServerName.getOrDefault(serverName, Long.MIN_VALUE);
    }

    private void addReport(String serverName, String observerName) {
        if (!isReported(serverName)) {
            LOG.warn(
                    "Another process uses the key of {}: {} has alternating connections with two. Stop one of them",
                    serverName,
                    observerName);
        }
        reportEndsByServerName.put(serverName, context.scheduler().getNow() + REPORT_LIFETIME_MILLIS);
    }
}
