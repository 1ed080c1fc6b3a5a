package org.dunmore.weft.core.auth;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.event.EventTypes;

/**
 * What any of a set of power levels restricts: users below level 0 and message types that need more than level 0. Any
 * other message is permitted whichever of those levels a resolution selects.
 */
public final class MessageRestrictions {
    private final BitSet userIndexes = new BitSet();
    private final Set<String> types = new HashSet<>();
    private boolean restrictsDefaults;

    /** Adds the restrictions of {@code levels} that {@code base} lacks. */
    @SuppressWarnings("ReferenceEquality")
    public void addLevels(PowerLevels levels, PowerLevels base) {
        restrictsDefaults |= levels.getDefaultUserLevel() < 0 || levels.getDefaultMessageLevel() > 0;
        if (levels.getInviteLevel() > 0) {
            types.add(EventTypes.THIRD_PARTY_INVITE);
        }
        if (levels.getEventLevels() != base.getEventLevels()) {
            levels.getEventLevels().forEach((type, level) -> {
                if (level > 0) {
                    types.add(type);
                }
            });
        }
        levels.getUserLevels().visitDifferences(base.getUserLevels(), (index, _, level) -> {
            if (level != null && level < 0) {
                userIndexes.set(index);
            }
            return true;
        });
    }

    public boolean restrictsMessage(StateKey sender, String type) {
        return restrictsDefaults || userIndexes.get(sender.index()) || types.contains(type);
    }
}
