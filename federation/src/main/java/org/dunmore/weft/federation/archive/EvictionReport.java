package org.dunmore.weft.federation.archive;

/**
 * The result of {@link Archives#evictHistory}.
 *
 * @param evictedBytes the size of the chunks that the archives now hold in place of this server
 * @param obstacle why that is less than was requested, or empty
 */
public record EvictionReport(long evictedBytes, String obstacle) {}
