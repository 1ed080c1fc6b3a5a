package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.List;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.jspecify.annotations.Nullable;

/** A server key that has authored events in a room. */
public final class Origin {
    final int index;
    final IntArrayList branchIndexes = new IntArrayList(1);
    private final PagedIntArray branchRecords;
    private final ServerCertificate certificate;

    /** The branch that holds this origin's last event in log order. */
    @Nullable
    Branch latestBranch;

    int maxSequence;

    Origin(int index, ServerCertificate certificate, PagedIntArray branchRecords) {
        this.branchRecords = branchRecords;
        this.index = index;
        this.certificate = certificate;
    }

    public ServerCertificate getCertificate() {
        return certificate;
    }

    /** Returns the branches in order of creation. There is more than one only if the origin forked. */
    public List<Branch> getBranches() {
        return new AbstractList<>() {
            @Override
            public Branch get(int listIndex) {
                return getBranch(branchIndexes.getInt(listIndex));
            }

            @Override
            public int size() {
                return branchIndexes.size();
            }
        };
    }

    Branch getBranch(int branchIndex) {
        return latestBranch != null && latestBranch.index == branchIndex
                ? latestBranch
                : new Branch(branchRecords, branchIndex, this);
    }

    public Branch getLatestBranch() {
        return requireNonNull(latestBranch);
    }
}
