package org.dunmore.weft.core.state;

import org.jspecify.annotations.Nullable;

/**
 * One register of the power levels in a room whose version has registers.
 *
 * @param section one of the sections of {@code LevelDelta}
 * @param level null if {@code winner} removed the entry
 */
public record LevelEntry(
        String section, String name, @Nullable Long level, StateEvent winner) {}
