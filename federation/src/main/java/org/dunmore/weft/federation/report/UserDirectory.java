package org.dunmore.weft.federation.report;

import java.util.List;
import java.util.function.BiConsumer;

/** The user lists of all servers, as far as they have arrived. Reading them needs no connection. */
public interface UserDirectory {
    /** Replaces the list that other servers get of this one. */
    void publishUsers(List<ListedUser> users);

    /** Returns the number of stored parts of lists. It never decreases, and a part keeps its index. */
    int countParts();

    /** Passes the user ID and the display name, possibly empty, of each user in a part. Omits this server's users. */
    void visitPart(int index, BiConsumer<String, String> visitor);
}
