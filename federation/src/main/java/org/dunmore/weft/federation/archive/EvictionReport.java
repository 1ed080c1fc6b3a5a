package org.dunmore.weft.federation.archive;

/**
 * The result of {@link Archives#evictHistory}.
 *
 * @param evictedBytes the size of the chunks that the archives now hold in place of this server
 * @param obstacle why that is less than was requested, or empty
 * @param isExhausted whether all old history has been examined, so that no unreachable server is the obstacle
 */
public record EvictionReport(long evictedBytes, String obstacle, boolean isExhausted) {}
