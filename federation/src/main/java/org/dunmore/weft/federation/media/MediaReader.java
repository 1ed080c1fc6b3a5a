package org.dunmore.weft.federation.media;

import java.util.function.Function;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.graph.Room;
import org.jspecify.annotations.Nullable;

/**
 * A local user who requests a file.
 *
 * @param serviceFilters if an application service acts as the user, returns the test for the positions in a room whose events
 *     that service receives
 */
public record MediaReader(String userId, @Nullable Function<Room, IntPredicate> serviceFilters) {}
