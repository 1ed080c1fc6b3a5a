package org.dunmore.weft.lab.network;

/**
 * The {@code ip:port} addresses of one server.
 *
 * @param federationListen where the server listens for peers
 * @param federationPublic what its peers dial
 */
public record ServerAddresses(String federationListen, String federationPublic, String client, String admin) {}
