package org.dunmore.weft.lab.load;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Draws redactions and seals, and knows the events that they can hide, for which an await must not wait. */
public final class Retractions {
    private static final int MAX_TARGET_DISTANCE = 100;
    private static final int DRAWS_PER_SEAL = 4;

    private final Accounts accounts;
    private final SendLedger ledger;
    private final double percent;

    /** The last moderation target of each room. Nobody else is sealed, so that an await omits few events. */
    private final Set<String> sealableUserIds = new HashSet<>();

    public Retractions(Accounts accounts, SendLedger ledger, double percent) {
        this.accounts = accounts;
        this.ledger = ledger;
        this.percent = percent;
        for (Population.Room room : accounts.getPopulation().rooms()) {
            if (percent > 0 && !room.targets().isEmpty()) {
                sealableUserIds.add(getSealableUserId(room));
            }
        }
    }

    /** Returns whether a server that holds such an event may omit it: it can be void, or a redaction without effect. */
    public boolean mayBeHidden(String sender, String type) {
        return type.equals(EventTypes.REDACTION) || sealableUserIds.contains(sender);
    }

    /** Returns null if {@code actor} is to make another kind of change. */
    Moderation.@Nullable Change drawRetraction(Population.Room room, int actor, RandomGenerator random) {
        if (percent == 0 || random.nextDouble(100) >= percent) {
            return null;
        }
        ObjectNode content = MatrixClient.createObject();
        if (random.nextInt(DRAWS_PER_SEAL) == 0 && !room.targets().isEmpty()) {
            return new Moderation.Change(
                    EventTypes.SEAL, "user:" + getSealableUserId(room), content.put("sealed", random.nextBoolean()));
        }
        // A server refuses to redact an event that it does not hold, and it holds its own.
        EventId target = ledger.findRecentEvent(
                room.index(), accounts.getPopulation().getServerOf(actor), random.nextInt(MAX_TARGET_DISTANCE));
        return target == null
                ? null
                : new Moderation.Change(EventTypes.REDACTION, null, content.put("redacts", target.toString()));
    }

    private String getSealableUserId(Population.Room room) {
        return accounts.getUserId(room.targets().getLast());
    }
}
