package org.dunmore.weft.lab.scenario;

import picocli.CommandLine.Option;

/** The options that select a generator. */
final class NetworkFamily {
    @Option(names = "--kind", paramLabel = "KIND", description = "One of ${COMPLETION-CANDIDATES} (default: mesh).")
    private NetworkKind kind = NetworkKind.MESH;

    @Option(names = "--camps", description = "The same as --kind camps.")
    private boolean drawsCamps;

    NetworkKind getKind() {
        return drawsCamps ? NetworkKind.CAMPS : kind;
    }
}
