package org.dunmore.weft.lab.hostile;

import java.util.Locale;

/** The ways in which a lab server can misbehave. docs/reference/security.md describes each. */
public enum Behavior {
    MISSING_PARENTS,
    FORK_FLOOD,
    STATE_FORK_FLOOD,
    FORGE,
    REPLAY,
    WITHHOLD,
    TRICKLE,
    FALSE_SUMMARY,
    BACKDATE_AFTER_BAN,
    REQUEST_FLOOD;

    /** Returns the name that scenario files and {@code --behavior} use. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean floodsForks() {
        return this == FORK_FLOOD || this == STATE_FORK_FLOOD;
    }

    Attack createAttack(AttackContext context) {
        return switch (this) {
            case MISSING_PARENTS -> new MissingParents(context);
            case FORK_FLOOD -> new ForkFlood(context, false);
            case STATE_FORK_FLOOD -> new ForkFlood(context, true);
            case FORGE -> new Forge(context);
            case REPLAY -> new Replay(context);
            case WITHHOLD -> new Withhold();
            case TRICKLE -> new Trickle();
            case FALSE_SUMMARY -> new FalseSummary(context);
            case BACKDATE_AFTER_BAN -> new BackdateAfterBan(context);
            case REQUEST_FLOOD -> new RequestFlood(context);
        };
    }
}
