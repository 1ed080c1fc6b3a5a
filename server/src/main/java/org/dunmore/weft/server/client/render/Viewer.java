package org.dunmore.weft.server.client.render;

/** The authenticated device that reads a room, and the hash of its access token. */
public record Viewer(String userId, String deviceId, String tokenHash) {}
