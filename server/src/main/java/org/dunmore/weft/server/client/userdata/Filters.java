package org.dunmore.weft.server.client.userdata;

import java.util.HexFormat;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.sync.TimelineApi;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Stored {@code /sync} filters. The ID is a hash of the filter, so a client that uploads it again adds nothing. */
public final class Filters {
    private static final int MAX_FILTERS_PER_USER = 256;
    private static final int MAX_FILTER_BYTES = 16 << 10;
    private static final int ID_BYTES = 8;

    private final ReplicatedTable filters;

    public Filters(ServerContext context) {
        filters = new ReplicatedTable(context, Table.FILTERS);
    }

    public void addRoutes(SessionRouter routes) {
        routes.addWriteRoute("POST", "/user/{userId}/filter", this::storeFilter);
        routes.addRoute("GET", "/user/{userId}/filter/{filterId}", (request, session) -> {
            ObjectNode filter =
                    findFilter(SessionRouter.requireOwnUserId(request, session), request.getPathParameter("filterId"));
            if (filter == null && filters.isUnknown(session.userId(), request.getPathParameter("filterId"))) {
                // matrix-js-sdk uploads its filter again after M_UNKNOWN, and starts no sync after any other code.
                throw new MatrixException(
                        503, "M_UNKNOWN", "a data loss may have removed this filter; upload it again, or retry later");
            }
            if (filter == null) {
                throw MatrixException.createNotFoundError("the user has no filter with this ID");
            }
            return Response.fromJson(filter);
        });
    }

    public @Nullable ObjectNode findFilter(String userId, String filterId) {
        return filters.findLocal(userId, filterId);
    }

    public boolean mayLackFilter(String userId, String filterId) {
        return filters.mayReturn(userId, filterId);
    }

    private Response storeFilter(Request request, Session session) {
        String userId = SessionRouter.requireOwnUserId(request, session);
        ObjectNode filter = JsonFields.parseBody(request).object();
        byte[] encodedFilter = JsonFields.serializeValue(filter);
        JsonFields.requireSize("the filter", encodedFilter, MAX_FILTER_BYTES);
        TimelineApi.validateFilter(filter);
        String filterId = HexFormat.of().formatHex(Sha256.hash(encodedFilter), 0, ID_BYTES);
        if (!filters.containsLocal(userId, filterId)) {
            filters.requireCountBelow(MAX_FILTERS_PER_USER, "filters for a user", userId);
            filters.put(filter, userId, filterId);
        }
        return Response.fromJson(JsonFields.createObject().put("filter_id", filterId));
    }
}
