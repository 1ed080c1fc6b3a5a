package org.dunmore.weft.server.client.timeline;

/** The authenticated device that reads a room. */
public record Viewer(String userId, String deviceId) {}
