package org.dunmore.weft.federation.catchup;

/** A peer from which a room is catching up, as operators see it. */
public record SourceStatus(String serverName, FetchReason reason, long bytesPerSecond) {}
