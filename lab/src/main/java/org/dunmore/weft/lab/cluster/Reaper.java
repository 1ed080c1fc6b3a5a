package org.dunmore.weft.lab.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** A process that takes a cluster down when its standard input ends, which is when the launcher dies of SIGKILL. */
public final class Reaper {
    private Reaper() {}

    public static void main(String[] arguments) throws IOException {
        System.in.transferTo(OutputStream.nullOutputStream());
        Cluster.attachCluster(Path.of(arguments[0])).close();
    }
}
