package org.dunmore.weft.federation.media;

import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;

/** The accepted event at {@code position}, whose content has the URI of a file. */
public record Citation(MediaId mediaId, Room room, int position) {
    /** Returns what stands for a citation when the file is sought by its ID alone, over the links of {@code room}. */
    static Citation createUncited(MediaId mediaId, Room room) {
        return new Citation(mediaId, room, 0);
    }

    String getSender() {
        return room.getEvent(position).getSender();
    }

    /** Returns false for another user's member event. An invite repeats the avatar that the invitee chose, which may be any file. */
    boolean isOwnStatement() {
        StoredEvent event = room.getEvent(position);
        return !event.isState()
                || !event.getType().equals(EventTypes.MEMBER)
                || event.getSender().equals(event.getLocalBody().stateKey());
    }

    String getSenderServer() {
        return Identifiers.getServerName(getSender());
    }

    MediaMessage.Reference toReference() {
        return new MediaMessage.Reference(room.getId(), room.getEvent(position).getId(), mediaId);
    }
}
