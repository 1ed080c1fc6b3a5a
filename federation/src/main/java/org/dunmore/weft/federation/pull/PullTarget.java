package org.dunmore.weft.federation.pull;

import org.dunmore.weft.core.event.RoomId;

/** The room of a pull, and the server at its other end. */
public record PullTarget(RoomId roomId, String serverName) {}
