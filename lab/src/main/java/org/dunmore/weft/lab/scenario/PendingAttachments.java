package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.lab.load.Attachments;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.Tasks;

/** Implements {@code --pending-attachments}: files on one side of the first cut, which the other sides request. */
final class PendingAttachments {
    private final RunContext context;
    private final Attachments attachments;
    private final Population.Room room;
    private List<String> unrequestedUris = List.of();

    PendingAttachments(RunContext context, Attachments attachments) {
        this.context = context;
        this.attachments = attachments;
        room = context.getRooms().getFirst();
    }

    /** Sends {@code byteCount} bytes of files to the first room, and waits until its members hold the messages. */
    void sendFiles(long byteCount) throws IOException {
        int uploader = context.scenario().steps().stream()
                .filter(Step.Cut.class::isInstance)
                .limit(1)
                .flatMap(step -> ((Step.Cut) step).groups().getFirst().stream())
                .filter(this::isHonestMember)
                .min(Comparator.naturalOrder())
                .orElseThrow(
                        () -> new IOException(
                                "--pending-attachments needs a 'cut' whose first group has an honest member of the first room"));
        List<String> uris =
                context.accounts().isLocal(uploader) ? attachments.sendFiles(room, uploader, byteCount) : List.of();
        unrequestedUris = context.hosts().gatherElements(uris, String[].class);
        new RoomSetup(context).awaitEqualRooms();
    }

    /** After the first cut, requests the files on each honest member outside the first group of {@code cut}. */
    void requestFiles(Step.Cut cut) throws IOException {
        if (unrequestedUris.isEmpty()) {
            return;
        }
        context.hosts().awaitBarrier();
        List<Integer> readers = cut.groups().stream()
                .skip(1)
                .flatMap(Set::stream)
                .filter(server -> isHonestMember(server) && context.accounts().isLocal(server))
                .toList();
        Tasks.processItems(readers, Integer.MAX_VALUE, server -> attachments.requestFiles(server, unrequestedUris));
        context.printProgress("%d files are pending on %d servers".formatted(unrequestedUris.size(), readers.size()));
        unrequestedUris = List.of();
    }

    private boolean isHonestMember(int server) {
        return room.servers().contains(server)
                && context.scenario().population().isHonest(server);
    }
}
