package org.dunmore.weft.federation.serverlog;

import java.security.SecureRandom;

/** A revision names one state of a log on one replica. It is random, so that no run repeats one of a lost run. */
final class Revisions {
    private static final SecureRandom RANDOM = new SecureRandom();

    private Revisions() {}

    /** Never returns {@link LogMessage#NO_REVISION}. */
    static long drawRevision() {
        return RANDOM.nextLong() | 1;
    }
}
