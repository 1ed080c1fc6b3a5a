package org.dunmore.weft.server.client.sync;

import org.dunmore.weft.server.http.Response;

/** What differs between the two sync APIs in one request: which rooms it reads, and how it encodes them. */
interface SyncExchange {
    /** Returns whether the request is answered even without an update. */
    boolean isImmediate();

    /** Starts an attempt to answer the request. */
    SyncScope selectScope(SyncToken since);

    /** Reads the sections that no {@link SyncBatch} has, and returns whether a long poll must return them at once. */
    boolean readOtherSections();

    /** Encodes the result of the last attempt. */
    Response createResponse(SyncResponse sections, SyncToken token, boolean hasBacklog);
}
