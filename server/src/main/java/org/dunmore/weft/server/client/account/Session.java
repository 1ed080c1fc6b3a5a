package org.dunmore.weft.server.client.account;

/**
 * The user and device that an access token stands for.
 *
 * @param deviceNumber unique on this server, and never reused
 */
public record Session(String userId, String deviceId, long deviceNumber, String tokenHash) {}
