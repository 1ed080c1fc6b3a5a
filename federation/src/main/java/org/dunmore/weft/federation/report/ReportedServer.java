package org.dunmore.weft.federation.report;

import org.dunmore.weft.federation.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * A server by its latest status report.
 *
 * @param lastContactMillis when, by this server's clock, the last chain of links to it ended; null if it is reachable or none is known
 */
public record ReportedServer(
        Release release,
        ServerHealth health,
        Contact contact,
        @Nullable Long lastContactMillis) {
    /** Whether a chain of links leads to a server. */
    public enum Contact {
        UNREACHABLE,
        /** This server has just started, or is still fetching the reports that would decide it. */
        UNKNOWN,
        REACHABLE
    }
}
