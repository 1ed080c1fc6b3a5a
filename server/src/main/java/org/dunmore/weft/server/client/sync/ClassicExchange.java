package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** One request of {@code GET /sync}, which covers all rooms of the user. */
final class ClassicExchange implements SyncExchange {
    private final SyncServices services;
    private final SyncExtension extension;
    private final Viewer viewer;
    private final SyncUser user;
    private final SyncOptions options;
    private final @Nullable String extensionCursor;
    private SyncExtension.@Nullable Update deviceUpdate;

    ClassicExchange(
            SyncServices services,
            SyncExtension extension,
            Viewer viewer,
            SyncUser user,
            SyncOptions options,
            @Nullable String extensionCursor) {
        this.services = services;
        this.extension = extension;
        this.viewer = viewer;
        this.user = user;
        this.options = options;
        this.extensionCursor = extensionCursor;
    }

    @Override
    public boolean isImmediate() {
        return options.fullState();
    }

    @Override
    public SyncScope selectScope(SyncToken since) {
        return new SyncScope(
                since,
                options,
                services.registry().listChangedRooms(user, since, options.resendsState(since)),
                _ -> options,
                options.room()::acceptsRoom);
    }

    @Override
    public boolean readOtherSections() {
        deviceUpdate = extension.readUpdate(viewer, extensionCursor);
        return deviceUpdate.isUrgent();
    }

    @Override
    public Response createResponse(SyncResponse sections, SyncToken token, boolean hasBacklog) {
        SyncExtension.Update update = requireNonNull(deviceUpdate);
        String tokenText = SyncExtension.appendCursor(services.tokens().formatToken(token, viewer), update.cursor());
        user.setIssuedToken(tokenText, token);
        sections.extensionProperties = update.properties();
        return sections.toResponse(options, tokenText, hasBacklog);
    }
}
