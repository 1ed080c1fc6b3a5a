package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import java.util.PriorityQueue;
import java.util.function.IntPredicate;

/** The queued claims on one join (docs/spec/registers.md). They are listed only if the join is still undecided at the highest one's level. */
final class JoinClaims {
    private final RegisterGraph graph;
    private final int join;
    private final PriorityQueue<Claim> queue;

    /** An {@code operation} of NONE stands for all claims before they are listed. */
    private record Claim(Rank rank, int operation) {}

    JoinClaims(RegisterGraph graph, int join) {
        this.graph = graph;
        this.join = join;
        queue = new PriorityQueue<>(1, (left, right) -> left.rank.compareWith(graph, right.rank));
        int highest = graph.operations.getNextClaim(join);
        if (highest != NONE) {
            queue.add(new Claim(Rank.createRank(graph, join, graph.operations.getLevelWrite(highest), true), NONE));
        }
    }

    /** Returns the rank of the next claim, unless {@code rank} is earlier. */
    Rank selectEarlierRank(Rank rank) {
        return !queue.isEmpty() && queue.element().rank.compareWith(graph, rank) <= 0 ? queue.element().rank : rank;
    }

    /** Takes the claims with {@code rank}, and returns whether one makes the join valid. */
    boolean examineClaims(Rank rank, OperationCheck check, IntPredicate isIncluded) {
        Operations operations = graph.operations;
        while (!queue.isEmpty() && queue.element().rank.compareWith(graph, rank) == 0) {
            int operation = queue.remove().operation;
            if (operation == NONE) {
                for (int claim = operations.getNextClaim(join); claim != NONE; claim = operations.getNextClaim(claim)) {
                    graph.steps.addSteps(4);
                    if (isIncluded.test(claim)) {
                        queue.add(new Claim(
                                Rank.createClaimRank(graph, join, claim, operations.getLevelWrite(claim)), claim));
                    }
                }
                continue;
            }
            int source = check.createReadings(operation).findLevelSource(operations.getSender(operation), rank);
            Rank nextRank = Rank.createClaimRank(graph, join, operation, source);
            if (check.checkOperation(operation, nextRank.level()) != OperationStatus.CANCELED) {
                if (nextRank.level() == rank.level()) {
                    return true;
                }
                queue.add(new Claim(nextRank, operation));
            }
        }
        return false;
    }
}
