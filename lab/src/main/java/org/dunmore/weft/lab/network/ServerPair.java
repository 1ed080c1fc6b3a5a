package org.dunmore.weft.lab.network;

/** One direction between two servers, by their indexes. */
public record ServerPair(int source, int target) {}
