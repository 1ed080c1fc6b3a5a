package org.dunmore.weft.core.auth;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.event.EventTypes;

/**
 * The worst case over all power levels that a room has had, including the defaults. A message that passes it is
 * permitted whichever of them a resolution selects.
 */
public final class PowerLevelBounds {
    private final Int2LongOpenHashMap lowestUserLevels = new Int2LongOpenHashMap();
    private final Map<String, Long> highestEventLevels = new HashMap<>();
    private long lowestDefaultUserLevel;
    private long highestDefaultMessageLevel;

    /** Widens the bounds to include {@code levels}, given that they already include {@code base}. */
    @SuppressWarnings("ReferenceEquality")
    public void addLevels(PowerLevels levels, PowerLevels base) {
        lowestDefaultUserLevel = Math.min(lowestDefaultUserLevel, levels.getDefaultUserLevel());
        highestDefaultMessageLevel = Math.max(highestDefaultMessageLevel, levels.getDefaultMessageLevel());
        highestEventLevels.merge(EventTypes.THIRD_PARTY_INVITE, levels.getInviteLevel(), Math::max);
        if (levels.getEventLevels() != base.getEventLevels()) {
            levels.getEventLevels().forEach((type, level) -> highestEventLevels.merge(type, level, Math::max));
        }
        levels.getUserLevels().visitDifferences(base.getUserLevels(), (index, _, level) -> {
            if (level != null && level < lowestUserLevels.get(index)) {
                lowestUserLevels.put(index, level.longValue());
            }
            return true;
        });
    }

    /** Returns whether all included levels permit {@code sender} to send a message of {@code type}. */
    public boolean permitsMessage(StateKey sender, String type) {
        return Math.min(lowestDefaultUserLevel, lowestUserLevels.get(sender.index()))
                >= Math.max(highestDefaultMessageLevel, highestEventLevels.getOrDefault(type, 0L));
    }
}
