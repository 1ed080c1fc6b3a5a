package org.dunmore.weft.federation.live;

/** When a working parent is exchanged for the preferred candidate (docs/internals/live.md#changing-the-parent). */
enum ParentExchange {
    IMMEDIATE,

    /** Once no transfer is running, because an exchange discards the packs that are in flight. */
    WHEN_IDLE,

    NEVER;

    /** How the candidate last failed as this room's parent. */
    enum Failure {
        NONE,
        SILENT,
        DEMOTED
    }

    /** {@code hasBetterPath} says that the candidate has a wider or shorter link, or ranks higher in its site. */
    static ParentExchange decideExchange(
            boolean isParentRemote, boolean isCandidateRemote, Failure candidateFailure, boolean hasBetterPath) {
        if (isParentRemote && !isCandidateRemote) {
            return candidateFailure == Failure.DEMOTED ? WHEN_IDLE : IMMEDIATE;
        }
        boolean isBetter = isCandidateRemote
                ? hasBetterPath && candidateFailure != Failure.DEMOTED
                : candidateFailure == Failure.NONE;
        return isBetter ? WHEN_IDLE : NEVER;
    }
}
