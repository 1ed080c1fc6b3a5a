package org.dunmore.weft.core.serverlog;

/**
 * Identifies one write of one row.
 *
 * @param writerId one run of the server
 * @param counter the length of the longest sequence of writes of the row that ends with this one
 */
public record RowWrite(long writerId, long counter) {}
