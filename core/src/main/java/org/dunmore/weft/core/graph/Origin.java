package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.jspecify.annotations.Nullable;

/** A server key that has authored events in a room. */
public final class Origin {
    final int index;
    final List<Branch> branches = new ArrayList<>(1);
    private final ServerCertificate certificate;

    /** The branch that holds this origin's last event in log order. */
    @Nullable
    Branch latestBranch;

    int maxSequence;

    Origin(int index, ServerCertificate certificate) {
        this.index = index;
        this.certificate = certificate;
    }

    public ServerCertificate getCertificate() {
        return certificate;
    }

    /** Returns the branches in order of creation. There is more than one only if the origin forked. */
    public List<Branch> getBranches() {
        return Collections.unmodifiableList(branches);
    }

    public Branch getLatestBranch() {
        return requireNonNull(latestBranch);
    }
}
