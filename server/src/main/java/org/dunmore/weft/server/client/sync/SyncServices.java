package org.dunmore.weft.server.client.sync;

import org.dunmore.weft.server.client.render.RenderCache;
import org.dunmore.weft.server.client.render.TimelineServices;

/** What both sync APIs share. All of it belongs to the event loop. */
record SyncServices(
        TimelineServices timeline,
        SyncRegistry registry,
        RenderCache pageCache,
        ChunkCache chunkCache,
        PageSizes pageSizes,
        RoomSummaries summaries,
        SyncTokens tokens) {}
